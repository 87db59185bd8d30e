"""What a fork and a ramp may change, in both engines and from a published model."""

import json

import pytest
import transformers
from fixed_text import fixed_text
from test_base_models import save_base

import trimtab


@pytest.mark.parametrize("engine", ["built-in", "pytorch"])
def test_a_job_is_steered_alike_on_any_hosts(tmp_path, engine):
    base, data, more, out = (tmp_path / name for name in ("base", "data", "more", "out"))
    trimtab.prepare(data, {"text": fixed_text()}, vocab=300)
    trimtab.prepare(more, {"code": json.decoder.__file__}, from_=data)
    keys = save_base(engine, base) | {"init.path": base, "data.path": data, "model.seq_len": 16, "steps": 30}
    keys |= {
        "tokens_per_step": [{"from_step": 1, "tokens": 32}, {"from_step": 3, "tokens": 128}],
        "data.skip_steps": [5],
        "spikes.skip_above": 1,
        "eval.tokens": 64,
        # At so high a rate the loss jumps about, so some steps are outliers.
        "optimizer": {"lr": 0.5, "warmup_steps": 30, "decay_share": 0},
    }
    changes = {"steps": 33, "data.path": more, "model.seq_len": 32, "eval.sets": {"old": data}}
    built_in = {"model.rope_theta": 77777, "model.document_mask": True}
    with trimtab.Cluster(tmp_path / "pool", hosts=3) as pool:
        histories = []
        for hosts in (2, 3):
            parent = pool.submit(keys, hosts=hosts).wait(timeout=600)
            fork = parent.fork(set=changes | (built_in if engine == "built-in" else {})).wait(timeout=600)
            histories.append(list(fork.iter_steps(fields=["digest", "update_skipped", "heldout_by_set"])))
        assert histories[0] == histories[1] and histories[0][-1]["heldout_by_set"]["old"] > 0
        assert any(step["update_skipped"] for step in histories[0])
        assert set(fork.steps(33).layers[33][0]["demand_by_source"]) == {"code", "text"}
        assert fork._run("verify")[0]["recomputed"]
        if engine == "built-in":
            fork.export(out)
            assert transformers.AutoConfig.from_pretrained(out).rope_parameters["rope_theta"] == 77777
            return
        for key, value in built_in.items():
            with pytest.raises(trimtab.BadInput, match=f"`{key}` is for the built-in model"):
                parent.fork(set={key: value})
