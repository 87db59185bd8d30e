"""`trimtab.torch.project_routers` in stock transformers models."""

import pytest
import torch
import torch.distributed as dist
import torch.multiprocessing
import transformers
from tiny_classes import tiny
from torch.distributed.fsdp import fully_shard

import trimtab.torch

SIZES = dict(vocab_size=99, hidden_size=32, intermediate_size=32, num_hidden_layers=2, use_cache=False)
SIZES |= dict(num_attention_heads=2, num_key_value_heads=2, num_experts=6, num_experts_per_tok=2)
TOKENS = torch.randint(2, 99, (4, 16), generator=torch.Generator().manual_seed(0))


def olmoe():
    torch.manual_seed(0)
    model = transformers.OlmoeForCausalLM(transformers.OlmoeConfig(**SIZES, eos_token_id=0))
    for layer in model.model.layers:
        torch.nn.init.normal_(layer.mlp.gate.weight, std=0.1)
    return model


def routers_after_a_step(model, batches, project=True):
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    if project:
        trimtab.torch.project_routers(model, optimizer)
    for tokens in batches:
        (model(tokens, labels=tokens).loss / len(batches)).backward()
    optimizer.step()
    return [layer.mlp.gate.weight.detach() for layer in model.model.layers]


def test_a_step_is_the_plain_one_without_the_mean_of_all_its_passes():
    model, means = olmoe(), []
    for layer in model.model.layers:
        layer.mlp.register_forward_pre_hook(lambda _, inputs: means.append(inputs[0].detach().mean((0, 1))))
    plain = routers_after_a_step(model, [TOKENS], project=False)
    for ours, weight, mean in zip(routers_after_a_step(olmoe(), TOKENS.split(1)), plain, means, strict=True):
        assert (weight @ mean).norm() > 0.01
        torch.testing.assert_close(ours, weight - torch.outer(weight @ mean, mean) / (mean @ mean))


def on_rank(rank, store, expected):
    dist.init_process_group("gloo", init_method=f"file://{store}", rank=rank, world_size=2)
    sharded = routers_after_a_step(fully_shard(olmoe()), [TOKENS.chunk(2)[rank]])
    torch.testing.assert_close([weight.full_tensor() for weight in sharded], expected)
    dist.destroy_process_group()


def test_ranks_that_shard_the_routers_take_the_step_of_one(tmp_path):
    torch.multiprocessing.spawn(on_rank, (tmp_path / "store", routers_after_a_step(olmoe(), [TOKENS])), 2)


def test_a_router_that_the_optimizer_does_not_train_is_refused():
    model = olmoe()
    with pytest.raises(ValueError, match="layers.0.mlp.gate"):
        trimtab.torch.project_routers(model, torch.optim.SGD(model.lm_head.parameters()))


def test_padding_is_no_part_of_the_mean():
    model, real, inputs = olmoe(), (torch.arange(16) < 9).expand(4, 16), []
    optimizer, block = torch.optim.SGD(model.parameters(), lr=1.0), model.model.layers[1].mlp
    trimtab.torch.project_routers(model, optimizer)
    block.register_forward_pre_hook(lambda _, args: inputs.append(args[0].detach()))
    model(TOKENS, attention_mask=real.long(), labels=TOKENS).loss.backward()
    optimizer.step()
    assert (block.gate.weight @ inputs[0][real].mean(0)).abs().max() < 1e-6


def test_a_step_with_a_closure_is_the_one_without():
    model = olmoe()
    trimtab.torch.project_routers(model, optimizer := torch.optim.SGD(model.parameters(), lr=1.0))
    optimizer.step(lambda: model(TOKENS, labels=TOKENS).loss.backward())
    found = [layer.mlp.gate.weight.detach() for layer in model.model.layers]
    torch.testing.assert_close(found, routers_after_a_step(olmoe(), [TOKENS]))


def test_the_mean_is_that_of_what_meets_the_routers_matrix():
    args = {key: it for key, it in tiny("Gemma4").items() if key != "family"}
    model, inputs = transformers.Gemma4ForCausalLM(transformers.Gemma4TextConfig(vocab_size=99, **args)), []
    trimtab.torch.project_routers(model, optimizer := torch.optim.SGD(model.parameters(), lr=0.01))
    matrix = model.model.layers[0].router.proj
    matrix.register_forward_pre_hook(lambda _, args: inputs.append(args[0].detach().flatten(0, -2).mean(0)))
    before = matrix.weight.detach().clone()
    model(TOKENS, labels=TOKENS).loss.backward()
    optimizer.step()
    assert (matrix.weight @ inputs[0]).norm() < 1e-3 * (before @ inputs[0]).norm()
