"""One timed run of trimtab or of a peer, on given cores, reduced to the same few figures.

Goodput is tokens x (1 - share dropped) per second. `goodput` leaves out the job's untimed steps, so that the
peers' start-up and compilation do not count against them; `goodput_from_launch` leaves out nothing.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass, replace
from pathlib import Path

from workspace import BENCH, scratch

TOKENS_PER_HOST = 32_768
EXPERTS_PER_HOST = 4


@dataclass(frozen=True)
class Job:
    """A job file with `--set` overrides."""

    overrides: tuple[str, ...]
    file: Path = BENCH / "tide.toml"
    untimed_steps: int = 2

    @classmethod
    def tide(cls, hosts, data, *overrides):
        sizes = f"model.experts={EXPERTS_PER_HOST * hosts}", f"tokens_per_step={TOKENS_PER_HOST * hosts}"
        return cls((*sizes, f"data.path={json.dumps(str(data.resolve()))}", *overrides))

    @classmethod
    def reef(cls, hosts, data, *overrides):
        """A step of reef takes many seconds, so one is enough to warm up."""
        size = f"tokens_per_step={TOKENS_PER_HOST * hosts}"
        return cls((size, f"data.path={json.dumps(str(data.resolve()))}", *overrides), BENCH / "reef.toml", 1)

    @classmethod
    def ocean(cls, hosts, data, *overrides):
        return replace(cls.reef(hosts, data, *overrides), file=BENCH / "ocean.toml")

    def as_olmoe(self, *overrides):
        """This reef job on the PyTorch engine."""
        return Job((*self.overrides, *overrides), BENCH / "reef-olmoe.toml", self.untimed_steps)

    def keys(self):
        keys = tomllib.loads(self.file.read_text())
        for override in self.overrides:
            path, value = override.split("=", 1)
            *sections, key = path.split(".")
            table = keys
            for section in sections:
                table = table.setdefault(section, {})
            table[key] = tomllib.loads(f"value = {value}")["value"]
        return keys

    def flops_per_token(self, vocab):
        """Forward and backward, with attention counted in full and nothing recomputed."""
        model = self.keys()["model"]
        experts = 3 * (model["top_k"] + model.get("shared_experts", 0)) * model["expert_width"]
        layer = 4 * model["hidden"] + 2 * model["seq_len"] + model["experts"] + experts
        return 6 * model["hidden"] * (model["layers"] * layer + vocab)


@dataclass
class Run:
    launched_at: float
    records: list[dict]
    peak_memory_bytes: int
    untimed_steps: int

    def digests(self):
        return [record["digest"] for record in self.records]

    def figures(self):
        timed, last = self.records[self.untimed_steps:], self.records[-1]
        loads = [list(layer["host_load"].values()) for record in self.records for layer in record["layers"]]
        seconds = {part: statistics.mean(record["seconds"][part] for record in timed) for part in last["seconds"]}
        return {
            "goodput": round(useful_tokens(timed) / (last["saved_at"] - self.records[self.untimed_steps - 1]["saved_at"])),
            "goodput_from_launch": round(useful_tokens(self.records) / (last["saved_at"] - self.launched_at)),
            "dropped_share": round(statistics.mean(map(dropped_share, self.records)), 5),
            "busiest_host": round(max(max(load) / statistics.mean(load) for load in loads), 3),
            "peak_memory_mb": round(self.peak_memory_bytes / 1e6),
            "sent_mb_per_step": round(statistics.mean(record.get("bytes_sent", 0) for record in timed) / 1e6),
            "first_step_s": round(self.records[0]["saved_at"] - self.launched_at, 2),
            "loss": round(last["loss"], 4),
            "heldout_loss": round(last["heldout_loss"], 4),
            "step_ms": {part: round(1e3 * value, 1) for part, value in seconds.items()},
            "digest": last["digest"][:12],
        }


def dropped_share(record):
    layers = record["layers"]
    return sum(layer["dropped"] for layer in layers) / sum(sum(layer["demand"]) for layer in layers)


def useful_tokens(records):
    return sum(record["tokens"] * (1 - dropped_share(record)) for record in records)


def peak_memory_bytes(folder):
    """The largest resident size that any host of a running cluster has reached, with its job's process."""
    peaks = [0]
    for process in json.loads((folder / "cluster.json").read_text())["processes"]:
        if process["role"] == "host":
            pid = process["pid"]
            pids = [pid, *Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
            sizes = (Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split() for pid in pids)
            peaks.append(1024 * sum(int(words[0]) for words in sizes if words))
    return max(peaks)


def can_pin(program):
    """The baseline cannot."""
    return b"--pin" in subprocess.check_output([program, "run", "--help"])


def run_trimtab(program, job, cores, hosts, threads=1, stop_after=None, after_step=None):
    steps, records, memory = job.keys()["steps"], [], 0
    with scratch() as folder, tempfile.TemporaryFile() as log:
        command = [program, "run", job.file, "--json", "--dir", folder, "--hosts", hosts, "--threads", threads]
        command += ["--pin"] if hosts * threads <= len(cores) and can_pin(program) else []
        command += [word for override in job.overrides for word in ("--set", override)]
        launched_at = time.time()
        with subprocess.Popen(on_cores(cores, command), stdout=subprocess.PIPE, stderr=log) as process:
            for line in process.stdout:
                records.append(json.loads(line))
                if len(records) in (1, steps // 2, steps - 1):
                    try:
                        memory = max(memory, peak_memory_bytes(Path(folder)))
                    except (OSError, IndexError):
                        pass  # The job has finished already, and its hosts have gone.
                if after_step:
                    after_step(len(records), Path(folder))
                if len(records) == stop_after:
                    process.send_signal(signal.SIGINT)
        if len(records) < (stop_after or steps):
            log.seek(0)
            sys.exit(f"trimtab saved {len(records)} of {steps} steps:\n{log.read().decode()}")
    return Run(launched_at, records, memory, job.untimed_steps)


def run_with_a_kill(program, job, cores, hosts, threads):
    """Kills a host as the last step begins. It is restarted at once. Its cost is the time until that step is saved,
    less the time of the step before."""
    last, killed_at = job.keys()["steps"], []

    def kill(step, folder):
        if step == last - 1:
            processes = json.loads((folder / "cluster.json").read_text())["processes"]
            os.kill([it["pid"] for it in processes if it["role"] == "host"][-1], signal.SIGKILL)
            killed_at.append(time.time())

    run = run_trimtab(program, job, cores, hosts, threads, after_step=kill)
    *_, earlier, before, after = (record["saved_at"] for record in run.records)
    step_s = before - earlier + run.records[-1]["seconds"]["evaluation"]
    return run.figures() | {"step_s": round(step_s, 1), "kill_cost_s": round(after - killed_at[0] - step_s, 1)}


def run_peer(python, script, job, vocab, batches, hosts, cores):
    """`script` is a file of peers/ with its flags. The peers save nothing, which is in their favour.

    So is their getting at most one process a core: 128 of them would not fit in one machine's memory.
    With `--threads N` among the flags, each process has N cores.
    """
    own = argparse.ArgumentParser()
    own.add_argument("--threads", type=int, default=1)
    layout, words = own.parse_known_args(script.split())
    ranks = max(count for count in range(1, len(cores) // layout.threads + 1) if hosts % count == 0)
    launcher = ["-m", "torch.distributed.run", "--nproc-per-node", ranks]
    # Any free port. Peers that run at once get other ports, and with them other shared memory.
    launcher += ["--rdzv-backend", "c10d", "--rdzv-endpoint", "127.0.0.1:0", "--local-addr", "127.0.0.1"]
    command = [python, *launcher, *words, "--data", batches, "--warmup", job.untimed_steps]
    keys = json.dumps({**job.keys(), "vocab": vocab})
    return {"flags": script} | peer_output(command, cores, PEER_JOB=keys, OMP_NUM_THREADS=str(layout.threads))


def run_ceiling(python, job, vocab, cores):
    rate = peer_output([python, "limits.py"], cores[:1])
    return {"goodput": round(len(cores) * rate["gflops_per_core"] * 1e9 / job.flops_per_token(vocab)), **rate}


def peer_output(command, cores, **variables):
    path = f"{Path(command[0]).parent}{os.pathsep}{os.environ['PATH']}"  # DeepSpeed looks for ninja there.
    environment = {**os.environ, "PATH": path, "GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1", **variables}
    done = subprocess.run(on_cores(cores, command), cwd=BENCH / "peers", env=environment, capture_output=True, text=True)
    results = [line for line in done.stdout.splitlines() if line.startswith('{"')]
    if not results:
        sys.exit(f"{' '.join(map(str, command))} failed:\n{done.stderr[-4000:]}")
    return json.loads(results[-1])


def on_cores(cores, command):
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, command)]
