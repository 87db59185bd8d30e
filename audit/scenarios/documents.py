"""What the documents say that a user can do: their blocks of code, the table of classes, and a dry run's estimate.

They need this build's Python package, with transformers.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from prepare import VOCABULARY

from .cluster import HOSTS
from .own_models import REPOSITORY, STOCK, write_job


def blocks_run_as_written_in_a_small_pool(cluster):
    """Each page gets an empty folder. The line that installs the program is left out, and `$HOME/books` has text."""
    shutil.copytree("/usr/share/common-licenses", cluster.folder / "books")
    environment = os.environ | {"PATH": f"{cluster.pool}:{os.environ['PATH']}", "HOME": str(cluster.folder)}
    environment |= {"TRIMTAB_BIN": str(cluster.pool / "trimtab"), "TRIMTAB_THREADS": "1"}
    for page in "README", "docs/guide/tutorial", "docs/guide/own-model-tutorial", "docs/guide/python":
        text = (REPOSITORY / f"{page}.md").read_text().split("## Your own text")[-1]
        blocks = re.findall(r"^```(sh|python)\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
        if page == "docs/guide/python":
            blocks = [("python", "\n".join(code for _, code in blocks))]
        (folder := cluster.folder / Path(page).name).mkdir()
        failures = []
        for kind, code in blocks:
            shell = ["bash", "-euo", "pipefail", "-c", re.sub("^cargo install.*", "", code)]
            command = shell if kind == "sh" else [sys.executable, "-c", code]
            done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)
            failures += [done.stderr[-400:]] * bool(done.returncode)
        yield blocks and not failures, f"{page}.md runs, with these failures: {failures}"


def toml(value):
    if isinstance(value, dict):
        return ", ".join(
            f"{key} = {{ {toml(it)} }}" if isinstance(it, dict) else f"{key} = {toml(it)}"
            for key, it in value.items()
        )
    return json.dumps(value)


def class_is_as_listed(cluster, family, trains, loader, more=""):
    """Only the tiny configurations are the project's. The loss is computed here, by the stock class."""
    import torch
    import transformers

    import trimtab
    import trimtab.torch

    sys.path.append(str(REPOSITORY / "python/tests"))
    from tiny_classes import tiny

    job = family + "-compiled" * bool(more)
    arguments = {key: VOCABULARY if "vocab" in key else value for key, value in tiny(family).items()}
    job_file = write_job(cluster, job, STOCK, toml(arguments), f"optimizer.warmup_steps = 1\n{more}")
    flags = (
        f"--id={job.lower()}",
        "--set=steps=4",
        "--set=tokens_per_step=320",
        "--set=exchange.precision=f32",
    )
    code = cluster("submit", job_file, *flags, timeout=1200)[0]
    if not trains.startswith("Yes") or code != 0:
        return code == 2 and trains.startswith("Refused"), f"{job} exits with {code}"
    records = cluster("steps", job.lower())[1]
    assert cluster("export", job.lower(), folder := cluster.folder / "export")[0] == 0
    model = getattr(transformers, f"{family}ForCausalLM").from_pretrained(folder)
    if "`steer`" in loader:
        trimtab.torch.steer(model)
    batches = trimtab.Batches(job_file)
    tokens, sources = map(torch.from_numpy, batches.heldout())
    with torch.no_grad():
        logits = model.eval()(tokens[:, :-1], use_cache=False).logits
    each = torch.nn.functional.cross_entropy(logits.mT, tokens[:, 1:], reduction="none")
    loss = sum(share * each[sources == n].mean() for n, share in enumerate(batches.mixture(4).values()))
    shutil.rmtree(folder)
    error, fall = abs(loss - records[-1]["heldout_loss"]), records[0]["loss"] - records[-1]["loss"]
    return (
        error < 1e-4 and fall > 0,
        f"{job}'s loss falls by {fall:.2f}, and its export has the held-out loss to {error:.0e}",
    )


def listed_classes_train_in_a_small_pool(cluster):
    """It takes about half an hour. `AUDIT_CLASSES` is a pattern for those to try."""
    rows = re.findall(
        r"^\| (\w+) \| ((?:Yes|Refused).*?) \| (.*?) ?\|$",
        (REPOSITORY / "docs/reference/classes.md").read_text(),
        re.MULTILINE,
    )
    rows.append(("Olmoe", "Yes", "`steer`", "torch.compile = true"))
    for row in rows:
        if re.match(os.environ.get("AUDIT_CLASSES", ""), row[0]):
            yield class_is_as_listed(cluster, *row)


def resident_bytes(cluster, host):
    with suppress(OSError):
        pages = (int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in cluster.pids(host))
        return sum(pages) * os.sysconf("SC_PAGE_SIZE")
    return 0


def stored_bytes(cluster, host):
    with suppress(OSError):
        return sum(file.stat().st_size for file in os.scandir(cluster.processes[host]["dir"]))
    return 0


def dry_run_estimates_memory_and_disk(cluster):
    """The shapes were not used to fit the estimate. Each has a fresh pool, and the peaks are the fullest host's."""
    for hosts, tokens, steps, model, more in (
        (4, 16384, 24, "hidden = 96, layers = 3, experts = 40, expert_width = 160", ""),
        (3, 4096, 20, "hidden = 192, layers = 2, experts = 72, top_k = 3, expert_width = 256", ""),
        (
            5,
            8192,
            24,
            "hidden = 128, layers = 2, experts = 60, top_k = 1, expert_width = 192",
            "save.keep_every = 6",
        ),
        (
            4,
            4096,
            20,
            "hidden = 160, layers = 2, experts = 48, expert_width = 128",
            'optimizer.kind = "muon"',
        ),
    ):
        cluster("cluster", "down")
        shutil.rmtree(cluster.dir)
        cluster.flags = [flag for flag in cluster.flags if not flag.startswith("--archive")]
        cluster.up(hosts)
        keys = [
            f"steps = {steps}",
            f"tokens_per_step = {tokens}",
            f"hosts = {hosts}",
            "eval.tokens = 4096",
            more,
        ]
        keys += [f"model = {{ seq_len = 128, {model} }}", f'data.path = "{cluster.pool}/data"']
        (path := cluster.folder / "job.toml").write_text("\n".join(keys))
        estimate = cluster("submit", path, "--dry-run")[1][0]
        assert cluster("submit", path, "--id=job", "--no-wait")[0] == 0
        memory, disk, deadline = 0, 0, time.time() + 900
        while (cluster.ask(cluster.layout["token"], "jobs/job")[1] or {}).get("state") != "done":
            assert time.time() < deadline
            memory = max(memory, *(resident_bytes(cluster, host) for host in HOSTS[:hosts]))
            disk = max(disk, *(stored_bytes(cluster, host) for host in HOSTS[:hosts]))
            time.sleep(0.05)
        for name, said, peak in (
            ("memory", estimate["plan"]["memory_bytes"], memory),
            ("disk", estimate["wanted"]["disk_used_bytes"], disk),
        ):
            yield (
                abs(said / peak - 1) <= 0.2,
                f"{name}: {said / 1e6:.0f} MB said and {peak / 1e6:.0f} used, for {model} {more}",
            )


SCENARIOS = [
    blocks_run_as_written_in_a_small_pool,
    listed_classes_train_in_a_small_pool,
    dry_run_estimates_memory_and_disk,
]
