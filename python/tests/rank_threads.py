"""Ranks as threads that take turns, for tests that need more of them than processes are worth."""

import concurrent.futures
import threading
from unittest import mock

from trimtab.torch._ranks import Ranks


def on_threads(size, work):
    """Returns `work(rank)` of each rank. One runs at a time, because Triton's interpreter has global state."""
    own, turn, barrier, parts = threading.local(), threading.Lock(), threading.Barrier(size, timeout=600), {}

    def add_up(_ranks, values, _device):
        parts[own.rank] = values.clone()
        turn.release()
        try:
            barrier.wait()
            values.copy_(sum(parts.values()))
            barrier.wait()
        finally:
            turn.acquire()
        return values

    def run(rank):
        own.rank = rank
        with turn:
            try:
                return work(rank)
            except BaseException:
                barrier.abort()
                raise

    with mock.patch.multiple(Ranks, rank_and_size=lambda _: (own.rank, size), sum=add_up):
        with concurrent.futures.ThreadPoolExecutor(size) as threads:
            return list(threads.map(run, range(size)))
