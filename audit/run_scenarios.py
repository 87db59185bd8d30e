"""Promises that a random load would seldom meet, each set up on purpose in a fresh local cluster.

A scenario yields `(held, what)` as the checks of promises.py do. One that raises has broken.
"""

import argparse
import importlib
import re
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios.cluster import Cluster

FILES = """own_models long_history sick_hosts model_checks newest_step saves full_disks forks groups answers damage guards references
limits store hosts shares commands odd_hosts steering documents remainders other_halves last_halves keeping tuning at_length launchers size"""
FILES_WITH_LONE_SCENARIOS = "size odd_hosts at_length launchers remainders"


def listed(files, name):
    return [it for file in files.split() for it in getattr(importlib.import_module(f"scenarios.{file}"), name)]


def full_name(scenario):
    return f"{scenario.__module__.removeprefix('scenarios.')}.{scenario.__name__}"


def run(pool, scenario):
    name, verdicts = scenario.__name__, []
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(
            pool, Path(folder), "etcd" if "etcd" in name else "embedded", 2 if "small_pool" in name else 5
        )
        try:
            for verdict in scenario(cluster):
                verdicts.append(verdict)
        except Exception:
            verdicts.append((False, traceback.format_exc()))
        finally:
            cluster("cluster", "down")
        if not (kept := all(held for held, _ in verdicts)):
            (cluster.dir / "logs").rename(tempfile.mkdtemp(prefix=f"{name}-logs-"))
    print(
        "\n".join(f"{name:27} {'held' if held else 'BROKEN':7} {what}" for held, what in verdicts), flush=True
    )
    return kept


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool", type=Path, help="the folder from prepare.py")
    parser.add_argument("--only", default="", help="a pattern for FILE.SCENARIO, as in hosts.disk_hangs")
    parser.add_argument("--parallel", type=int, default=1)
    options = parser.parse_args()
    kept = []
    alone = listed(FILES_WITH_LONE_SCENARIOS, "ALONE") + listed("hostile_user", "SCENARIOS")
    for scenarios, parallel in (listed(FILES, "SCENARIOS"), options.parallel), (alone, 1):
        with ThreadPoolExecutor(parallel) as workers:
            kept += workers.map(
                lambda scenario: run(options.pool.resolve(), scenario),
                [scenario for scenario in scenarios if re.search(options.only, full_name(scenario))],
            )
    sys.exit(not all(kept))
