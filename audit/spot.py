"""Takes spot hosts away while other things happen, and checks that no saved step is lost or changed.

    python3 audit/spot.py PROGRAM SEED FOLDER [--only PATTERN] [--part K/N] [--stable N] [--mbit N] [--pytorch]

Two jobs train throughout: `two` has two copies and a gradient log, and `three` has three copies.
The seed orders the episodes and draws their victims. After each, both jobs must save four steps in 30 s,
and every job must get its copies back and pass `verify`. It exits with 1 if a promise was broken.
"""

import json
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from pool import Node, now
from spot_pool import BUILT_IN, KEEP_EVERY, PATIENCE, SpotPool, Verdicts, draw, matching, pool_parser, within

JOBS = {"two": ["save.snapshot_every=4"], "three": ["save.copies=3", "save.every=3"]}
RECOVERY, REPAIR, NOTICE = 30, 20, 25
Episode = Callable[[SpotPool], None]
EPISODES: list[Episode] = []


def episode(function: Episode) -> Episode:
    EPISODES.append(function)
    return function


def crash(*nodes: Node) -> None:
    """All at one instant, so that none can help another."""
    for node in nodes:
        node.signal(signal.SIGSTOP)
    for node in nodes:
        node.kill()


def vanish(pool: SpotPool, *others: Node) -> None:
    """Every spot host goes with its disk, and comes back under a new id. The others only crash."""
    crash(*pool.spot, *others)
    for host in pool.spot:
        host.lose_disk(False)
        pool.ids[host] = f"{host.name}-{len(pool.lines)}"


def is_down(pool: SpotPool, host: Node) -> bool:
    return pool.host_states().get(pool.ids[host]) == "down"


def await_repair(pool: SpotPool) -> None:
    """Takes the pool at its word, once it has had time to notice the fault."""
    time.sleep(1)
    assert within(PATIENCE, lambda: pool.status("two")), "the pool does not answer"
    assert within(REPAIR, lambda: all(map(pool.has_copies, pool.jobs))), "the copies are not replaced"


def give_notice(pool: SpotPool, *hosts: Node) -> None:
    pool.record("notice", *(host.name for host in hosts))
    processes = [host.process for host in hosts if host.process]
    for host in hosts:
        host.signal(signal.SIGTERM)
    within(NOTICE + 2, lambda: all(process.poll() is not None for process in processes))
    statuses = [process.poll() for process in processes]
    crash(*hosts)
    assert set(statuses) == {0}, f"after their notice, the hosts' exit statuses are {statuses}"


def leader(pool: SpotPool) -> Node:
    return pool.leader() or pool.servers[0]


def lose_stable_disk(pool: SpotPool) -> Node:
    host = draw.choice(pool.stable)
    host.lose_disk(False)
    return host


def restore(pool: SpotPool) -> None:
    job = f"copy{len(pool.lines)}"
    pool.must("restore", "two", f"--id={job}")
    pool.jobs.add(job)


def fork(pool: SpotPool) -> None:
    """Of a kept step, if there is one."""
    job, kept = f"fork{len(pool.lines)}", pool.step("two") // KEEP_EVERY
    step = [f"--step={draw.randint(1, kept) * KEEP_EVERY}"] if kept else []
    pool.must("fork", "two", f"--id={job}", "--no-wait", *step)
    pool.jobs.add(job)
    pool.must("pause", job)


@episode
def spot_hosts_vanish(pool: SpotPool) -> None:
    vanish(pool)


@episode
def spot_hosts_and_leader_vanish(pool: SpotPool) -> None:
    vanish(pool, leader(pool))


@episode
def spot_hosts_and_store_vanish(pool: SpotPool) -> None:
    vanish(pool, *pool.stores, *draw.choice([[], pool.servers + pool.stable]))
    pool.store_goes_back(False)


@episode
def spot_hosts_vanish_and_store_goes_back(pool: SpotPool) -> None:
    pool.stores[0].back_up()
    fork(pool)
    time.sleep(2)
    vanish(pool, *pool.stores, draw.choice(pool.stable))
    pool.store_goes_back(True)
    for node in pool.stores + pool.spot:
        node.start()
    time.sleep(8)


@episode
def submissions_and_store_are_lost(pool: SpotPool) -> None:
    fork(pool)
    vanish(pool, *pool.stores, *pool.servers, *pool.stable)
    pool.store_goes_back(False)
    cards = [card for host in pool.stable for card in host.dir.glob("*.card")]
    assert cards, "no submission was found on the disks"
    for card in cards:
        card.unlink()


@episode
def stable_disk_and_then_spot_hosts_vanish(pool: SpotPool) -> None:
    host = lose_stable_disk(pool)
    assert within(REPAIR, partial(is_down, pool, host)), "the loss is not noticed"
    await_repair(pool)
    vanish(pool)


@episode
def three_copies_outlive_a_stable_host_and_all_spot_hosts(pool: SpotPool) -> None:
    vanish(pool, draw.choice(pool.stable))
    step = pool.step("three")
    for host in pool.spot:
        host.start()
    assert within(PATIENCE, lambda: pool.step("three") > step + 6), pool.status("three")


@episode
def notices_come_during_repair(pool: SpotPool) -> None:
    lose_stable_disk(pool)
    time.sleep(draw.choice([0, 0.2, 1]))
    give_notice(pool, *pool.spot)
    vanish(pool)


@episode
def notices_come_while_a_stable_machine_dies_silently(pool: SpotPool) -> None:
    host = draw.choice(pool.stable)
    host.signal(signal.SIGSTOP)
    give_notice(pool, *pool.spot)
    vanish(pool)
    host.lose_disk(False)


@episode
def every_host_gets_a_notice(pool: SpotPool) -> None:
    give_notice(pool, *pool.hosts)
    vanish(pool)


@episode
def leader_dies_during_notices(pool: SpotPool) -> None:
    timer = threading.Timer(draw.uniform(0, 0.2), leader(pool).kill)
    timer.start()
    give_notice(pool, draw.choice(pool.stable), *pool.spot)
    timer.join()
    vanish(pool)


@episode
def spot_hosts_come_and_go(pool: SpotPool) -> None:
    for host in pool.spot:
        host.back_up()
    for host in draw.choices(pool.spot, k=10):
        host.signal(draw.choice([signal.SIGTERM, signal.SIGSTOP, signal.SIGKILL]))
        time.sleep(draw.uniform(0, 1))
        host.lose_disk(draw.random() < 0.5)
        host.start()
    vanish(pool)


@episode
def spot_hosts_are_cut_off_and_vanish(pool: SpotPool) -> None:
    links = [(spot, stable) for spot in pool.spot for stable in pool.stable]
    pool.cut(links)
    time.sleep(draw.uniform(4, 12))
    vanish(pool)
    pool.cut(links, -1)


@episode
def drained_stable_host_and_spot_hosts_vanish(pool: SpotPool) -> None:
    host = draw.choice(pool.stable)
    pool.must("drain", pool.ids[host])
    vanish(pool, host)
    host.lose_disk(False)
    pool.start()
    pool.must("drain", pool.ids[host], "--undo")


@episode
def spot_hosts_vanish_after_a_fork_and_a_restore(pool: SpotPool) -> None:
    pool.must("archive", "two")
    for action in draw.sample([fork, restore], 2):
        action(pool)
    vanish(pool)


@episode
def spot_hosts_vanish_during_a_fork_and_a_restore(pool: SpotPool) -> None:
    pool.must("archive", "two")
    with ThreadPoolExecutor() as workers:
        tasks = [workers.submit(action, pool) for action in (fork, restore)]
        time.sleep(draw.uniform(0.05, 0.5))
        vanish(pool)
        pool.start()
        for task in tasks:
            task.result()


@episode
def archive_is_pruned_beside_restores(pool: SpotPool) -> None:
    def repeat(*words: object) -> None:
        while not restores.done():
            pool.must(*words)

    pool.must("archive", "two")
    with ThreadPoolExecutor() as workers:
        restores = workers.submit(lambda: list(map(restore, [pool] * 3)))
        commands = [("archive", "two"), ("archive", "prune", str(pool.root / "archive"))]
        for task in [workers.submit(repeat, *words) for words in commands]:
            task.result()
        restores.result()


@episode
def notice_drain_and_pause_save_finished_work(pool: SpotPool) -> None:
    job = f"seldom{len(pool.lines)}"
    pool.must("pause", "two")
    submit(pool, job, "save.every=1000")

    def let_work() -> tuple[int, Node]:
        """Gives the saved step, behind which unsaved ones have gathered, and one of the job's hosts."""
        assert within(PATIENCE, lambda: pool.status(job).get("state") == "running"), "the job does not run"
        time.sleep(6 if pool.model == BUILT_IN else 30)
        end = now() + PATIENCE
        while (shown := pool.status(job)).get("computing", {}).get("step", 0) < shown.get(
            "saved_step", 0
        ) + 3:
            assert now() < end, f"no unsaved steps gather: {shown}"
            time.sleep(0.1)
        return shown["saved_step"], next(it for it in pool.hosts if pool.ids[it] == shown["hosts"][-1])

    step, host = let_work()
    give_notice(pool, host)
    assert within(1, lambda: pool.step(job) > step), f"a notice left the job at step {step}"
    host.start()
    step, host = let_work()
    pool.must("drain", pool.ids[host])
    assert within(1, lambda: pool.step(job) > step), f"a drain left the job at step {step}"
    pool.must("drain", pool.ids[host], "--undo")
    step, _ = let_work()
    paused = json.loads(pool.must("pause", job).splitlines()[0])["saved_step"]
    vanish(pool, leader(pool))
    pool.start()
    assert within(PATIENCE, lambda: pool.status(job).get("state") == "paused"), "the pause is undone"
    later = pool.step(job)
    pool.must("resume", "two")
    assert step < paused == later, f"step {step} before the pause, {paused} in its answer, and {later} later"


@episode
def minority_of_stable_hosts_confirms_nothing(pool: SpotPool) -> None:
    server = leader(pool)
    status, _ = pool.send(server, "POST", "jobs/two/cancel")
    assert status == 428, f"an order without a sequencer got {status}"
    links = [
        (host, node) for host in draw.sample(pool.stable, len(pool.stable) // 2 + 1) for node in pool.nodes
    ]
    pool.cut(links)
    order, _ = pool.ask("POST", "users", {"user": f"u{len(pool.lines)}"}, patience=8)
    read, _ = pool.send(server, "GET", "jobs/two", timeout=20)
    pool.cut(links, -1)
    assert order in (-1, 0, 503) and read == 503, f"an order got {order}, and a read {read}"


@episode
def one_rack_stays_silent(pool: SpotPool) -> None:
    rack = pool.hosts[draw.randrange(pool.racks) :: pool.racks]
    for host in rack:
        host.signal(signal.SIGSTOP)
    leader(pool).kill()
    has_gone_on = goes_on(pool, RECOVERY, ["two"])
    for host in rack:
        host.lose_disk(False)
    assert has_gone_on, f"no step was saved in {RECOVERY} s without a rack and the leader"


@episode
def stable_hosts_crash_and_then_spot_hosts_vanish(pool: SpotPool) -> None:
    for host in pool.stable:
        host.kill()
        time.sleep(draw.uniform(0, 3))
    vanish(pool)


@episode
def stable_disks_fill_and_then_spot_hosts_vanish(pool: SpotPool) -> None:
    flags = [Path(f"{host.dir}.full") for host in pool.stable]
    for flag in flags:
        flag.touch()
        time.sleep(2)
    vanish(pool)
    for flag in flags:
        flag.unlink()


@episode
def stable_disk_goes_back_and_then_spot_hosts_vanish(pool: SpotPool) -> None:
    host = draw.choice(pool.stable)
    host.back_up()
    fork(pool)
    crash(host, *draw.choice([[], [leader(pool)]]))
    host.lose_disk(draw.random() < 0.7)
    pool.start()
    await_repair(pool)
    vanish(pool)


@episode
def stable_files_are_removed_and_then_spot_hosts_vanish(pool: SpotPool) -> None:
    host = draw.choice(pool.stable)
    for path in [*host.dir.glob("*.shard"), *host.dir.glob("*.gradients")]:
        path.unlink(missing_ok=True)
    time.sleep(REPAIR)
    await_repair(pool)
    vanish(pool)


@episode
def two_hosts_swap_their_kinds(pool: SpotPool) -> None:
    place = draw.randrange(len(pool.stable))
    crash(pool.stable[place], pool.spot[0])
    pool.stable[place], pool.spot[0] = pool.spot[0], pool.stable[place]
    pool.start()
    await_repair(pool)
    vanish(pool)


@episode
def status_counts_no_copy_that_is_missing(pool: SpotPool) -> None:
    """A stable host returns with an empty disk, and later as a spot host. Narrow links slow the repairs."""

    def shards(host: Node) -> set[str]:
        return {path.name for path in host.dir.glob("two.*.shard")}

    pool.must("pause", "two")
    for becomes_spot in True, False:
        await_repair(pool)
        on_spot = {name for host in pool.spot for name in shards(host)}
        host = max(pool.stable, key=lambda it: len(shards(it) & on_spot))
        pool.narrow_links(8)
        host.kill()
        assert within(REPAIR, partial(is_down, pool, host)), "the loss is not noticed"
        if becomes_spot:
            pool.stable[pool.stable.index(host)], pool.spot[0] = pool.spot[0], host
        else:
            host.lose_disk(False)
        host.start()
        assert within(PATIENCE, lambda: all(map(pool.has_copies, pool.jobs - {"three"}))), (
            "copies are missing"
        )
        vanish(pool, *pool.stable)
        pool.narrow_links(pool.mbit)
        pool.start()
    pool.must("resume", "two")


@episode
def stable_hosts_are_replaced_in_turn(pool: SpotPool) -> None:
    """The store then goes back to a time of which no host is left."""
    pool.stores[0].back_up()
    departed = [pool.ids[host] for host in pool.stable]
    for host in pool.stable:
        host.lose_disk(False)
        pool.ids[host] = f"{host.name}-{len(pool.lines)}"
        pool.start()
        time.sleep(4)
        await_repair(pool)
    vanish(pool)
    pool.store_goes_back(True)
    pool.start()
    pool.must("drain", *departed, "--forget")


@episode
def traffic_is_encrypted_without_a_flag(pool: SpotPool) -> None:
    """New hosts are sent the job file, which names the data. It listens to the pool's own switch."""
    every_protocol, packets = socket.htons(3), []
    with (
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW, every_protocol) as tap,
        ThreadPoolExecutor() as workers,
    ):
        vanish(pool)
        pool.start()
        recovery = workers.submit(goes_on, pool, PATIENCE)
        while not recovery.done():
            packets.append(b"/run/pool/data" in tap.recv(65536))
    assert packets and not any(packets), f"{sum(packets)} of {len(packets)} packets name the data"


NEED_THREE_STABLE = (
    stable_hosts_are_replaced_in_turn,
    one_rack_stays_silent,
    three_copies_outlive_a_stable_host_and_all_spot_hosts,
)


def submit(pool: SpotPool, job: str, *keys: str) -> None:
    pool.submit(job, *(key for key in keys if pool.model == BUILT_IN or "snapshot" not in key))


def goes_on(pool: SpotPool, seconds: float, jobs: Iterable[str] = JOBS) -> bool:
    """A commit that was under way does not count, so each job must pass two saves."""
    steps = {job: pool.step(job) + 3 for job in jobs}
    return within(seconds, lambda: all(pool.step(job) > step for job, step in steps.items()))


def await_soundness(pool: SpotPool, job: str) -> None:
    assert within(PATIENCE, lambda: pool.has_copies(job)), f"{job} lacks copies: {pool.must('status', job)}"
    if not pool.verifies(job, REPAIR):
        pool.must("verify", job)
    state = json.loads(pool.must("status", job).splitlines()[0])["state"]
    assert job in JOBS or state == "paused", f"{job} was paused, and is {state}"


def play(pool: SpotPool, action: Episode) -> tuple[bool, str]:
    pool.record("episode", action.__name__)
    began = now()
    action(pool)
    ended = now()
    pool.start()
    assert goes_on(pool, PATIENCE), f"a job hangs: {pool.command('queue')}"
    seconds = now() - ended
    for job in sorted(pool.jobs):
        await_soundness(pool, job)
    return seconds < RECOVERY, f"it took {ended - began:.1f} s, and both jobs went on {seconds:.1f} s later"


def last_checks(pool: SpotPool) -> Verdicts:
    for job in JOBS:
        pool.must("pause", job)
        kept = range(KEEP_EVERY, pool.step(job), KEEP_EVERY)
        lost = [
            it for it in kept if pool.ask("GET", f"jobs/{job}/export/model.safetensors?step={it}")[0] != 200
        ]
        yield not lost, f"{job} exports its {len(kept)} kept steps {lost}"
    yield from pool.judge()
    present = set(pool.ids.values())
    yield within(75, lambda: pool.host_states().keys() == present), "departed spot hosts are forgotten"


def run(pool: SpotPool, episodes: list[Episode]) -> Verdicts:
    name = "start"
    try:
        for job, keys in JOBS.items():
            submit(pool, job, f"save.keep_every={KEEP_EVERY}", *keys)
        assert goes_on(pool, 2 * PATIENCE), f"a job does not begin: {pool.command('queue')}"
        for action in episodes:
            name = action.__name__
            held, what = play(pool, action)
            yield held, f"{name}: {what}"
        name = "end"
        yield from last_checks(pool)
    except AssertionError:
        yield False, f"{name}: {traceback.format_exc(limit=-2)}"
        yield from pool.judge()


def main(episodes: list[Episode], description: str | None) -> bool:
    parser = pool_parser(description)
    parser.add_argument("--part", default="1/1", help="K/N plays every Nth episode, from the Kth on")
    parser.add_argument("--stable", type=int, default=3, help="the number of stable hosts, from 2 on")
    options = parser.parse_args()
    pool = SpotPool(options, options.stable)
    pool.narrow_links(pool.mbit)
    episodes = [
        it for it in matching(options.only, episodes) if options.stable >= 3 or it not in NEED_THREE_STABLE
    ]
    draw.shuffle(episodes)
    part, parts = map(int, options.part.split("/"))
    return pool.play(run(pool, episodes[part - 1 :: parts]))


if __name__ == "__main__":
    sys.exit(main(EPISODES, __doc__))
