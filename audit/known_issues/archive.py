"""Cases of the archive, in the pools of ../spot_pool.py."""

import threading
from collections.abc import Callable
from pathlib import Path

from known_issues.support import PROGRAM, racy
from pool import isolate, sh
from spot import PATIENCE, submit
from spot_pool import BUILT_IN, SpotPool, within


@racy
def N1300(pool: SpotPool) -> str:
    """A job is restored while it is archived and pruned without pause. Narrow links stand in for a large job."""

    def repeat(*words: object) -> None:
        while not pool.is_over.is_set():
            pool.command(*words)

    def restores(job: str, seconds: float) -> bool:
        status, _ = pool.ask("POST", f"archive/two/restore?ticket={job}&id={job}", patience=seconds)
        return bool(status == 200)

    submit(pool, "two", "save.snapshot_every=4")
    assert within(PATIENCE, lambda: pool.step("two") > 8), "the job does not run"
    pool.must("archive", "two")
    for server in pool.servers:
        sh(f"tc -n {server.name} qdisc add dev eth0 root tbf rate 20mbit burst 64kb latency 50ms")
    assert restores("calm", 15), "even an undisturbed restore is slow"
    for words in ("archive", "two"), ("archive", "prune", pool.root / "archive"):
        threading.Thread(target=repeat, args=words, daemon=True).start()
    return "" if restores("chased", 30) else "the restore did not finish in 30 s"


def run(case: Callable[[SpotPool], str]) -> str:
    isolate()
    pool = SpotPool(Path(PROGRAM), Path("/run/logs"), BUILT_IN, 3)
    pool.begin_recording()
    try:
        return case(pool)
    finally:
        pool.end_recording()
