"""Bits flip in a host's memory, and jobs meet the limits on memory and disk."""

import json
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from machine import descendants

from .cluster import HOSTS, one_host, paused_at
from .hosts import ENDLESS, restart_seeing, unharmed

GREEDY = (
    "tokens_per_step=131072",
    "model.layers=1",
    "model.seq_len=16",
    "model.hidden=8",
    "model.expert_width=8",
    "balance.controller=none",
    "balance.capacity_factor=1.0",
    "balance.overflow=drop",
)


def fragments(model):
    """Sixteen bytes from the middle of each matrix of an export."""
    content = (model / "model.safetensors").read_bytes()
    start = 8 + struct.unpack("<Q", content[:8])[0]
    tensors = [
        tensor
        for name, tensor in json.loads(content[8:start]).items()
        if name != "__metadata__" and len(tensor["shape"]) > 1
    ]
    middles = [start + sum(tensor["data_offsets"]) // 32 * 16 for tensor in tensors]
    return [content[middle : middle + 16] for middle in middles]


def resident(pid, low, high):
    """The runs of pages that are in memory. Searching the rest would keep the host stopped until it was declared dead."""
    with open(f"/proc/{pid}/pagemap", "rb", buffering=0) as pagemap:
        flags = os.pread(pagemap.fileno(), (high - low) // mmap.PAGESIZE * 8, low // mmap.PAGESIZE * 8)[7::8]
    runs = re.finditer(rb"[\x80-\xff]+", flags)
    return [(low + run.start() * mmap.PAGESIZE, low + run.end() * mmap.PAGESIZE) for run in runs]


def flip(pid, wanted, modes=("rw-p",)):
    """Flips the lowest bit of the fragment that the process holds most often, wherever it holds it. Returns how many places that was."""
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        regions = {}
        for line in Path(f"/proc/{pid}/smaps").read_text().splitlines():
            fields = line.split()
            if not fields[0].endswith(":"):
                (low, high), writable = (
                    (int(bound, 16) for bound in fields[0].split("-")),
                    fields[1] in modes,
                )
            elif fields[0] == "Rss:" and int(fields[1]) and writable:
                for begin, end in resident(pid, low, high):
                    with suppress(OSError):
                        memory.seek(begin)
                        regions[begin] = memory.read(end - begin)

        def places_of(fragment):
            for low, content in regions.items():
                at = -1
                while (at := content.find(fragment, at + 1)) >= 0:
                    yield low + at

        # Freed memory may hold a copy or two of any fragment. Those that the process owns are also in its state and its shards.
        places, fragment = max(((list(places_of(it)), it) for it in wanted), key=lambda found: len(found[0]))
        for place in places:
            memory.seek(place)
            memory.write(bytes([fragment[0] ^ 1]))
        return len(places)


def weights_flip_in_memory(cluster, *more):
    """With a learning rate of 0 the weights stand still, so an export says what to look for. A flip that was saved would change every later digest."""
    settings = (*ENDLESS, "optimizer.lr=0", "tokens_per_step=32768", *more)
    cluster.submit("job", *settings)
    paused_at(cluster, "job", 3)
    cluster("export", "job", cluster.folder / "model")
    cluster("resume", "job")
    wanted, places = fragments(cluster.folder / "model"), []
    for index, host in enumerate(HOSTS[:4]):
        saved = cluster("status", "job")[1][0]["saved_step"]
        cluster.until("job", lambda status: status["saved_step"] > saved + 6)
        [job_process] = descendants(cluster.processes[host]["pid"])
        cluster.signal(signal.SIGSTOP, host)
        os.kill(job_process, signal.SIGSTOP)
        places.append(flip(job_process, wanted[index::4]))
        os.kill(job_process, signal.SIGCONT)
        cluster.signal(signal.SIGCONT, host)
    saved = cluster("status", "job")[1][0]["saved_step"]
    yield (
        cluster.until("job", lambda status: status["saved_step"] > saved + 20)["saved_step"] > saved + 20,
        f"it goes on after flips in {places} places",
    )
    found = [
        line
        for line in (cluster.dir / "logs/s0.log").read_text().splitlines()
        if "memory" in line or "checksum" in line
    ]
    yield (
        all(places) and bool(found),
        f"the flips were real, and {len(found)} lines of the server's log tell of them",
    )
    yield from unharmed(cluster, *settings)


def weights_flip_between_saves(cluster):
    return weights_flip_in_memory(cluster, "save.every=5", "optimizer.kind=muon")


def restart_with(cluster, *flags):
    cluster.kill(*HOSTS)
    cluster.start(*HOSTS, flags=flags)
    time.sleep(3)


def disk_limit(cluster):
    """Without a controller the job drops far more than its estimate allows for, and its drop log outgrows the disks."""
    restart_with(cluster, "--disk-mib=24")
    yield (
        cluster.submit("modest", "steps=12") == 0
        and cluster.until("modest", lambda status: status["state"] == "done")["state"] == "done",
        "a small job is done",
    )
    settings = ("steps=1000", *GREEDY)
    yield cluster.submit("job", *settings) == 0, "the greedy job is admitted"
    for _ in range(3):
        cluster.until("job", lambda status: status["state"] in ("stalled", "failed", "done"))
    # It goes on for as long as moving its history makes room anywhere.
    ended, before = cluster("status", "job")[1][0], None
    while ended["saved_step"] != before:
        time.sleep(15)
        ended, before = cluster("status", "job")[1][0], ended["saved_step"]
    yield (
        ended["state"] == "stalled" and "waits for disk space" in ended["reason"],
        f"it is {ended['state']} at step {ended['saved_step']}: {ended['reason']}",
    )
    steps = [step["digest"] for step in cluster("steps", "job")[1]]
    yield (
        len(steps) == ended["saved_step"] and steps == one_host(cluster, len(steps), *settings),
        "its saved steps remain, and equal one host's",
    )
    yield cluster("verify", "modest")[0] == 0, "the other job is whole"


def disk_is_filled_by_something_else(cluster):
    """One host's disk is filled to its last MiB under a job whose drops have outgrown its estimate. The other four have room."""
    disk = cluster.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "disk", disk], check=True)
    try:
        restart_seeing(cluster, "h1", disk, cluster.processes["h1"]["dir"])
        time.sleep(3)
        cluster.submit("job", "steps=200", *GREEDY)
        cluster.until("job", lambda status: status["saved_step"] >= 80)
        with open(disk / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - 2**20)
        for _ in range(3):
            ended = cluster.until("job", lambda status: status["state"] in ("failed", "done"))
        yield (
            ended["state"] == "done",
            f"the job is {ended['state']} at step {ended['saved_step']}: {ended['reason']}",
        )
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


def memory_limit(cluster):
    for host in HOSTS:
        argv = cluster.processes[host]["argv"]
        argv[argv.index("--memory-mib") + 1] = "200"
    restart_with(cluster)
    code = cluster.submit("huge", "model.hidden=1024", "model.experts=64", "model.expert_width=1024")
    yield code == 2, f"a job that cannot fit is refused with {code}"
    settings = ("steps=10", "model.hidden=128", "model.experts=32", "model.expert_width=128")
    cluster.submit("job", *settings)
    ended = cluster.until("job", lambda status: status["state"] in ("failed", "done"))
    yield (
        ended.get("state") == "done",
        f"one that is admitted finishes within the limit: {ended.get('state')}, {ended.get('reason')}",
    )
    yield (
        [step["digest"] for step in cluster("steps", "job")[1]] == one_host(cluster, 10, *settings),
        "10 digests equal one host's",
    )


SCENARIOS = [
    weights_flip_in_memory,
    weights_flip_between_saves,
    disk_limit,
    disk_is_filled_by_something_else,
    memory_limit,
]
