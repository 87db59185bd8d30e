"""The adapters for torchtitan and Megatron-Core, in those packages' own models on two expert-parallel CPU ranks.

Making them run on CPUs patches torch, so each trainer's checks run in processes of their own: this file as a script.
"""

import argparse
import copy
import dataclasses
import importlib
import os
import subprocess
import sys
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

import trimtab

ROOT = Path(__file__).parents[2]
sys.path.append(str(ROOT / "bench" / "other_trainers"))
SIZES = dict(hidden=64, layers=2, experts=16, top_k=2, width=32, seq_len=64, sequences=8, steps=4, lr=3e-3)
DEFAULTS = dict(
    eval_steps=1, resume_at=0, tensor_parallel=1, score="sigmoid", own_bias=False, recompute=False
)


def on_two_ranks(trainer, folder, check):
    launcher = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]
    env = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "TORCHDYNAMO_DISABLE": "1", "PYTHONWARNINGS": "ignore"}
    command = [*launcher, __file__, check, trainer, folder]
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=900, check=False)
    return done.returncode == 0 and "all checks passed" in done.stdout, done.stdout + done.stderr


@pytest.mark.parametrize("trainer", ["torchtitan", "megatron"])
def test_an_adapter_on_two_ranks(trainer, tmp_path):
    # The script trains on the reference corpus's sources. Whether an expert fills depends on the text, so it is one that never changes.
    names = ("code", "docs", "dictionary", "german", "japanese", "russian")
    trimtab.prepare(tmp_path / "data", dict.fromkeys(names, ROOT / "LICENSE"), vocab=256)
    has_passed, output = on_two_ranks(trainer, tmp_path / "data", "check_all")
    assert has_passed, output


@pytest.mark.xfail(strict=True, raises=KeyError, reason="see docs/known-issues.md")
@pytest.mark.parametrize("trainer", ["torchtitan", "megatron"])
def test_a_steered_model_loads_a_stock_checkpoint(trainer, tmp_path):
    has_passed, output = on_two_ranks(trainer, tmp_path, "a_stock_checkpoint_is_loaded")
    if not has_passed and "router.steering." in output:
        raise KeyError("the loader asks for the router's state")
    assert has_passed, output


class Checks:
    def __init__(self, trainer, data):
        self.train, self.on_cpu = map(importlib.import_module, ("train", f"{trainer}_on_cpu"))
        self.steer = importlib.import_module(f"trimtab.torch.{trainer}").steer
        self.keys = SIZES | DEFAULTS | {"trainer": trainer, "data": data}
        self.tokens = torch.randint(256, (4, 64), generator=torch.Generator().manual_seed(dist.get_rank()))

    def run(self, rule, **changes):
        return self.train.run(self.on_cpu.Trainer, argparse.Namespace(**self.keys | changes), rule, 1)

    def build(self, rule="none", **changes):
        return self.on_cpu.Trainer(
            argparse.Namespace(**self.keys | changes), 256, self.train.Rule.parse(rule), 1
        )

    def gradients(self, trainer):
        with trainer.context():
            trainer.logits(self.tokens).square().mean().backward()
        return [it.grad for it in trainer.model.parameters()]

    def with_a_frozen_bias_gradients_are_the_stock_ones(self):
        for changes in ({"score": "softmax"}, {"own_bias": True}):
            stock, steered = self.build(**changes), self.build(**changes)
            self.steer(steered.model, balance={"controller": "none", "overflow": "drop"})
            for trainer in (stock, steered):
                for name, bias in trainer.model.named_buffers():
                    if "expert_bias" in name:
                        bias.copy_(torch.linspace(-0.02, 0.02, 16))
            torch.testing.assert_close(self.gradients(steered), self.gradients(stock), atol=1e-5, rtol=1e-2)

    def load_is_evened_and_a_run_resumes_to_the_same_bits(self):
        unsteered, steered = self.run("none"), self.run("steer", resume_at=2)
        assert steered["over_1.25_in_batch"] < unsteered["over_1.25_in_batch"] / 10
        assert steered["resumed_digests"] == steered["digests"] and len(set(steered["bias_digests"])) == 1

    def recomputing_and_the_trainers_own_bias_change_nothing(self):
        plain, other = self.run("steer"), self.run("steer", recompute=True, own_bias=True, resume_at=2)
        assert abs(other["heldout_loss"] - plain["heldout_loss"]) < 1e-3
        assert other["resumed_digests"] == other["digests"]
        trainer = self.build("steer", recompute=True, own_bias=True)
        self.gradients(trainer)
        before = {name: it.clone() for name, it in trainer.model.named_buffers() if "expert_bias" in name}
        trainer.update()
        state = trainer.model.state_dict()
        assert before and all(it.any() and torch.equal(it, state[name]) for name, it in before.items())
        assert [int(it) for name, it in state.items() if name.endswith("step_count")] == [1, 1]

    def each_rank_keeps_to_a_tight_capacity(self):
        found = self.run("steer=rank@1.05")
        assert found["over_1.05_in_rank"] == 0 and found["dropped"] < 1e-3 and found["rerouted"] > 0
        assert len(set(found["bias_digests"])) == 1

    def a_stock_checkpoint_is_loaded(self):
        self.build().save(self.keys["data"])
        self.build("steer").load(self.keys["data"])

    def check_all(self):
        self.with_a_frozen_bias_gradients_are_the_stock_ones()
        self.load_is_evened_and_a_run_resumes_to_the_same_bits()
        self.recomputing_and_the_trainers_own_bias_change_nothing()
        self.each_rank_keeps_to_a_tight_capacity()
        getattr(self, f"only_in_{self.keys['trainer']}")()

    def only_in_torchtitan(self):
        found = self.run("steer", tensor_parallel=2, resume_at=2)
        assert found["over_1.25_in_rank"] < 0.01 and len(set(found["bias_digests"])) == 1
        assert found["resumed_digests"] == found["digests"]

        trainer, positions_T, seen = self.build("steer"), torch.arange(64).repeat(4), []
        router = trainer.model.layers["0"].feed_forward.router.steering
        router.register_forward_pre_hook(lambda *call: seen.append(call[2]["positions"]), with_kwargs=True)
        with trainer.context():
            trainer.model(self.tokens.flatten(), positions_T, padding_mask=positions_T >= 40)
        assert router.demand.sum() == 2 * 2 * 4 * 40 and seen[0] is positions_T
        with pytest.raises(ValueError, match="steered already"):
            self.steer(trainer.model)
        self.a_steered_deepseek_is_converted_to_transformers()

    def a_steered_deepseek_is_converted_to_transformers(self):
        from torch.distributed import pipelining

        # The model's package imports these of a newer torch, and the conversion does not use them.
        for name in "PipelineStageInfo", "analyze_pipeline_activation_liveness":
            vars(pipelining).setdefault(name, None)
        from torchtitan.config.parallelism import ParallelismConfig
        from torchtitan.models.deepseek_v3 import build_model_config

        from trimtab.torch.torchtitan import steered

        def converted_names(config):
            with torch.device("meta"):
                model = config.build()
            return set(type(model).state_dict_adapter_cls(config, None).to_hf(model.state_dict()))

        config = build_model_config("debugmodel", parallelism=ParallelismConfig(), seq_len=64)
        assert converted_names(steered(config)) == converted_names(config)

    def only_in_megatron(self):
        """With a capacity factor each rank is evened by itself unasked, and padding pushes out no real token."""
        stock = self.build("steer@1.1").model.decoder.layers[0].mlp.router
        hidden_SBH, padding_SB = torch.randn(64, 4, 64), (torch.arange(64) >= 40)[:, None].expand(-1, 4)
        _, kept_TE = stock(hidden_SBH.masked_fill(padding_SB[..., None], 1.0), padding_SB)
        assert stock.steering.demand.sum() == 2 * 4 * 40 == kept_TE[~padding_SB.flatten()].sum()

        tight = self.build("steer@1.0").model.decoder.layers[0].mlp.router
        for lengths in [(17, 33, 50, 61), (5, 9, 3, 20), (63, 64, 64, 64)]:
            padding_SB = torch.arange(64)[:, None] >= torch.tensor(lengths)
            _, kept_TE = tight(hidden_SBH.masked_fill(padding_SB[..., None], 1.0), padding_SB)
            assert kept_TE[~padding_SB.flatten()].sum() == tight.steering.load.clamp(max=32).sum()

        # A token's route must not depend on later positions, which Megatron keeps in the first dimension.
        changed_SBH = torch.cat([hidden_SBH[:30], torch.randn(34, 4, 64)])
        before = copy.deepcopy(stock.steering.state_dict())
        first = stock(hidden_SBH)[1].view(64, 4, -1)
        stock.steering.load_state_dict(before)
        assert torch.equal(stock(changed_SBH)[1].view(64, 4, -1)[:30], first[:30])

        model = self.build().model
        model.decoder.layers[0].mlp.router.config = dataclasses.replace(
            model.config, moe_enable_routing_replay=True
        )
        with pytest.raises(ValueError, match="moe_enable_routing_replay"):
            self.steer(model)
        model.decoder.layers[0].mlp.router.score_function = "softmax"
        model.decoder.layers[0].mlp.router.config = dataclasses.replace(
            model.config, moe_router_num_groups=4, moe_router_group_topk=1, moe_router_pre_softmax=False
        )
        with pytest.raises(ValueError, match="by their logits"):
            self.steer(model)


if __name__ == "__main__":
    dist.init_process_group("gloo")
    getattr(Checks(*sys.argv[2:]), sys.argv[1])()
    print("all checks passed")
    dist.destroy_process_group()
