"""Forks jobs with ramps and mixtures again and again, and checks which batches each fork reads.

    python3 audit/fork_chains.py PROGRAM SEED FOLDER [--chains N]

The jobs learn nothing, so a step's loss identifies its batch. A fork must read its parent's batches,
less those that it is told to skip. It exits with 1 if one does not.
"""

import sys
from collections.abc import Callable
from typing import Any

from common import report
from pool import sh
from scenarios.cluster import Cluster
from spot_pool import Verdicts, draw, new_parser

STEPS, FORKS = 36, 5
JOB = f"""steps = {STEPS}
hosts = 2
model = {{ layers = 1, hidden = 16, heads = 1, seq_len = 16, experts = 4, expert_width = 16, init_std = 1 }}
optimizer.lr = 0
balance = {{ controller = "none", capacity_factor = inf }}
exchange.precision = "f32"
numerics.factors = "int16"
eval = {{ every = 0, tokens = 256 }}
save.keep_every = 1
"""


def phases(key: str, bodies: list[str]) -> str:
    starts = [1, *sorted(draw.sample(range(2, STEPS), draw.randint(0, 3)))]
    return f"--set={key}=[{','.join(f'{{from_step={it},{draw.choice(bodies)}}}' for it in starts)}]"


def ramp() -> str:
    return phases("tokens_per_step", [f"tokens={32 * it}" for it in (8, 11, 13, 17)])


def mixture() -> str:
    return phases("data.mixture", ["weights={a=1}", "weights={a=1,b=2}", "weights={a=7,b=3}"])


def chain(pool: Callable[..., list[Any]], file: str, job: str) -> Verdicts:
    def batches(job: str) -> list[object]:
        return [(it["tokens"], it["loss"]) for it in pool("steps", job)]

    keys = [ramp(), mixture(), f"--set=data.order={draw.choice(['shuffled', 'sequential'])}"]
    pool("submit", file, f"--id={job}", *keys, *draw.choice([[], ["--set=data.skip_steps=[3,[9,12]]"]]))
    step = 1
    for _ in range(FORKS):
        parent, job, step = job, f"{job}f", step + draw.choice([0, 1, 4])
        fork = ["fork", parent, f"--id={job}", f"--step={step}"]
        if draw.random() < 0.3:
            pool(*fork, draw.choice([ramp(), mixture(), "--set=model.seq_len=32"]))
            continue
        skipped = draw.sample(range(step + 1, step + 12), draw.randint(0, 3))
        pool(*fork, *([f"--set=data.skip_steps={skipped}"] if skipped else []))
        due = [it for number, it in enumerate(batches(parent), 1) if number not in skipped]
        yield batches(job)[: len(due)] == due, f"{job}, from step {step}, lacks only {sorted(skipped)}"
    pool("verify", job)


if __name__ == "__main__":
    parser = new_parser(__doc__)
    parser.add_argument("--chains", type=int, default=8)
    options = parser.parse_args()
    draw.seed(options.seed)
    (folder := options.folder.resolve()).mkdir()
    (folder / "trimtab").symlink_to(options.program.resolve())
    for name in "ab":
        (folder / f"{name}.txt").write_text("".join(draw.choices("etaoin shrdlu", k=9000)))
    (file := folder / "job.toml").write_text(f'{JOB}data.path = "{folder}/data"\n')
    sh(f"cd {folder}; ./trimtab data prepare data --source=a=a.txt --source=b=b.txt --vocab=256")
    cluster = Cluster(folder, folder, "embedded", 2)

    def must(*words: str) -> list[Any]:
        status, lines = cluster(*words, timeout=None)
        assert status == 0, f"{words} exited with {status}"
        return list(lines)

    try:
        sys.exit(report(it for n in range(options.chains) for it in chain(must, str(file), f"j{n}")))
    finally:
        cluster("cluster", "down")
