"""The promise that late counts do not make an expert swing between 3 and 0.2 times its share."""

from pathlib import Path

import trimtab
from trimtab._program import run

JOB = """
name = "job"
seed = 191
steps = 27
tokens_per_step = 16384
model = { seq_len = 2048, experts = 1024, top_k = 1, gate = "sigmoid", expert_width = 8 }
optimizer.lr = 0.00173
balance.count_lag = 2
eval.tokens = 256
save.every = 27

[data]
order = "sequential"
mixture = [
  { from_step = 1, weights = { lines = 1, numbers = 9, letters = 9 } },
  { from_step = 6, weights = { lines = 5, letters = 6 } },
]
"""


def test_no_expert_swings_on_repetitive_text_with_late_counts(tmp_path, monkeypatch):
    """Job 191 of the routing sweep, made smaller."""
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "bench")
    from balance.shapes import write_repetitive_text

    data = trimtab.prepare(tmp_path / "data", {it: tmp_path / it for it in write_repetitive_text(tmp_path)})
    (tmp_path / "job.toml").write_text(f"{JOB}path = '{data['path']}'")
    steps = run("run", tmp_path / "job.toml", f"--dir={tmp_path}/run", "--hosts=1", "--threads=1")
    by_expert = zip(*([it / 16 for layer in step["layers"] for it in layer["demand"]] for step in steps))
    assert len(steps) == 27
    assert sum(max(shares) >= 3 and min(shares) <= 0.2 for shares in by_expert) == 0
