"""Runs the documents' blocks as written. Only `console` blocks, which install things, are left out."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from fixed_text import fixed_text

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
