#!/usr/bin/env python3
"""How long a PyTorch job stands still when one of its workers is stopped, with the default `torch.timeout_seconds`.

Needs bubblewrap, and a `python3` with torch and transformers on the PATH. Exits with 1 if a digest differs from a clean run's.
"""

import argparse
import itertools
import json
import os
import signal
import statistics
import sys
import time
from pathlib import Path

from cluster import REPOSITORY, Cluster, prepare_data, trimtab, wait_until

HOSTS, STEPS_BETWEEN = 3, 20
JOB = """
steps = {steps}
tokens_per_step = 1536
optimizer.schedule = "constant"
data.path = "{data}"

[model]
code = "{code}"
seq_len = 32
args = {{ family = "Mixtral", hidden_size = 32, num_hidden_layers = 2, num_attention_heads = 2, num_key_value_heads = 1, \
num_local_experts = 6, num_experts_per_tok = 2, intermediate_size = 32 }}
"""


def youngest_descendant(pid):
    children = [int(child) for listing in Path(f"/proc/{pid}/task").glob("*/children") for child in listing.read_text().split()]
    return youngest_descendant(children[-1]) if children else pid


def last_ending(cluster):
    endings = [line["at"] for line in cluster.command("logs", "job") if "the generation ended" in line["message"]]
    return max(endings, default=0)


def measure(folder):
    data, code = prepare_data(folder / "data"), REPOSITORY / "examples/models/stock"
    (job := folder / "job.toml").write_text(JOB.format(steps=1_000_000, data=data, code=code))
    with Cluster(folder / "pool", "--hosts", HOSTS, "--data-root", data) as cluster:
        cluster.command("submit", job, "--id", "job", "--hosts", HOSTS, "--no-wait")
        status = lambda: cluster.command("status", "job")[0]
        saved = 0
        for host in cluster.processes("host"):
            wait_until(lambda saved=saved: status()["saved_step"] > saved + STEPS_BETWEEN, interval=0.5)
            stopped_at = time.time()
            os.kill(youngest_descendant(host["pid"]), signal.SIGSTOP)
            wait_until(lambda stopped_at=stopped_at: last_ending(cluster) > stopped_at, interval=0.5)
            found_s, saved = last_ending(cluster) - stopped_at, status()["saved_step"]
            wait_until(lambda saved=saved: status()["saved_step"] > saved + 2, interval=0.5)
            saves = [step["saved_at"] for step in cluster.command("steps", "job")]
            gaps = [(after, after - before) for before, after in itertools.pairwise(saves)]
            figures = {
                "host": host["id"],
                "step_s": round(statistics.median(gap for _, gap in gaps), 2),
                "found_s": round(found_s, 1),
                "gap_s": round(max(gap for after, gap in gaps if after > stopped_at), 1),
                "cause": status()["recoveries"][-1]["cause"],
            }
            print(json.dumps(figures), flush=True)
        cluster.command("cancel", "job")
        digests = [step["digest"] for step in cluster.command("steps", "job")]
    clean = trimtab("run", job, "--hosts", 1, "--threads", 2, "--set", f"steps={len(digests)}", "--dir", folder / "clean")
    equal = sum(step["digest"] == digest for step, digest in zip(clean, digests))
    print(json.dumps({"steps": len(digests), "equal_digests": equal}))
    return equal == len(digests)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder to work in")
    folder = parser.parse_args().folder
    folder.mkdir()
    sys.exit(not measure(folder.resolve()))
