"""Harms a job whose hosts hold whole layers, while its owner gives ordinary orders, and checks every saved step.

    python3 audit/whole_layers.py PROGRAM SEED FOLDER [--kind KIND] [--seconds N] [--steps N] [--earlier PROGRAM]

It has the rounds and the checks of midstep.py, and adds slow hosts, long pauses, forks and changes of layout.
With `--earlier`, that build begins the job and gives the answers, and the job gets whole layers after a rolling upgrade.
It exits with 1 if a promise was broken, or if the job never had whole layers.
"""

import re
import signal
import sys
import threading
import time
from contextlib import ExitStack

from midstep import FAULTS, JOB, Fault, fault, last_checks, objects, play, saves
from pool import Node, now
from rolling_upgrade import upgrade
from spot import RECOVERY
from spot_pool import PATIENCE, SpotPool, Verdicts, draw, matching, pool_parser, within

WHOLE = "parallelism.whole_layers=true"
COMMON: dict[str, list[object]] = {
    "name": [JOB],
    "steps": [30_000],
    "hosts": [6, 8, 9],
    "tokens_per_step": [6144],
    "data.path": ["/run/pool/data"],
    "model.seq_len": [32],
    "model.hidden": [16],
    "model.layers": [2, 3, 4],
    "model.dense_layers": [0, 0, 1],
    "model.experts": [6, 8, 12],
    "model.expert_width": [16],
    "model.shared_experts": [0, 1],
    "model.tie_embeddings": [False, True],
    "optimizer.schedule": ["constant"],
    "eval.every": [2, 5],
    "eval.tokens": [256],
    "save.every": [1, 1, 2],
    "save.snapshot_every": [1, 4],
    "balance.capacity_factor": [0.95, 1.0, 1.01, 1.02],
    "balance.overflow": ["drop", "drop", "reroute"],
    "balance.count_lag": [0, 0, 2],
    "parallelism.microbatch_tokens": [128, 256],
    "parallelism.partition_tokens": [1024, 2048, 6144],
    "parallelism.recompute": [False, False, True],
}
KINDS: dict[str, dict[str, list[object]]] = {
    "tiny": {"optimizer.kind": ["adamw", "muon"], "numerics.head_samples": [0, 16]},
    "adapters": {"lora.rank": [2, 4], "model.tie_embeddings": [False]},
    "rare": {
        "model.family": ["deepseek_v3", "glm4_moe"],
        "model.experts": [8, 12],
        "model.expert_groups": [2, 4],
        "model.document_mask": [False, True],
        "model.end_of_text": [32],
        "model.freeze": [[], ["*.self_attn.*"], ["model.embed_tokens.*", "model.layers.1.*"]],
        "spikes.skip_above": [1.2, 3.0],
        "exchange.precision": ["int8", "bf16", "f32"],
    },
    "wide": {
        "model.hidden": [512],
        "numerics.backward_factors": ["int7"],
        "model.heads": [4],
        "model.kv_heads": [1],
        "model.head_dim": [32],
        "model.layers": [2],
        "model.dense_layers": [0],
        "model.experts": [6],
        "model.expert_width": [32],
        "model.seq_len": [160],
        "tokens_per_step": [5120],
        "eval.tokens": [320],
        "parallelism.microbatch_tokens": [160],
        "parallelism.partition_tokens": [1280, 5120],
    },
}


@fault
def host_crawls(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    def stutter() -> None:
        while not is_over.wait(0.04):
            host.signal(signal.SIGSTOP)
            time.sleep(0.16)
            host.signal(signal.SIGCONT)

    is_over = threading.Event()
    (thread := threading.Thread(target=stutter)).start()
    undo.callback(thread.join)
    undo.callback(is_over.set)


@fault
def host_pauses_past_its_heartbeats(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    host.signal(signal.SIGSTOP)
    threading.Timer(draw.uniform(4.2, 8), host.signal, [signal.SIGCONT]).start()


@fault
def owner_pauses_and_resumes(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    pool.must("pause", JOB)
    pool.must("resume", JOB)


@fault
def owner_changes_the_layout(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    in_flight = draw.choice([1, 3, 8, 24])
    pool.submit(JOB, WHOLE, f"hosts={draw.randint(4, 9)}", f"parallelism.microbatches_in_flight={in_flight}")


@fault
def owner_forks(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    """The fork changes no result, so the judge holds it against the same clean run."""
    job = f"fork{len(pool.lines)}"
    pool.must("fork", JOB, f"--id={job}", f"--set=name='{job}'", "--set=hosts=3", "--no-wait")
    pool.jobs.add(job)
    undo.callback(pool.must, "pause", job)


def check_other_jobs(pool: SpotPool) -> Verdicts:
    for job in pool.jobs - {JOB}:
        assert within(PATIENCE, lambda: pool.step(JOB) >= max(map(pool.step, pool.jobs))), "it hangs"
        yield pool.verifies(job, RECOVERY), f"{job} is whole"


def save_lag(pool: SpotPool, steps: int) -> float:
    """The longest that a step stayed unsaved once a later one was being computed."""
    finished: dict[int, float] = {}
    longest, last, end = 0.0, pool.step(JOB) + steps, now() + 3 * PATIENCE
    while pool.step(JOB) < last:
        assert now() < end, f"the job hangs: {pool.command('status', JOB)}"
        if computing := (shown := pool.status(JOB)).get("computing"):
            finished.setdefault(computing["step"] - 1, now())
            longest = max([longest] + [now() - at for it, at in finished.items() if it > shown["saved_step"]])
        time.sleep(0.05)
    return longest


def run(pool: SpotPool, faults: list[Fault], seconds: float, steps: int) -> Verdicts:
    pool.submit(JOB, *[WHOLE] * (pool.earlier == pool.later))
    pool.await_first_step(JOB)
    end = now() + seconds
    if pool.earlier != pool.later:
        for node in pool.servers + draw.sample(pool.hosts, len(pool.hosts)):
            yield upgrade(pool, node)
        pool.program = pool.later
        pool.submit(JOB, WHOLE)
    plan = pool.must("submit", pool.job_file, "--dry-run", f"--set={WHOLE}")
    (pool.logs / "plan.json").write_text(plan)
    yield objects(plan)[0]["plan"]["whole_layers"], "the job's plan has whole layers"
    job_file = pool.ask("GET", f"jobs/{JOB}/report")[1]["job_file"]
    print("The job has", *re.findall(r"^rules = \d+", job_file, re.MULTILINE) or ["no rules"])
    step_seconds = saves(pool, 2)
    print(f"A save takes {step_seconds:.1f} s.")
    lag = save_lag(pool, 4)
    yield lag < RECOVERY, f"without faults, finished steps were saved within {lag:.1f} s"
    for host in pool.hosts:
        host.back_up()
    yield play(pool, faults, step_seconds)
    while now() < end:
        yield play(pool, faults, step_seconds)
    while pool.step(JOB) < steps:
        saves(pool, 1)
    yield from check_other_jobs(pool)
    pool.program = pool.earlier
    yield from last_checks(pool)


if __name__ == "__main__":
    parser = pool_parser(__doc__)
    parser.add_argument("--kind", choices=KINDS, default="tiny", help="wide has the cheaper arithmetic")
    parser.add_argument("--seconds", type=int, default=120, help="after which no round begins")
    parser.add_argument("--steps", type=int, default=0, help="the fewest; the load is judged from 100 on")
    parser.add_argument("--slow", type=int, default=0, help="so many hosts get a third of a crowded core")
    options = parser.parse_args()
    pool = SpotPool(options, 4, mixed=True)
    keys = {key: draw.choice(values) for key, values in (COMMON | KINDS[options.kind]).items()}
    pool.write_job(keys | {"seed": options.seed})
    for host in draw.sample(pool.hosts, options.slow):
        pool.wrappers[host] = ["nice", "-n", "5"]
    sys.exit(pool.play(run(pool, matching(options.only, FAULTS), options.seconds, options.steps)))
