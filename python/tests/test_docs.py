"""Runs the documents' blocks as written. Only `console` blocks, which install things, are left out."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from fixed_text import fixed_text
from transformers import AutoConfig

import trimtab

GUIDE = Path(__file__).parents[2] / "docs" / "guide"
INTERPRETERS = {"sh": ["bash", "-euo", "pipefail", "-c"], "python": [sys.executable, "-c"]}


def blocks(page):
    found = re.findall(r"^```(\w*)\n(.*?)^```$", (GUIDE / page).read_text(), re.MULTILINE | re.DOTALL)
    return [(language, code) for language, code in found if language != "console"]


def run(language, code, folder, env):
    command = [*INTERPRETERS[language], code]
    done = subprocess.run(
        command, cwd=folder, env=env, capture_output=True, text=True, timeout=900, check=False
    )
    assert done.returncode == 0, f"{code}\n{done.stdout}\n{done.stderr}"
    return done.stdout


@pytest.mark.parametrize("page", ["tutorial.md", "own-model-tutorial.md"])
def test_a_tutorial_goes_from_text_to_generated_text(page, tmp_path, shell_env):
    printed = [(language, run(language, code, tmp_path, shell_env)) for language, code in blocks(page)]
    generated = dict(printed)["python"]
    assert generated.startswith("The class") and len(generated) > 40


def kill_hosts(pool, kills, has_ended):
    """Kills a host, the next one each time, whenever the pool's jobs have saved 25 more steps."""
    while not has_ended.wait(0.1):
        with contextlib.suppress(OSError, KeyError, trimtab.TrimtabError):
            listing = json.loads((pool / "cluster.json").read_text())
            queue = trimtab.Pool(url=listing["url"], token=listing["token"])._run("queue", timeout=5)
            steps = sum(job["saved_step"] - job.get("parent", {"step": 0})["step"] for job in queue)
            if steps >= max(kills, default=0) + 25:
                hosts = [it for it in listing["processes"] if it["role"] == "host"]
                os.kill(hosts[len(kills) % len(hosts)]["pid"], signal.SIGKILL)
                kills.append(steps)


def test_a_run_that_is_steered_has_the_same_history_while_hosts_are_killed(tmp_path, shell_env):
    def history(folder, after_training=lambda: None):
        folder.mkdir()
        *training, checking = blocks("steering.md")
        printed = "".join(run(*block, folder, shell_env) for block in training)
        after_training()
        run(*checking, folder, shell_env)
        assert re.search(r"spiked .* in steps 14\d to \d+; step 100 is kept", printed)
        return [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]

    calm, kills, has_ended = history(tmp_path / "calm"), [], threading.Event()
    assert [step["tokens"] for step in calm] == [512] * 40 + [1024] * 40 + [2048] * 220
    wide = trimtab.Pool(tmp_path / "calm/pool").job("wide").steps(180)
    assert wide.spike[180] is None
    assert wide.heldout_by_set[300]["old"] > 0 and wide.sources[300]["code"]["tokens"] == 1024
    config = json.loads((tmp_path / "calm/model/config.json").read_text())
    assert (config["max_position_embeddings"], config["rope_parameters"]["rope_theta"]) == (64, 40000)

    killer = threading.Thread(target=kill_hosts, args=(tmp_path / "rough/pool", kills, has_ended))

    def read_during_kills():
        has_ended.set()
        killer.join()
        folder, deadline = tmp_path / "rough", time.monotonic() + 120

        def ask(line, victim=None):
            command = ["trimtab", *line.split(), "--json", "--dir", "pool"]
            with subprocess.Popen(command, cwd=folder, env=shell_env, stdout=subprocess.PIPE) as asking:
                if victim is not None:
                    processes = json.loads((folder / "pool/cluster.json").read_text())["processes"]
                    os.kill(next(it["pid"] for it in processes if it["id"] == victim), signal.SIGKILL)
                return [json.loads(it) for it in asking.stdout]

        assert ask("steps wide --fields tokens,loss,digest", "h0") == calm
        (found,) = ask("verify wide", "h1")
        while found["problems"]:
            for problem in found["problems"]:
                assert re.search(r"has \d of 2 copies$|was lost before all|cannot be reached", problem)
            assert time.monotonic() < deadline, found
            (found,) = ask("verify wide")

    killer.start()
    try:
        assert history(tmp_path / "rough", read_during_kills) == calm and kills
    finally:
        has_ended.set()


def test_a_sweep_of_twelve_rates_is_compared(tmp_path, shell_env):
    printed = [run(*block, tmp_path, shell_env) for block in blocks("sweeps.md")]
    assert len(re.findall(r"^[a-l]  .* \d+/300 ", printed[0], re.MULTILINE)) == 12
    assert "held-out loss" in printed[0] and "choices,top_k=" in printed[2]


def test_smollm2_is_upcycled_tuned_through_a_killed_host_and_answers(tmp_path, shell_env):
    """The job is shorter here. The last block runs only if LLAMA_CPP names llama.cpp's source."""
    try:
        AutoConfig.from_pretrained("HuggingFaceTB/SmolLM2-135M", force_download=True)
    except OSError:
        pytest.skip("the hub is out of reach")
    *ours, in_llama_cpp = blocks("upcycling-tutorial.md")
    env = {**shell_env, "TRIMTAB_MODEL_CACHE": str(tmp_path / "cache"), "TRIMTAB_THREADS": "2"}
    try:
        for language, code in ours:
            shorter = code.replace("steps = 30", "steps = 4").replace("= 1024", "= 256")
            printed = run(language, shorter, tmp_path, env)
    finally:
        subprocess.run(["trimtab", "cluster", "down", "--dir", tmp_path / "pool"], env=env, check=False)
    answer = printed.split("assistant:")[1].split()
    assert len(answer) >= 3
    if "LLAMA_CPP" in os.environ:
        (tmp_path / "llama.cpp").symlink_to(os.environ["LLAMA_CPP"])
        printed = run(*in_llama_cpp, tmp_path, env)
        assert printed.split("assistant:")[1].split()[:3] == answer[:3]


def test_the_python_guide_runs_as_one_script(tmp_path, shell_env):
    printed = run("python", "\n".join(code for _, code in blocks("python.md")), tmp_path, shell_env)
    assert "steer: held-out loss" in printed and "def parse(" in printed and "over capacity" in printed
    assert "forked at step 40" in printed


def test_the_router_by_itself_runs_as_the_guide_shows(tmp_path, shell_env):
    """The guide's other blocks are parts of the trainers' own scripts."""
    assert "rerouted" in run(*blocks("other-trainers.md")[0], tmp_path, shell_env)


def test_the_readme_goes_from_your_own_text_to_an_export(tmp_path, shell_env):
    (block,) = [code for _, code in blocks("../../README.md") if "$HOME/books" in code]
    (tmp_path / "books").symlink_to(fixed_text())
    installed = re.sub(r"^cargo install .*\n", "", block)
    run("sh", installed.replace("steps = 200", "steps = 3"), tmp_path, {**shell_env, "HOME": str(tmp_path)})
    assert (tmp_path / "model" / "model.safetensors").exists()
