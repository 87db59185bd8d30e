"""What else runs on the core of a shared VM: the tunnel of its network, and a neighbour."""

import ctypes
import math
import multiprocessing
import os
import random
import signal
import statistics
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from rig_network import traffic

# A neighbour's appetite changes about this often.
MOOD_S = 0.5
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PR_SET_PDEATHSIG = 1


def die_with_parent() -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def occupy(stack: ExitStack, core: int, work: Callable[[], None]) -> int:
    """Runs `work` on `core`, ahead of all else there, until `stack` is left. Returns its process's id."""

    def main() -> None:
        die_with_parent()
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        os.sched_setaffinity(0, [core])
        os.nice(-20)
        work()

    process = multiprocessing.get_context("fork").Process(target=main)
    process.start()
    stack.callback(process.join)
    stack.callback(process.kill)
    assert process.pid
    return process.pid


def neighbour(host: int, hosts: int, steal: float, burst_ms: float, seed: int) -> None:
    """Takes from a tenth of `steal` to nearly twice it, in heavy-tailed bursts that a host's cores share."""
    places = random.Random(seed).sample(range(hosts), hosts)
    lasting = steal * (0.1 + 1.8 * (places[host] + 0.5) / hosts)
    draw, due = random.Random(f"{seed} {host}"), time.monotonic()
    while True:
        share = min(0.75, lasting * draw.lognormvariate(-0.125, 0.5))
        mood_ends = due + draw.expovariate(1 / MOOD_S)
        mean_gap_s = burst_ms * 1e-3 * math.exp(0.5) * (1 - share) / share
        while (begins := due + draw.expovariate(1 / mean_gap_s)) < mood_ends:
            due = begins + min(0.25, burst_ms * 1e-3 * draw.lognormvariate(0, 1))
            time.sleep(max(0, begins - time.monotonic()))
            while time.monotonic() < due:
                pass
        due = max(due, mood_ends)


def tunnel(pid: int, byte_ns: float, packet_us: float) -> None:
    """Burns processor time in proportion to the traffic on the link of process `pid`, until that ends."""
    with suppress(OSError):
        while True:
            sent, packets = traffic(pid)
            while time.process_time() < sent * byte_ns * 1e-9 + packets * packet_us * 1e-6:
                pass
            time.sleep(0.002)


def used_s(pids: list[int]) -> float:
    """The processor time of these processes together."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(it[11]) + int(it[12]) for it in fields) / TICKS_PER_S


def idle_s(cores: list[int]) -> float:
    """The idle time of the mean core."""
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return statistics.mean(int(rows[f"cpu{it}"][4]) + int(rows[f"cpu{it}"][5]) for it in cores) / TICKS_PER_S
