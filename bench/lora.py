"""Memory, writes and speed of adapters and of full tuning, for a billion parameters on one host.

    python bench/lora.py DATA --dir /dev/shm --set lora.rank=8 --memory-mib 6000
    python bench/lora.py DATA --dir /dev/shm

The model has the layers of Granite 3.0 1B, and 18 of them. Full tuning takes 25 GB of memory and as much disk.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from itertools import islice
from pathlib import Path
from typing import Any

JOB = """
steps = 1000
tokens_per_step = 4096
optimizer.lr = 2e-5
balance = { controller = "none", capacity_factor = inf }
[model]
family = "granitemoe"
layers = 18
hidden = 1024
heads = 16
kv_heads = 8
experts = 32
top_k = 8
expert_width = 512
vocab = 49152
tie_embeddings = true
seq_len = 1024
router_projection = false
"""


def peak_bytes(pid: int) -> int:
    """The largest resident size that a process or any of its descendants has had."""
    process = Path(f"/proc/{pid}")
    own = int((process / "status").read_text().split("VmHWM:")[1].split()[0]) << 10
    children = [child for task in process.glob("task/*/children") for child in task.read_text().split()]
    return max([own, *(peak_bytes(int(child)) for child in children)])


def measure(submit: list[str], steps: int, folder: Path, host_pid: int) -> dict[str, Any]:
    records, names = [], set[str]()
    with subprocess.Popen(submit, stdout=subprocess.PIPE) as follower:
        for record in islice((it for it in map(json.loads, follower.stdout or []) if "seconds" in it), steps):
            records.append(record)
            names |= {it.name for it in folder.rglob("*") if it.suffix in (".shard", ".gradients")}
        follower.terminate()
    # A name has the file's job, step, generation and length.
    files = [(int(name.split(".")[1]), int(name.split(".")[3])) for name in names]
    later = len(records) - 1
    return {
        "memory_mb": peak_bytes(host_pid) // 10**6,
        "first_save_mb": sum(size for step, size in files if step == 1) // 10**6,
        "later_save_mb": sum(size for step, size in files if 1 < step <= len(records)) // later // 10**6,
        "step_seconds": [round(sum(record["seconds"].values()), 2) for record in records[1:]],
        "last_step": {part: round(seconds, 2) for part, seconds in records[-1]["seconds"].items()},
        "digest": records[-1]["digest"][:12],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("--dir", help="where the host's files go")
    parser.add_argument("--program", default="target/release/trimtab")
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--memory-mib", default="65536", help="what the host offers, and the planner may use")
    args, others = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as name:
        folder, pool = Path(name), f"--dir={name}/pool"
        (folder / "job.toml").write_text(JOB)
        subprocess.run([args.program, "cluster", "up", pool, "--hosts=1", "--no-restart"], check=True)
        try:
            host = json.loads((folder / "pool/cluster.json").read_text())["processes"][-1]
            os.kill(host["pid"], signal.SIGKILL)
            time.sleep(1)
            host["argv"][host["argv"].index("--memory-mib") + 1] = args.memory_mib
            keys = [f"--set={it}" for it in (f"data.path={args.data}", "hosts=1", "save.copies=1")]
            submit = [args.program, "submit", f"{name}/job.toml", pool, "--json", *keys, *others]
            with subprocess.Popen(host["argv"], stderr=subprocess.DEVNULL) as process:
                try:
                    print(json.dumps(measure(submit, args.steps, folder, process.pid)), flush=True)
                finally:
                    process.kill()
        finally:
            subprocess.run([args.program, "cluster", "down", pool], check=True)


if __name__ == "__main__":
    main()
