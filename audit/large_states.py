"""Harms a job whose hosts each hold gigabytes of state, so that every save, repair and hand-over takes seconds.

    python3 audit/large_states.py PROGRAM SEED FOLDER DISKS [--only PATTERN] [--set KEY=VALUE] [--mbit N]

The job has 4.2 GB of state on two hosts, and few tokens a step. The hosts' folders go into DISKS, which needs 30 GB.
With an even seed the stable hosts only store, so that all that they hold has reached them as gradients.
The seed orders the episodes, and draws their victims and moments. Every record, and the last export, must be that of one
host that met no fault. It exits with 1 if a promise was broken.
"""

import hashlib
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from midstep import JOB, objects, results, saves
from pool import Node, now, sh
from spot import EPISODES, RECOVERY, Episode, crash, episode, give_notice, leader, vanish
from spot_pool import PATIENCE, SpotPool, Verdicts, draw, matching, pool_parser, within

KEYS: dict[str, object] = {
    "name": JOB,
    "steps": 30_000,
    "hosts": 2,
    "tokens_per_step": 1024,
    "data.path": "/run/pool/data",
    "model.seq_len": 32,
    "model.hidden": 512,
    "model.layers": 4,
    "model.experts": 56,
    "model.expert_width": 1024,
    "optimizer.lr": 3e-4,
    "optimizer.schedule": "constant",
    "parallelism.microbatch_tokens": 256,
    "eval.every": 0,
    "eval.tokens": 256,
    "save.rollback_share": 0,
}
EPISODES.clear()


def trainer(pool: SpotPool) -> Node:
    """One of the job's hosts, at some moment of a step."""
    time.sleep(draw.uniform(0, 4))
    chosen = draw.choice(objects(pool.must("status", JOB))[0]["hosts"])
    return next(host for host in pool.hosts if pool.ids[host] == chosen)


def fullest_stable_host(pool: SpotPool) -> Node:
    return max(pool.stable, key=lambda host: len(host.files()))


def await_copies(pool: SpotPool) -> None:
    time.sleep(1)
    assert within(PATIENCE, lambda: pool.has_copies(JOB)), (
        f"copies are missing: {pool.command('status', JOB)}"
    )


@episode
def trainer_dies(pool: SpotPool) -> None:
    trainer(pool).lose_disk(False)


@episode
def trainer_freezes_and_wakes(pool: SpotPool) -> None:
    (host := trainer(pool)).freeze()
    time.sleep(draw.uniform(3, 12))
    host.thaw()


@episode
def trainer_is_cut_off(pool: SpotPool) -> None:
    host = trainer(pool)
    pool.cut(links := [(host, other) for other in draw.choice([pool.nodes, pool.hosts])])
    saves(pool, 2)
    pool.cut(links, -1)


@episode
def trainer_gets_a_notice_and_loses_its_disk(pool: SpotPool) -> None:
    give_notice(pool, host := trainer(pool))
    host.lose_disk(False)


@episode
def notice_is_cut_short(pool: SpotPool) -> None:
    (host := trainer(pool)).signal(signal.SIGTERM)
    saves(pool, 1)
    time.sleep(draw.uniform(0, 2))
    host.lose_disk(False)


@episode
def leader_dies_during_a_hand_over(pool: SpotPool) -> None:
    host, timer = trainer(pool), threading.Timer(draw.uniform(1, 8), leader(pool).kill)
    timer.start()
    give_notice(pool, host)
    timer.join()


@episode
def drained_host_and_spot_hosts_vanish(pool: SpotPool) -> None:
    pool.must("drain", (host := fullest_stable_host(pool)).name)
    vanish(pool, host)
    host.lose_disk(False)
    pool.start()
    pool.must("drain", host.name, "--undo")


@episode
def stable_disk_and_then_spot_hosts_vanish(pool: SpotPool) -> None:
    fullest_stable_host(pool).lose_disk(False)
    await_copies(pool)
    vanish(pool)
    pool.start()


@episode
def everything_crashes_during_a_repair(pool: SpotPool) -> None:
    fullest_stable_host(pool).lose_disk(False)
    time.sleep(draw.uniform(1, 4))
    crash(*pool.nodes)
    pool.start()


@episode
def stable_disk_and_store_go_back(pool: SpotPool) -> None:
    """Large files never change, so the backup has hard links to them."""
    host = fullest_stable_host(pool)
    old = Path(f"{host.dir}.old")
    pool.stores[0].back_up()
    host.freeze()
    time.sleep(0.2)
    sh(f"cp -al {host.dir} {old}; cp -a --remove-destination {host.dir}/_* {old}")
    host.thaw()
    saves(pool, 2)
    host.lose_disk(False)
    sh(f"cp -al {old} {host.dir}; rm -r {old}")
    pool.store_goes_back(True)
    pool.start()


@episode
def large_files_rot_and_the_job_restarts(pool: SpotPool) -> None:
    host = fullest_stable_host(pool)
    crash(*pool.hosts)
    for path in sorted([*host.dir.glob("*.shard"), *host.dir.glob("*.gradients")]):
        if draw.random() < 0.3:
            with path.open("r+b") as file:
                file.seek(draw.randrange(path.stat().st_size - 8))
                file.write(b"rot rot!")
    pool.start()
    saves(pool, 9)


@episode
def spot_hosts_vanish_while_a_paused_job_is_made_whole(pool: SpotPool) -> None:
    pool.must("pause", JOB)
    time.sleep(draw.uniform(1, 10))
    vanish(pool, leader(pool))
    pool.start()
    pool.must("resume", JOB)


def digests_of_weights(folder: Path) -> list[str]:
    digests = []
    for path in sorted(folder.glob("*.safetensors")):
        with path.open("rb") as file:
            digests.append(hashlib.file_digest(file, "sha256").hexdigest())
    shutil.rmtree(folder)
    return digests


def last_checks(pool: SpotPool, disks: Path) -> Verdicts:
    pool.must("pause", JOB)
    (pool.logs / "job.log").write_text(pool.must("logs", JOB))
    (pool.logs / "steps.jsonl").write_text(printed := pool.must("steps", JOB))
    await_copies(pool)
    status, complaints = pool.command("verify", JOB)
    yield status == 0, f"verify passes {[complaints[-600:]] if status else []}"
    vanish(pool)
    pool.must("export", JOB, disks / "export")
    records, exported = objects(printed), digests_of_weights(disks / "export")
    pool.is_over.set()
    for node in pool.nodes:
        node.lose_disk(False)
    clean = [f"--dir={disks}/clean", "--json"]
    argv = [
        pool.program,
        "run",
        str(pool.job_file),
        "--hosts=1",
        "--threads=4",
        f"--set=steps={len(records)}",
    ]
    answers = objects(subprocess.check_output([*argv, *clean], stderr=subprocess.DEVNULL, text=True))
    answers[-1] |= {"heldout_loss": records[-1]["heldout_loss"]}  # Only a last step is evaluated.
    wrong = [it["step"] for it, due in zip(records, answers, strict=True) if results(it) != results(due)]
    yield not wrong, f"all {len(records)} records are a clean run's {wrong}"
    subprocess.run([pool.program, "export", JOB, disks / "export", *clean], capture_output=True, check=True)
    yield bool(exported) and exported == digests_of_weights(disks / "export"), "so is the export"
    yield from pool.judge([None, *(it["digest"] for it in answers)])


def play(pool: SpotPool, action: Episode) -> tuple[bool, str]:
    await_copies(pool)
    pool.record("episode", action.__name__)
    earlier, began = objects(pool.must("status", JOB))[0]["recoveries"], now()
    action(pool)
    seconds, gap = now() - began, saves(pool, 2)
    pool.start()
    assert pool.await_hosts(), "the hosts do not come back"
    recoveries = [it for it in objects(pool.must("status", JOB))[0]["recoveries"] if it not in earlier]
    serving = max((it["serving_seconds"] or 0 for it in recoveries), default=0)
    times = f"it took {seconds:.0f} s, a save then {gap:.1f} s, and experts served within {serving:.1f} s"
    return serving < RECOVERY, f"{action.__name__}: {times}, by step {pool.step(JOB)}"


def run(pool: SpotPool, episodes: list[Episode], disks: Path) -> Verdicts:
    pool.submit(JOB)
    saves(pool, 2)
    print(f"A step takes {saves(pool, 2):.1f} s.", flush=True)
    for action in episodes:
        try:
            yield play(pool, action)
        except AssertionError as error:
            yield False, f"{action.__name__}: {error}"
            pool.start()
            break
    yield from last_checks(pool, disks)


if __name__ == "__main__":
    parser = pool_parser(__doc__)
    parser.add_argument("disks", type=Path, help="a new folder, which is removed at the end")
    options = parser.parse_args()
    pool = SpotPool(options, 3)
    (disks := options.disks.resolve()).mkdir()
    # A full archive must not also fill the disk of the store.
    sh(f"mount -t tmpfs -o size=2g archive {pool.archive}; {pool.program} archive init {pool.archive}")
    pool.threads = 2
    for host in pool.hosts:
        host.dir = disks / host.name
        pool.flags[host] += ["--storage-only"] * (host in pool.stable and options.seed % 2 == 0)
        pool.flags[host] += [] if options.host_flag else ["--memory-mib=8000"]
    if options.mbit:
        pool.narrow_links(options.mbit)
    pool.write_job(KEYS)
    draw.shuffle(episodes := matching(options.only, EPISODES))
    try:
        sys.exit(pool.play(run(pool, episodes, disks)))
    finally:
        crash(*pool.nodes)
        shutil.rmtree(disks)
