"""Harms a pool during sharded exports, and archives and restores a job that began from an adapter.

    python3 audit/sharded_exports.py PROGRAM SEED FOLDER [--rounds N]

An export must have the bytes of one that met no fault, or fail and leave nothing that looks like a model.
The restored job must go on with the digests of one host. It exits with 1 if a promise was broken.
"""

import hashlib
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from spot import leader, vanish
from spot_pool import BUILT_IN, PATIENCE, SpotPool, Verdicts, draw, pool_parser, within

BASE = ["steps=2", "model.hidden=128", "model.expert_width=128", "model.experts=16"]


def contents(folder: Path) -> dict[str, str]:
    return {it.name: hashlib.sha256(it.read_bytes()).hexdigest() for it in folder.glob("*") if it.is_file()}


def export(pool: SpotPool, job: str, folder: Path) -> tuple[int, str]:
    return pool.command("export", job, folder, "--max-shard-size=1MB")


def leader_dies(pool: SpotPool) -> None:
    leader(pool).kill()


def all_servers_restart(pool: SpotPool) -> None:
    for server in pool.servers:
        server.kill()
    pool.start()


def leader_pauses(pool: SpotPool) -> None:
    (server := leader(pool)).signal(signal.SIGSTOP)
    threading.Timer(draw.uniform(4, 7), server.signal, [signal.SIGCONT]).start()


def spot_hosts_vanish_with_the_leader(pool: SpotPool) -> None:
    vanish(pool, leader(pool))
    pool.start()


def exports(pool: SpotPool, job: str, rounds: int) -> Verdicts:
    quiet, folder = pool.root / f"{job}-quiet", pool.root / "harmed"
    status, printed = export(pool, job, quiet)
    due = contents(quiet)
    assert status == 0 and "model.safetensors.index.json" in due, printed
    pool.narrow_links(20, pool.servers)  # An export then lasts long enough to be harmed.
    faults = [leader_dies, all_servers_restart, leader_pauses, spot_hosts_vanish_with_the_leader]
    for fault in (faults * rounds)[:rounds]:
        with ThreadPoolExecutor() as workers:
            task = workers.submit(export, pool, job, folder)
            time.sleep(draw.uniform(0.3, 2))
            when = "after" if task.done() else "during"
            pool.record("fault", fault.__name__)
            fault(pool)
            status, printed = task.result()
        pool.start()
        what = f"{fault.__name__} {when} an export of {job}"
        if status:
            yield not contents(folder), f"{what}, which fails and leaves nothing: {printed[-200:]}"
            status, printed = export(pool, job, folder)
        yield status == 0 and contents(folder) == due, f"{what}: {len(due)} files are a quiet export's"
        shutil.rmtree(folder, ignore_errors=True)
        assert pool.await_hosts() and within(PATIENCE, lambda: pool.has_copies(job)), "copies are missing"
    pool.narrow_links(pool.mbit, pool.servers)


def run(pool: SpotPool, rounds: int) -> Verdicts:
    base, adapter = pool.root / "data/base", pool.root / "data/adapter"
    pool.must("submit", pool.job_file, "--id=base", *(f"--set={it}" for it in BASE))
    yield from exports(pool, "base", rounds)
    shutil.copytree(pool.root / "base-quiet", base)
    common = pool.job_file.read_text().replace(BUILT_IN, f'model.seq_len = 20\ninit.path = "{base}"\n')
    pool.job_file.write_text(common + 'lora = { rank = 2, modules_to_save = ["embed_tokens", "lm_head"] }')
    pool.must("submit", pool.job_file, "--id=first", "--set=steps=3")
    pool.must("export", "first", adapter, "--adapter")
    pool.job_file.write_text(common + f'init.adapter = "{adapter}"\nsave.snapshot_every = 4')
    pool.submit("second")
    vanish(pool, leader(pool))
    pool.start()
    assert within(PATIENCE, lambda: pool.step("second") > 5), f"it hangs: {pool.command('queue')}"
    pool.must("pause", "second")
    pool.must("archive", "second")
    yield from exports(pool, "second", 1)
    pool.jobs.remove("second")
    pool.must("cancel", "second")
    pool.must("delete", "second")
    for folder in base, adapter:
        folder.rename(f"{folder}-away")
    with ThreadPoolExecutor() as workers:
        task = workers.submit(pool.must, "restore", "second", "--id=back")
        time.sleep(draw.uniform(0.05, 0.4))
        spot_hosts_vanish_with_the_leader(pool)
        task.result()
    pool.jobs.add("back")
    export(pool, "back", pool.root / "back")
    is_same = contents(pool.root / "back") == contents(pool.root / "second-quiet")
    yield is_same, "the restored job exports its original's files, without the folders that it began from"
    pool.must("resume", "back")
    step = pool.step("second")
    yield within(PATIENCE, lambda: pool.step("back") > step + 5), "it goes on without them"
    pool.must("pause", "back")
    yield pool.command("verify", "back")[0] == 0, "verify passes"
    for folder in base, adapter:
        Path(f"{folder}-away").rename(folder)
    yield from pool.judge()


if __name__ == "__main__":
    parser = pool_parser(__doc__)
    parser.add_argument("--rounds", type=int, default=4)
    options = parser.parse_args()
    pool = SpotPool(options, 3)
    sys.exit(pool.play(run(pool, options.rounds)))
