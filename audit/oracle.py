"""Notes what each job gives on one host, with no faults: the answers that a record is held against.

It goes as far as the record went. Run again on the same folder, it resumes.
"""

import argparse
import itertools
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import JOB_FILES, SPECS, Log, fingerprint, load, result, shape


def run(pool, folder, name, last, threads):
    (folder / f"{name}.jsonl").unlink(missing_ok=True)
    log, program, where = Log(folder, name), pool / "trimtab", f"--dir={folder / name}"
    command = [program, "run", JOB_FILES[name], where, "--hosts=1", f"--threads={threads}", "--json"]
    with subprocess.Popen([*command, f"--set=data.path={pool / 'data'}"], stdout=subprocess.PIPE) as process:
        for step in map(json.loads, process.stdout):
            log.note("oracle", job=name, step=step["step"], digest=step["digest"], result=result(step))
            if last <= step["step"] < SPECS[name]["steps"]:
                process.terminate()
                return
    drops = subprocess.check_output([program, "drops", name, where, "--json"])
    drops += subprocess.check_output([program, "drops", name, where, "--json", "--rerouted"])
    model = folder / f"{name}.export"
    if not model.exists():
        subprocess.run([program, "export", name, model, where], check=True, capture_output=True)
    weights = (model / "model.safetensors").read_bytes()
    log.note("oracle-outputs", job=name, drops=fingerprint(drops), weights=fingerprint(weights))


def write_clean_run(program, job_file, settings, folder, steps):
    """Writes the records of a job's first steps on one host, as `trimtab-chaos check` reads them, and returns the file."""
    command = [program, "run", job_file, *settings, f"--dir={folder / 'clean'}", "--hosts=1", "--json"]
    with (
        open(folder / "clean.log", "w") as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process,
    ):
        records = list(itertools.islice(process.stdout, steps))
        process.terminate()
    assert len(records) == steps, f"the clean run stopped short; see {log.name}"
    (folder / "clean.jsonl").write_bytes(b"".join(records))
    return folder / "clean.jsonl"


def answer(pool, folder, records, threads=2):
    last = {"short": SPECS["short"]["steps"]}
    for line in load(*records):
        if line["kind"] == "step":
            last[shape(line["job"])] = max(last.get(shape(line["job"]), 0), line["record"]["step"])
        for step, _ in line["results"] if line["kind"] == "rebuilt" else []:
            last[shape(line["job"])] = max(last[shape(line["job"])], step)
    with ThreadPoolExecutor() as workers:
        list(workers.map(lambda name: run(pool, folder, name, last[name], threads), last))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool", type=Path, help="the folder from prepare.py")
    parser.add_argument("folder", type=Path, help="where to keep the answers")
    parser.add_argument("records", nargs="+")
    parser.add_argument("--threads", type=int, default=2)
    answer(**vars(parser.parse_args()))
