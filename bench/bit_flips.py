#!/usr/bin/env python3
"""Flips bits in the weights and optimizer state of running hosts, and checks that no flip changes a saved step.

    bench/bit_flips.py bench/tide.toml --flips 100 --set steps=5

Each trial runs the job on a new local cluster, stops one host, and takes a random value from the newest checkpoint on
that host's disk. It finds that value and its neighbours in the host's memory, either as they were saved or in one of the
rounded copies that a step computes with. It flips one random bit there through /proc/PID/mem, and lets the host go on.
The run must then end `done`, with the digests of a clean run at every step.

The first layer's input consists of rows of the embedding, so a row's bytes also occur among the activations. Those are
not weights, and no checksum covers them (docs/operations/integrity.md), so a value of the embedding is flipped only in its table.

Memory also holds dead copies of a checkpoint, such as freed buffers, and a flip there does nothing. So trials continue
until --flips of them have been caught. It needs permission to trace the hosts: root, or kernel.yama.ptrace_scope=0.
"""

import argparse
import functools
import json
import math
import os
import random
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

PATTERN_BYTES = 32
SEARCHES_MAX = 12
# As in crates/numerics/src/wire/working_copy.rs: each block of weights is rounded to integers with one exponent.
BLOCK_VALUES = 64
BLOCK_BYTES = 4 * BLOCK_VALUES
WORKING_COPY_BITS = 11
# A flip that nothing reports and that changes nothing is harmless. This many for each caught one means a broken search.
TRIALS_PER_FLIP_MAX = 20
RUN_TIMEOUT_S = 900
# So many of the embedding's first blocks tell its table from rows that were looked up.
TABLE_BLOCKS = 8


def start(args, folder, *more):
    settings = [word for setting in [*args.set, *more] for word in ("--set", setting)]
    command = [args.trimtab, "run", args.job, "--dir", folder, "--hosts", str(args.hosts), "--json", *settings]
    command = ["timeout", str(RUN_TIMEOUT_S), *command]
    environment = {**os.environ, "TRIMTAB_THREADS": "1"}
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=environment)


def embedding_of(args, folder, step):
    """The bytes of the embedding as a kept step saved them."""
    out = folder.parent / f"export-{step}"
    name = json.loads(subprocess.check_output([args.trimtab, "queue", "--all", "--dir", folder, "--json"]))["id"]
    subprocess.run([args.trimtab, "export", name, out, "--dir", folder, "--step", str(step)], check=True, capture_output=True)
    for path in out.glob("*.safetensors"):
        content = path.read_bytes()
        start = 8 + int.from_bytes(content[:8], "little")
        if tensor := json.loads(content[8:start]).get("model.embed_tokens.weight"):
            assert tensor["dtype"] == "F32"
            return content[start + tensor["data_offsets"][0] : start + tensor["data_offsets"][1]]
    sys.exit("the export has no embedding")


def writable_regions(pid):
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        span, permissions = line.split()[:2]
        if permissions == "rw-p":
            yield tuple(int(address, 16) for address in span.split("-"))


def resident_runs(pid):
    """Yields the runs of pages that are in memory. The allocator reserves gigabytes that it never touches."""
    page = os.sysconf("SC_PAGE_SIZE")
    with open(f"/proc/{pid}/pagemap", "rb") as pagemap:
        for first, end in writable_regions(pid):
            pagemap.seek(first // page * 8)
            flags = pagemap.read((end - first) // page * 8)[7::8]
            present = flags.translate(bytes(byte >> 7 for byte in range(256))) + b"\0"
            stop = 0
            while (begin := present.find(1, stop)) >= 0:
                stop = present.find(0, begin)
                yield first + begin * page, (stop - begin) * page


def newest_shards(host):
    shards = [path for path in Path(host["dir"]).rglob("*.shard")]
    step = lambda path: int(path.name.split(".")[1])
    newest = max(map(step, shards), default=0)
    return [path.read_bytes() for path in shards if step(path) == newest]


def forms_of(block):
    """The bytes that a block of saved values may be in memory: as saved, as a working copy, and as the engine lays it out."""
    values = struct.unpack(f"<{BLOCK_VALUES}f", block)
    if not all(map(math.isfinite, values)):
        return {}
    scale = 2.0 ** (math.frexp(max(map(abs, values)))[1] - WORKING_COPY_BITS)
    integers = [round(value / scale) for value in values]
    return {
        "state": block,
        "working copy": struct.pack(f"<{BLOCK_VALUES}h", *integers),
        "weights in use": struct.pack(f"<{BLOCK_VALUES}f", *(integer * scale for integer in integers)),
    }


@functools.cache
def rounded_head(embedding):
    starts = range(0, min(TABLE_BLOCKS, len(embedding) // BLOCK_BYTES) * BLOCK_BYTES, BLOCK_BYTES)
    return b"".join(forms_of(embedding[start : start + BLOCK_BYTES])["weights in use"] for start in starts)


def is_activation(memory, address, saved, embeddings):
    """Whether `address`, which holds the rounded form of the bytes `saved`, is in a row that was looked up."""

    def is_in_table(embedding):
        head = rounded_head(embedding)
        try:
            return os.pread(memory.fileno(), len(head), address - embedding.find(saved)) == head
        except OSError:
            return False

    sources = [embedding for embedding in embeddings if saved in embedding]
    return bool(sources) and not any(map(is_in_table, sources))


def flip_one_bit(host, rng, embeddings):
    """Returns the form in which it flipped a value, or None if it found none in the stopped host's memory."""
    shards = [shard for shard in newest_shards(host) if len(shard) >= BLOCK_BYTES]
    if not shards:
        return None
    form = rng.choice(["state", "state", "working copy", "weights in use"])
    with open(f"/proc/{host['pid']}/mem", "r+b", buffering=0) as memory:
        runs = [(first, os.pread(memory.fileno(), size, first)) for first, size in resident_runs(host["pid"])]
        for _ in range(SEARCHES_MAX):
            shard = rng.choice(shards)
            saved = shard[rng.randrange(len(shard) // BLOCK_BYTES) * BLOCK_BYTES :][:BLOCK_BYTES]
            block = forms_of(saved).get(form, b"")
            offset = rng.randrange(0, len(block), PATTERN_BYTES) if block else 0
            pattern = block[offset:][:PATTERN_BYTES]
            if len(set(pattern)) < PATTERN_BYTES // 2:
                continue  # Zeros and ones would match anything.
            addresses = []
            for first, content in runs:
                at = -1
                while (at := content.find(pattern, at + 1)) >= 0:
                    addresses.append(first + at)
            if form == "weights in use":
                saved = saved[offset:][:PATTERN_BYTES]
                addresses = [it for it in addresses if not is_activation(memory, it, saved, embeddings)]
            if addresses:
                byte, bit = rng.randrange(PATTERN_BYTES), rng.randrange(8)
                os.pwrite(memory.fileno(), bytes([pattern[byte] ^ 1 << bit]), rng.choice(addresses) + byte)
                return form
    return None


def attack(folder, rng, step_s, embeddings):
    time.sleep(rng.uniform(0, step_s))
    processes = json.loads((folder / "cluster.json").read_text())["processes"]
    host = rng.choice([process for process in processes if process["role"] == "host"])
    children = Path(f"/proc/{host['pid']}/task/{host['pid']}/children").read_text().split()
    if not children:
        return None
    host["pid"] = int(children[0])  # The weights are in the job's process.
    os.kill(host["pid"], signal.SIGSTOP)
    try:
        while Path(f"/proc/{host['pid']}/stat").read_text().rpartition(")")[2].split()[0] not in "TZ":
            time.sleep(0.001)
        return flip_one_bit(host, rng, embeddings)
    finally:
        os.kill(host["pid"], signal.SIGCONT)


def trial(args, clean, embeddings, rng):
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary) / "run"
        run, digests, flipped = start(args, folder), [], None
        step_s = (clean[-1]["saved_at"] - clean[0]["saved_at"]) / (len(clean) - 1)
        for line in run.stdout:
            digests.append(json.loads(line)["digest"])
            if not flipped and len(digests) < len(clean) - 1:
                try:
                    flipped = attack(folder, rng, step_s, embeddings)
                except (FileNotFoundError, ProcessLookupError):
                    pass  # The job ended first.
        if run.wait() != 0:
            return f"FAILED: {flipped}"
        if digests != [record["digest"] for record in clean]:
            return f"WRONG: {flipped}"
        logs = "".join(log.read_text() for log in (folder / "logs").glob("s*.log"))
        if "quarantined" in logs:
            return f"caught by recomputation: {flipped}"
        if "checksum" in logs:
            return f"caught by a checksum: {flipped}"
        return f"harmless: {flipped}" if flipped else "not flipped"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", help="a job file with at least three steps")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="changes to the job")
    parser.add_argument("--trimtab", default=Path(__file__).parents[1] / "target/release/trimtab")
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--flips", type=int, default=100, help="how many flips must be caught")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()

    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary) / "run"
        run = start(args, folder, "save.keep_every=1")
        clean = [json.loads(line) for line in run.stdout]
        if run.wait() != 0 or len(clean) < 3:
            sys.exit("the clean run failed, or has fewer than three steps")
        embeddings = [embedding_of(args, folder, record["step"]) for record in clean]
    rng, outcomes = random.Random(args.seed), Counter()
    for _ in range(args.flips * TRIALS_PER_FLIP_MAX):
        outcomes[trial(args, clean, embeddings, rng)] += 1
        print(json.dumps(outcomes), flush=True)
        if any(outcome.startswith(("WRONG", "FAILED")) for outcome in outcomes):
            sys.exit("a flipped bit changed a saved step or failed the job")
        if sum(count for outcome, count in outcomes.items() if outcome.startswith("caught")) >= args.flips:
            return
    sys.exit("too few flips reached live state")


if __name__ == "__main__":
    main()
