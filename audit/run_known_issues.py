"""Runs the test of each bug in docs/known-issues.md, and expects it to fail.

    python3 audit/run_known_issues.py PROGRAM [CASE...]

Each item of that list begins with its symptom in bold, and names its tests in backquotes. A test is a case in
known_issues/, or else a Rust test with `should_panic` or a Python test with a strict `xfail`, which the other
parts of ./test.sh run. This exits with 1 if an item has no test, or if none of its cases shows the bug though none is `racy`.

Run it with the Python of ./test.sh. Each case has its own network and process namespaces, so nothing outlives it, and all
share a quarter of the cores, so that they leave other tests' timing alone.
"""

import argparse
import ast
import importlib
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[1]
BUG_ID = r"[A-Z]\d+"
# A case's own mistake, which no race can explain.
MISTAKES = (NameError, ImportError, SyntaxError)


class Case(NamedTuple):
    name: str
    bug: str
    module: str
    is_racy: bool
    is_heavy: bool


def find_cases():
    """It reads the files, since importing some of them takes seconds."""
    for path in sorted((ROOT / "audit/known_issues").glob("*.py")):
        for node in ast.parse(path.read_text()).body:
            if isinstance(node, ast.FunctionDef) and (bug := re.match(BUG_ID, node.name)):
                marks = set(map(ast.unparse, node.decorator_list))
                yield Case(node.name, bug[0], path.stem, "racy" in marks, "heavy" in marks)


def known_issues():
    """Each item's symptom, and the names that it has in backquotes."""
    for item in re.split(r"^- ", (ROOT / "docs/known-issues.md").read_text(), flags=re.M)[1:]:
        symptom = re.match(r"\*\*(.+?)\.?\*\*", item)
        if not symptom:
            sys.exit(f"this known issue does not begin with its symptom in bold: {item}")
        yield f'"{symptom[1]}"', re.findall(r"`(\w+)`", item)


def tests_expected_to_fail():
    """The names of the Rust and Python tests that must fail, and that are neither ignored nor skipped."""
    for path in ROOT.glob("crates/**/*.rs"):
        for attributes, name in re.findall(r"((?:^ *#\[.*\n)+) *(?:async )?fn (\w+)", path.read_text(), re.M):
            if "#[should_panic" in attributes and "#[ignore" not in attributes:
                yield name
    for path in ROOT.glob("python/tests/test_*.py"):
        for node in ast.parse(path.read_text()).body:
            marks = " ".join(map(ast.unparse, getattr(node, "decorator_list", [])))
            if "xfail" in marks and "strict=True" in marks and "mark.skip" not in marks:
                yield node.name


def run_here(module, name):
    """Prints the verdict, as the last line."""
    try:
        cases = importlib.import_module(f"known_issues.{module}")
        seen = cases.run(getattr(cases, name))
        verdict = f"BROKEN: {seen}" if seen else "HOLDS: the bug did not show"
    except Exception as error:
        place = traceback.extract_tb(error.__traceback__)[-1]
        kind = "MISTAKE" if isinstance(error, MISTAKES) else "COULD NOT RUN"
        verdict = f"{kind}: {error!r}, in line {place.lineno} of {Path(place.filename).name}"
    print(f"\n{' '.join(verdict.split()):.400}", flush=True)


def run_apart(case, program, deadline):
    """Bash is the namespace's first process, because it reaps orphans."""
    as_root = ["--map-root-user"] if os.geteuid() else []
    apart = ["unshare", *as_root, "--net", "--pid", "--mount-proc", "--kill-child"]
    inside = ["bash", "-c", 'ip link set lo up && "$@"; exit', case.name]
    call = f"import run_known_issues; run_known_issues.run_here({case.module!r}, {case.name!r})"
    began = time.time()
    with tempfile.TemporaryDirectory(prefix="known-", ignore_cleanup_errors=True) as scratch:
        os.chmod(scratch, 0o755)
        variables = {"TRIMTAB_BIN": program, "TMPDIR": scratch, "OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1"}
        variables["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
        try:
            done = subprocess.run(
                [*apart, *inside, sys.executable, "-B", "-c", call],
                cwd=ROOT / "audit",
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                errors="replace",
                # A case that is not racy is never cut short, since a slow machine would then fail it.
                timeout=max(deadline - began, 0) if case.is_racy else 1800,
            )
            verdicts = re.findall(r"^(BROKEN|HOLDS|COULD NOT RUN|MISTAKE): (.*)", done.stdout, re.M)
            verdict, seen = verdicts[-1] if verdicts else ("COULD NOT RUN", done.stderr[-400:])
        except subprocess.TimeoutExpired:
            verdict, seen = "COULD NOT RUN", "its time ran out"
    print(f"{verdict} {case.name} ({time.time() - began:.0f} s): {seen}\n", end="", flush=True)
    return verdict


def run_all(cases, program, lanes, seconds):
    deadline, free = time.time() + seconds, threading.Semaphore(lanes)

    def run(case):
        with free:
            return run_apart(case, program, deadline)

    # Racy cases come last, since only they may be cut short.
    with ThreadPoolExecutor(lanes) as light, ThreadPoolExecutor(1) as heavy:
        order = sorted(cases, key=lambda case: case.is_racy)
        futures = {case: (heavy if case.is_heavy else light).submit(run, case) for case in order}
        return {case: future.result() for case, future in futures.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("names", nargs="*", help="cases to run, in place of all")
    parser.add_argument("--cores", type=int, default=max(2, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--seconds", type=float, default=660, help="racy cases are ended after this time")
    options = parser.parse_intermixed_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])

    cases, elsewhere = list(find_cases()), set(tests_expected_to_fail())
    issues = [(name, [name]) for name in options.names] or list(known_issues())
    chosen = {label: [it for it in cases if {it.name, it.bug} & set(names)] for label, names in issues}
    wanted = dict.fromkeys(case for own in chosen.values() for case in own)
    verdicts, failures = run_all(wanted, options.program, options.cores, options.seconds), []
    for (label, own), (_, names) in zip(chosen.items(), issues, strict=True):
        found, tests = {verdicts[case] for case in own}, sorted(elsewhere.intersection(names))
        if tests:
            print(f"{label} is shown by {', '.join(tests)}")
        if "MISTAKE" in found:
            failures.append(f"a case of {label} is itself wrong")
        elif not own and not tests:
            failures.append(f"{label} has no test that is expected to fail")
        elif "BROKEN" in found or tests:
            continue
        elif any(case.is_racy for case in own):
            print(f"{label} did not show this time, which a racy case need not")
        else:
            failures.append(f"{label} did not show; if it is fixed, take it out of docs/known-issues.md")
    print(*(f"FAILED: {failure}" for failure in failures), f"{len(issues)} known issues", sep="\n")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
