"""Lets several faults fall inside one step of a job with many replica groups, and checks every saved step.

    python3 audit/midstep.py PROGRAM SEED FOLDER [--rounds N] [--steps N] [--set KEY=VALUE] [--pytorch]

The seed draws the job, each host's threads and instruction set, and the faults. A round has up to three,
which last until the job has gone on, and takes any spot hosts or one stable host. Every record, drop and
rerouting must be that of one host that met no fault. It exits with 1 if a promise was broken.
"""

import itertools
import json
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from pool import Node, now, sh
from spot import RECOVERY, crash, leader
from spot_pool import PATIENCE, SpotPool, Verdicts, draw, matching, pool_parser, within

JOB, BUSIEST_HOST, WINDOW = "job", 1.3, 100
RESULTS = ["step", "digest", "tokens", "loss", "heldout_loss", "gradient_norm", "sources", "metrics"]
OPTIONAL_RESULTS = ["update_skipped", "heldout_by_set"]
LAYER_RESULTS = ["demand", "dropped", "rerouted", "overridden", "bias_e4"]
Record = dict[str, Any]


def draw_job(has_code: bool) -> dict[str, object]:
    choices: dict[str, list[object]] = {
        "name": [JOB],
        "steps": [30_000],
        "seed": [draw.randrange(10_000)],
        "hosts": [8, 9],
        "tokens_per_step": [12_288 if has_code else 49_152],
        "data.path": ["/run/pool/data"],
        "model.seq_len": [32],
        "optimizer.schedule": ["constant"],
        "eval.every": [0, 3],
        "eval.tokens": [1024],
        "save.every": [1, 1, 2, 3],
        "balance.capacity_factor": [1.0, 1.01, 1.02, 1.25],
        "balance.overflow": ["drop", "reroute"],
        "balance.count_lag": [0, 0, 0, 2],
        "parallelism.microbatch_tokens": [1024, 2048],
        "parallelism.partition_tokens": [2048, 4096, 8192],
        "parallelism.expert_parallel_size": [1, 2, 3, 3],
    }
    own: dict[str, list[object]] = {
        "model.code": [f"{Path(__file__).resolve().parent}/jobs/fifth/model"],
        "model.args.layers": [2],
        "model.args.hidden": [16],
        "model.args.experts": [6],
        "model.args.top_k": [2],
    }
    built_in: dict[str, list[object]] = {
        "model.hidden": [32],
        "model.layers": [3, 4],
        "model.dense_layers": [0, 0, 1],
        "model.experts": [6, 12],
        "model.expert_width": [32],
        "model.shared_experts": [0, 1],
        "model.tie_embeddings": [False, True],
        "optimizer.kind": ["adamw", "muon"],
        "numerics.head_samples": [0, 16],
        "numerics.backward_factors": ["int16", "int7", "int8"],
        "numerics.logit_factors": ["int16", "int7"],
        "save.snapshot_every": [1, 4],
        "parallelism.pipeline_stages": [1, 2, 3],
        "parallelism.recompute": [False, True],
    }
    return {key: draw.choice(values) for key, values in (choices | (own if has_code else built_in)).items()}


def rehearse_an_upgrade(pool: SpotPool) -> None:
    """Whatever restarts from now on speaks the next protocol."""
    mark, next_release = b"protocols ahead of release: ", pool.root / "next-release"
    program = Path(pool.program).read_bytes()
    assert program.count(mark + b"0") == 1
    next_release.write_bytes(program.replace(mark + b"0", mark + b"1"))
    next_release.chmod(0o755)
    pool.later, pool.upgraded = str(next_release), set(pool.nodes)


Fault = Callable[[SpotPool, Node, ExitStack], None]
FAULTS: list[Fault] = []


def fault(function: Fault) -> Fault:
    FAULTS.append(function)
    return function


@fault
def host_dies(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    crash(host)


@fault
def host_returns_with_another_disk(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    host.lose_disk(draw.random() < 0.5)
    host.start()


@fault
def host_freezes(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    host.signal(signal.SIGSTOP)
    undo.callback(host.signal, signal.SIGCONT)


@fault
def host_pauses(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    """For about as long as it takes to be given up."""
    host_freezes(pool, host, undo)
    threading.Timer(draw.uniform(2, 6), host.signal, [signal.SIGCONT]).start()


@fault
def host_is_cut_off(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    others = draw.choice([pool.nodes, pool.servers, pool.hosts, draw.sample(pool.spot, 2)])
    links = [(host, other) for other in others]
    pool.cut(links)
    undo.callback(pool.cut, links, -1)


@fault
def process_of_the_job_dies(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    for process in host.family()[1:][-1:]:
        sh(f"kill -9 {process} || true")


@fault
def planned_notice(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    if process := host.process:
        process.terminate()
        undo.callback(host.kill)
        undo.callback(within, RECOVERY, lambda: process.poll() is not None)


@fault
def planned_drain(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    pool.must("drain", pool.ids[host], "--no-wait")
    undo.callback(pool.must, "drain", pool.ids[host], "--undo")


@fault
def leader_dies(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    (server := leader(pool)).kill()
    server.start()


@fault
def leader_pauses(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    (server := leader(pool)).signal(signal.SIGSTOP)
    threading.Timer(draw.uniform(3, 8), server.signal, [signal.SIGCONT]).start()


@fault
def store_goes_back(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    pool.store_goes_back(draw.random() < 0.7)
    pool.stores[0].start()


def saves(pool: SpotPool, times: int) -> float:
    """Waits for so many more saves, and gives the longest wait for one."""
    longest = 0.0
    for _ in range(times):
        step, began = pool.step(JOB), now()
        while pool.step(JOB) == step:
            assert now() < began + PATIENCE, f"the job hangs: {pool.command('status', JOB)}"
            time.sleep(0.05)
        longest = max(longest, now() - began)
    return longest


def play(pool: SpotPool, faults: list[Fault], step_seconds: float) -> tuple[bool, str]:
    """It begins while the last round's hosts are joining, so its faults also meet their hand-over."""
    assert within(PATIENCE, lambda: pool.has_copies(JOB)), "the copies are not replaced"
    hosts = draw.sample(pool.spot, draw.randint(1, 3)) if draw.random() < 0.7 else [draw.choice(pool.stable)]
    pool.stores[0].back_up()
    names: list[str] = []
    with ExitStack() as undo:
        for host in hosts:
            time.sleep(draw.uniform(0, step_seconds * (0.7 if names else 2)))
            action = draw.choice(faults)
            names.append(f"{action.__name__} {host.name}")
            pool.record("fault", names[-1])
            action(pool, host, undo)
        seconds = saves(pool, 2)
    pool.start()
    assert pool.await_hosts(), "the hosts do not come back"
    return seconds < RECOVERY, f"{', '.join(names)}: {seconds:.1f} s without a save, by step {pool.step(JOB)}"


def objects(printed: str) -> list[Record]:
    return [json.loads(line) for line in printed.splitlines() if line.startswith("{")]


def results(record: Record) -> list[object]:
    of_step = [record[key] for key in RESULTS] + [record.get(key) for key in OPTIONAL_RESULTS]
    return of_step + [it[key] for it in record["layers"] for key in LAYER_RESULTS]


def busiest_host(records: list[Record]) -> float:
    """The most that a host processed, over the summed means of the steps that it took part in."""
    loads: dict[str, float] = defaultdict(float)
    means: dict[str, float] = defaultdict(float)
    for record in records:
        shares = [share for layer in record["layers"] for share in layer["host_load"].items()]
        for host, load in shares:
            loads[host] += load
        for host in (hosts := dict(shares)):
            means[host] += sum(load for _, load in shares) / len(hosts)
    return max(loads[host] / means[host] for host in means)


def last_checks(pool: SpotPool, order: str = "pause") -> Verdicts:
    pool.must(order, JOB)
    (pool.logs / "job.log").write_text(pool.must("logs", JOB))
    (pool.logs / "steps.jsonl").write_text(printed := pool.must("steps", JOB))
    records, clean = objects(printed), f"--dir={pool.root}/clean"
    recoveries = objects(pool.must("status", JOB))[0]["recoveries"]
    seconds = max((it["serving_seconds"] or 0 for it in recoveries), default=0)
    yield seconds < RECOVERY, f"by the pool's own account, lost experts were served within {seconds:.1f} s"
    yield pool.verifies(JOB, RECOVERY), "verify passes"
    argv = [pool.program, "run", str(pool.job_file), "--hosts=1", "--threads=4", "--json", clean]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        answers = objects("".join(itertools.islice(process.stdout or [], len(records))))
        process.terminate()
    wrong = [
        it["step"] for it, answer in zip(records, answers, strict=True) if results(it) != results(answer)
    ]
    yield not wrong, f"all {len(records)} records are a clean run's {wrong}"
    for flags in [], ["--rerouted"]:
        listed = objects(pool.must("drops", JOB, *flags))
        due = subprocess.check_output(
            [pool.program, "drops", JOB, clean, f"--to={len(records)}", "--json", *flags],
            stderr=subprocess.DEVNULL,
            text=True,
        )
        yield listed == objects(due), f"so are the {len(listed)} lines of {' '.join(['drops', *flags])}"
    wrong = [
        record["step"]
        for record in records
        for layer in record["layers"]
        if sum(layer["host_load"].values()) + layer["dropped"] != 2 * record["tokens"]
    ]
    yield not wrong, f"each assignment was processed or dropped once {wrong}"
    ratio = max(busiest_host(records[it : it + WINDOW]) for it in range(max(1, len(records) - WINDOW + 1)))
    print(f"The busiest host had {ratio:.3f}x the mean load.")
    if len(records) >= WINDOW:
        yield ratio <= BUSIEST_HOST, f"no host had over {BUSIEST_HOST}x the mean load in any {WINDOW} steps"
    print("Recomputed microbatches:", *filter(None, (it["recomputed_microbatches"] for it in records)))
    yield from pool.judge([None, *(it["digest"] for it in answers)])


def run(pool: SpotPool, faults: list[Fault], rounds: int, steps: int, upgrades: bool) -> Verdicts:
    pool.submit(JOB)
    if upgrades:
        rehearse_an_upgrade(pool)
    pool.await_first_step(JOB, 3 * PATIENCE)
    step, began = pool.step(JOB), now()
    saves(pool, 2)
    step_seconds = (now() - began) / (pool.step(JOB) - step)
    print(f"A step takes {step_seconds:.1f} s.")
    for host in pool.hosts:
        host.back_up()
    for _ in range(rounds):
        yield play(pool, faults, step_seconds)
    while pool.step(JOB) < steps:
        saves(pool, 1)
    yield from last_checks(pool)


if __name__ == "__main__":
    parser = pool_parser(__doc__)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--steps", type=int, default=0, help="the fewest; the load is judged from 100 on")
    parser.add_argument("--upgrade", action="store_true", help="each restart also upgrades that process")
    options = parser.parse_args()
    pool = SpotPool(options, 4, mixed=True)
    pool.narrow_links(pool.mbit)
    pool.write_job(draw_job(options.pytorch))
    faults = matching(options.only, FAULTS)
    sys.exit(pool.play(run(pool, faults, options.rounds, options.steps, options.upgrade)))
