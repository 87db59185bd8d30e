"""Upgrades a pool from one real build to another, one process at a time, under a running job and a paused one.

    python3 audit/rolling_upgrade.py EARLIER_PROGRAM PROGRAM SEED FOLDER [--faults] [--set KEY=VALUE] [--pytorch]

It follows docs/operations/pools.md. The seed draws the job, as in midstep.py, and the order of the hosts. With `--faults`,
a round of that script's faults follows each restart. Every record must be that of one host of the earlier build.
It exits with 1 if a promise was broken.
"""

import sys
import traceback
from pathlib import Path

from midstep import FAULTS, JOB, draw, draw_job, last_checks, play, saves
from pool import Node, begin, new_parser
from spot import PATIENCE, RECOVERY, give_notice
from spot_pool import BUILT_IN, PYTORCH, SpotPool, Verdicts, report, within


class UpgradedPool(SpotPool):
    """Its commands, and the clean run, stay with the earlier build."""

    def __init__(self, earlier: Path, later: Path, folder: Path, model: str) -> None:
        super().__init__(earlier, folder, model, 4)
        self.later, self.upgraded = str(later), set[Node]()

    def argv(self, node: Node) -> list[str]:
        program, *words = super().argv(node)
        return [self.later if node in self.upgraded else program, *words]


def upgrade(pool: UpgradedPool, node: Node) -> tuple[bool, str]:
    if node in pool.hosts:
        give_notice(pool, node)
    node.kill()
    pool.upgraded.add(node)
    node.start()
    assert pool.await_hosts(), f"{node.name} does not come back"
    seconds = saves(pool, 2)
    protocols = [host["protocol"] for host in pool.ask("GET", "hosts")[1]]
    return (
        seconds < RECOVERY,
        f"{node.name} is upgraded: {seconds:.1f} s without a save, protocols {protocols}",
    )


def run(pool: UpgradedPool, has_faults: bool) -> Verdicts:
    try:
        pool.begin_recording()
        pool.must("submit", pool.job_file, f"--id={JOB}", "--no-wait")
        pool.jobs.add(JOB)
        assert within(3 * PATIENCE, lambda: pool.step(JOB)), f"it does not begin: {pool.command('queue')}"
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
        yield within(RECOVERY, lambda: pool.command("verify", "paused")[0] == 0), "the paused job is whole"
    except AssertionError:
        yield False, traceback.format_exc(limit=-2)
    finally:
        pool.end_recording()


def main() -> bool:
    parser = new_parser(__doc__, "earlier")
    parser.add_argument("--faults", action="store_true", help="harms the pool while it has both builds")
    parser.add_argument("--set", action="append", default=[], help="a key of the job, in place of its draw")
    parser.add_argument("--pytorch", action="store_true", help="the job brings its own model")
    options = begin(parser, draw)
    model = PYTORCH if options.pytorch else BUILT_IN
    pool = UpgradedPool(options.earlier.resolve(), options.program.resolve(), options.folder, model)
    pool.write_job(draw_job(options.pytorch), options.set)
    return report(run(pool, options.faults))


if __name__ == "__main__":
    sys.exit(main())
