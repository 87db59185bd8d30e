"""A sharded folder trains, forks and exports on hosts that have only some layers each."""

import sysconfig
from pathlib import Path

import pytest
import torch
import transformers

import trimtab


def test_a_pipeline_gives_the_weights_of_one_stage(tmp_path):
    torch.manual_seed(1)
    config = transformers.MixtralConfig(
        vocab_size=256,
        hidden_size=32,
        intermediate_size=64,
        num_hidden_layers=6,
        num_attention_heads=2,
        num_key_value_heads=1,
        num_local_experts=8,
    )
    transformers.MixtralForCausalLM(config).bfloat16().save_pretrained(
        tmp_path / "base", max_shard_size="200KB"
    )
    assert len(list((tmp_path / "base").glob("*.safetensors"))) > 2
    trimtab.prepare(tmp_path / "data", {"code": Path(sysconfig.get_path("stdlib")) / "email"})
    job = {
        "steps": 3,
        "tokens_per_step": 1024,
        "init": {"path": str(tmp_path / "base")},
        "model": {"seq_len": 32},
        "eval": {"tokens": 256},
        "data": {"path": str(tmp_path / "data")},
        "parallelism": {"microbatch_tokens": 128},
    }
    weights = []
    with trimtab.Cluster(tmp_path / "pool", hosts=3) as pool:
        for stages in (1, 3):
            keys = {"parallelism.pipeline_stages": stages}
            assert pool.estimate(job, hosts=3, set=keys)["plan"]["pipeline_stages"] == stages
            fork = pool.submit(job, hosts=3, set=keys).wait().fork(set={"steps": 5}).wait()
            assert fork.status().computing is None
            fork.export(tmp_path / f"out{stages}")
            weights.append((tmp_path / f"out{stages}" / "model.safetensors").read_bytes())
    assert weights[0] == weights[1]


@pytest.fixture(scope="module")
def pool_and_data(tmp_path_factory):
    root = tmp_path_factory.mktemp("families")
    trimtab.prepare(root / "data", {"code": Path(sysconfig.get_path("stdlib")) / "email"})
    with trimtab.Cluster(root / "pool", hosts=4) as pool:
        yield pool, root / "data"


@pytest.mark.parametrize("family", ["gpt_oss", "qwen3_next", "qwen3_5_moe", "gemma4"])
def test_layers_of_several_types_have_the_digests_of_one_host_in_either_pipeline(pool_and_data, family):
    pool, data = pool_and_data
    job = {"steps": 2, "tokens_per_step": 4096, "eval.tokens": 256, "data.path": data}
    job |= {"model": {"family": family, "layers": 2, "seq_len": 32, "experts": 4, "expert_width": 32}}
    job |= {"parallelism.microbatch_tokens": 64}
    alone = list(pool.submit(job, hosts=1).wait(timeout=600).steps().digest)
    for key, value in {"pipeline_stages": 2, "whole_layers": True}.items():
        keys = job | {f"parallelism.{key}": value}
        assert pool.estimate(keys, hosts=4)["plan"][key] == value
        assert list(pool.submit(keys, hosts=4).wait(timeout=600).steps().digest) == alone
