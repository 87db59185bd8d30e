"""Lets hosts leave in order while the copies that stay are damaged, or their disks are full.

    python3 audit/leavers.py PROGRAM SEED FOLDER [the options of spot.py]

It has the jobs and the checks of spot.py. Each leaver's disk is destroyed once it has been told that it may go.
"""

import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from pool import Node
from spot import EPISODES, episode, fork, give_notice, leader, main, vanish
from spot_pool import PATIENCE, SpotPool, draw, within

EPISODES.clear()


def damage_a_stable_disk(pool: SpotPool) -> Node:
    """Flips a bit in each of its shards and logs, behind the back of the running host. Gives another stable host."""
    fork(pool)
    assert within(PATIENCE, lambda: all(map(pool.has_copies, pool.jobs))), "the copies are missing"
    damaged, other = draw.sample(pool.stable, 2)
    pool.record("damage", damaged.name)
    for path in [*damaged.dir.glob("*.shard"), *damaged.dir.glob("*.gradients")]:
        with suppress(FileNotFoundError), path.open("r+b") as file:
            content = file.read()
            file.seek(middle := len(content) // 2)
            file.write(bytes(it ^ 4 for it in content[middle : middle + 1]))
    return other


@episode
def stable_leaver_has_the_only_good_copies(pool: SpotPool) -> None:
    give_notice(pool, host := damage_a_stable_disk(pool))
    host.lose_disk(False)


@episode
def spot_leavers_have_the_only_good_copies(pool: SpotPool) -> None:
    damage_a_stable_disk(pool)
    give_notice(pool, *pool.spot)
    vanish(pool)


@episode
def leader_dies_while_leavers_have_the_only_good_copies(pool: SpotPool) -> None:
    host = damage_a_stable_disk(pool)
    (timer := threading.Timer(draw.uniform(0, 0.5), leader(pool).kill)).start()
    give_notice(pool, host, *pool.spot)
    timer.join()
    vanish(pool)
    host.lose_disk(False)


@episode
def drained_host_has_the_only_good_copies(pool: SpotPool) -> None:
    host = damage_a_stable_disk(pool)
    pool.must("drain", pool.ids[host])
    host.lose_disk(False)
    pool.start()
    pool.must("drain", pool.ids[host], "--undo")


@episode
def notices_come_in_bursts_while_a_disk_is_full(pool: SpotPool) -> None:
    full, host = draw.sample(pool.stable, 2)
    (flag := Path(f"{full.dir}.full")).touch()
    for leavers in [*pool.spot[:2], host], pool.spot[2:]:
        time.sleep(draw.uniform(0, 1))
        give_notice(pool, *leavers)
    vanish(pool)
    host.lose_disk(False)
    flag.unlink()


if __name__ == "__main__":
    sys.exit(main(EPISODES, __doc__))
