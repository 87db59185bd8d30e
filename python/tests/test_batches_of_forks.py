"""`Batches` gives a fork's tokens from the job file that its status shows."""

import tomllib

import numpy as np
import pytest
import torch
from fixed_text import fixed_text

import trimtab
from trimtab._program import run

MODEL = {"layers": 1, "hidden": 16, "heads": 2, "seq_len": 32, "experts": 4, "expert_width": 8}
BALANCE = {"controller": "none", "capacity_factor": float("inf")}


def test_a_forks_job_file_gives_its_parents_batches_and_then_its_own(tmp_path):
    sources = {"prose": fixed_text("CONTRIBUTING.md"), "more": fixed_text("CONTRIBUTING.md")}
    data = {"path": trimtab.prepare(tmp_path / "data", sources)["path"]}
    keys = {"steps": 2, "tokens_per_step": 256, "data": data, "model": MODEL, "balance": BALANCE}
    keys |= {"eval.tokens": 256, "exchange.precision": "f32", "optimizer.lr": 0.03}
    mixture = [{"from_step": 1, "weights": {"prose": 3, "more": 1}}]
    changes = [{"tokens_per_step": 128, "data.mixture": mixture}, {"tokens_per_step": 512}]
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as pool:
        parent, earlier = pool.submit(keys).wait(timeout=300), trimtab.Batches(keys)
        for last, change in zip((2, 4), changes, strict=True):
            fork = parent.fork(set=change | {"steps": last + 2}).wait(timeout=300)
            job_file = run("status", fork.id, f"--dir={tmp_path}/pool")[0]["job_file"]
            (path := tmp_path / "fork.toml").write_text(job_file)
            for batches in trimtab.Batches(path), trimtab.Batches(tomllib.loads(path.read_text())):
                for step in range(1, last + 1):
                    assert np.array_equal(batches.train(step).tokens, earlier.train(step).tokens)
                    assert np.array_equal(batches.targets(step), earlier.targets(step))
                    assert batches.mixture(step) == earlier.mixture(step)
                tokens = torch.from_numpy(batches.train(last + 1).tokens)
                assert tokens[:, 1:].numel() == change["tokens_per_step"]
                logits = parent.load()[0](tokens[:, :-1]).logits
                loss = torch.nn.functional.cross_entropy(logits.transpose(1, 2), tokens[:, 1:])
                assert loss.item() == pytest.approx(fork.steps().loss[last + 1], rel=1e-4)
            parent, earlier = fork, batches
