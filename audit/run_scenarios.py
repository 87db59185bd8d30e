"""Promises that a random load would seldom meet, each set up on purpose in a fresh local cluster.

A scenario yields `(held, what)` as the checks of promises.py do. One that raises has broken.
"""

import argparse
import re
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios import answers, at_length, commands, damage, documents, forks, full_disks, groups, guards
from scenarios import (
    hostile_user,
    hosts,
    keeping,
    last_halves,
    launchers,
    limits,
    long_history,
    model_checks,
    newest_step,
    odd_hosts,
    other_halves,
    tuning,
)
from scenarios import own_models, references, remainders, saves, shares, sick_hosts, size, steering, store
from scenarios.cluster import Cluster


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
    for scenarios, parallel in (
        (
            own_models.SCENARIOS
            + long_history.SCENARIOS
            + sick_hosts.SCENARIOS
            + model_checks.SCENARIOS
            + newest_step.SCENARIOS
            + saves.SCENARIOS
            + full_disks.SCENARIOS
            + forks.SCENARIOS
            + groups.SCENARIOS
            + answers.SCENARIOS
            + damage.SCENARIOS
            + guards.SCENARIOS
            + references.SCENARIOS
            + limits.SCENARIOS
            + store.SCENARIOS
            + hosts.SCENARIOS
            + shares.SCENARIOS
            + commands.SCENARIOS
            + odd_hosts.SCENARIOS
            + steering.SCENARIOS
            + documents.SCENARIOS
            + remainders.SCENARIOS
            + other_halves.SCENARIOS
            + last_halves.SCENARIOS
            + keeping.SCENARIOS
            + tuning.SCENARIOS
            + at_length.SCENARIOS
            + launchers.SCENARIOS
            + size.SCENARIOS,
            options.parallel,
        ),
        (
            size.ALONE
            + odd_hosts.ALONE
            + at_length.ALONE
            + launchers.ALONE
            + remainders.ALONE
            + hostile_user.SCENARIOS,
            1,
        ),
    ):
        with ThreadPoolExecutor(parallel) as workers:
            kept += workers.map(
                lambda scenario: run(options.pool.resolve(), scenario),
                [scenario for scenario in scenarios if re.search(options.only, full_name(scenario))],
            )
    sys.exit(not all(kept))
