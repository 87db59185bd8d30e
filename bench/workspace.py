"""What the benchmarks need, each made once and kept: programs, the reference data, the peers' Python."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

BENCH = Path(__file__).resolve().parent
ROOT = BENCH.parent
WORK = ROOT / "target" / "bench"
SOURCES = ["code", "docs", "dictionary", "german", "japanese", "russian"]
VOCAB = 1024


def call(*command: object, **options: Any) -> None:
    """Runs a set-up command, with its output kept off stdout."""
    subprocess.run([str(word) for word in command], check=True, **{"stdout": sys.stderr, "cwd": ROOT, **options})


def scratch() -> tempfile.TemporaryDirectory[str]:
    """A temporary folder in `BENCH_SCRATCH`, or else on the checkout's disk, since /tmp may be in memory."""
    parent = Path(os.environ.get("BENCH_SCRATCH", WORK))
    parent.mkdir(parents=True, exist_ok=True)
    return tempfile.TemporaryDirectory(dir=parent, ignore_cleanup_errors=True)


def trimtab():
    call("cargo", "build", "--release", "--quiet", "-p", "trimtab-cli")
    return ROOT / "target" / "release" / "trimtab"


def commit():
    """The checkout's commit, for the records of a program that is built from it."""
    command = ["git", "describe", "--always", "--dirty", "--exclude=*"]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False).stdout.strip() or "unknown"


def trimtab_without_saving():
    """A build whose hosts neither write nor copy a step's state. It is good for timing alone."""
    folder = WORK / "no-save"
    call("cargo", "build", "--release", "--quiet", "-p", "trimtab-cli", "--features", "no-save", "--target-dir", folder)
    return folder / "release" / "trimtab"


def reference_data(program, name="reference", vocab=VOCAB):
    data, corpus = ROOT / "data" / name, WORK / "corpus"
    if not (data / "dataset.json").exists():
        call(sys.executable, BENCH / "make_corpus.py", corpus)
        sources = [word for source in SOURCES for word in ("--source", f"{source}={corpus / source}")]
        # With no end-of-text token, as in every recorded result. Older programs then make the same data too.
        call(program, "data", "prepare", data, "--vocab", vocab, "--separator=\n", *sources)
    return data


def peers_python():
    """`PEERS_PYTHON`, or else an environment made from peers/requirements.txt."""
    if given := os.environ.get("PEERS_PYTHON"):
        return Path(given)
    folder = WORK / "venv"
    if not (folder / "complete").exists():
        call(sys.executable, "-m", "venv", folder)
        call(folder / "bin" / "pip", "install", "--quiet", "-r", BENCH / "peers" / "requirements.txt")
        (folder / "complete").touch()
    return folder / "bin" / "python"


def write_batches(job, path):
    """The job's own batches and held-out sample, for the peers."""
    with open(path, "wb") as out:
        example = ["cargo", "run", "--release", "--quiet", "-p", "trimtab-job", "--example", "batches"]
        call(*example, "--", job.file, *job.overrides, stdout=out)
