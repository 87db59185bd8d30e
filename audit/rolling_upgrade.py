"""Upgrades a pool from one real build to another, one process at a time, under a running job and a paused one.

    python3 audit/rolling_upgrade.py EARLIER_PROGRAM PROGRAM SEED FOLDER [--faults] [--set KEY=VALUE] [--pytorch]

It follows docs/operations/pools.md. The seed draws the job, as in midstep.py, and the order of the hosts. With `--faults`,
a round of that script's faults follows each restart. Every record must be that of one host of the earlier build.
It exits with 1 if a promise was broken.
"""

import sys

from midstep import FAULTS, JOB, draw_job, last_checks, play, saves
from pool import Node
from spot import RECOVERY, give_notice
from spot_pool import PATIENCE, SpotPool, Verdicts, draw, pool_parser, within


def upgrade(pool: SpotPool, node: Node) -> tuple[bool, str]:
    if node in pool.hosts:
        give_notice(pool, node)
    pool.upgrade(node)
    assert pool.await_hosts(), f"{node.name} does not come back"
    seconds = saves(pool, 2)
    protocols = [host["protocol"] for host in pool.ask("GET", "hosts")[1]]
    return seconds < RECOVERY, f"{node.name} is upgraded: {seconds:.1f} s without a save, with {protocols}"


def run(pool: SpotPool, has_faults: bool) -> Verdicts:
    pool.submit(JOB)
    pool.await_first_step(JOB, 3 * PATIENCE)
    step_seconds = saves(pool, 2)
    pool.must("fork", JOB, "--id=paused", "--set=name='paused'", "--no-wait")
    pool.must("pause", "paused")
    pool.jobs.add("paused")
    for host in pool.hosts:
        host.back_up()
    for node in draw.sample(pool.servers, len(pool.servers)) + draw.sample(pool.hosts, len(pool.hosts)):
        yield upgrade(pool, node)
        if has_faults:
            assert within(PATIENCE, lambda: pool.has_copies("paused")), "the paused job lacks copies"
            yield play(pool, FAULTS, step_seconds)
    yield from last_checks(pool)
    pool.program = pool.later
    yield pool.verifies("paused", RECOVERY), "the paused job is whole"


if __name__ == "__main__":
    parser = pool_parser(__doc__, "earlier")
    parser.add_argument("--faults", action="store_true", help="harms the pool while it has both builds")
    options = parser.parse_args()
    pool = SpotPool(options, 4)
    pool.write_job(draw_job(options.pytorch))
    sys.exit(pool.play(run(pool, options.faults)))
