"""`trimtab.torch` in stock transformers models."""

import copy

import pytest
import torch
import torch.distributed as dist
import torch.multiprocessing
import transformers

import trimtab.torch

SIZES = {
    "vocab_size": 500,
    "hidden_size": 32,
    "intermediate_size": 32,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "moe_intermediate_size": 8,
    "n_routed_experts": 16,
    "num_experts_per_tok": 2,
    "first_k_dense_replace": 0,
    "use_cache": False,
}


def glm():
    torch.manual_seed(0)
    return transformers.Glm4MoeForCausalLM(transformers.Glm4MoeConfig(**SIZES))


def deepseek():
    torch.manual_seed(0)
    latent = {
        "kv_lora_rank": 8,
        "q_lora_rank": 8,
        "qk_rope_head_dim": 8,
        "qk_nope_head_dim": 8,
        "v_head_dim": 8,
    }
    config = transformers.DeepseekV3Config(**SIZES, **latent, n_group=4, topk_group=2)
    return transformers.DeepseekV3ForCausalLM(config)


def skewed(seed, sequences=32, positions=64):
    return (torch.rand(sequences, positions, generator=torch.Generator().manual_seed(seed)) ** 6 * 500).long()


def biases(model):
    return torch.stack([layer.mlp.gate.e_score_correction_bias for layer in model.model.layers])


def record_routes(model):
    routes = []
    model.model.layers[-1].mlp.gate.register_forward_hook(lambda _, __, output: routes.append(output[2]))
    return routes


@pytest.mark.parametrize("build", [glm, deepseek])
@pytest.mark.parametrize(("sequences", "micro_batches"), [(32, 1), (2, 1), (8, 4)])
def test_steering_evens_a_skewed_load(build, sequences, micro_batches):
    over = {}
    for controller in ("none", "steer"):
        model = build()
        steering = trimtab.torch.steer(
            model, micro_batches=micro_batches, balance={"controller": controller}
        )[-1]
        routes = record_routes(model)
        for batch in range(4 * micro_batches):
            model(skewed(batch, sequences, 2048 // sequences // micro_batches))
        last_step = torch.cat(routes[-micro_batches:])
        assert steering.steps == 4
        assert torch.equal(steering.demand, last_step.flatten().bincount(minlength=16))
        over[controller] = steering.over_capacity()
    assert over["steer"] < over["none"] / 10


def test_deepseek_tokens_keep_to_their_groups():
    model = deepseek()
    for layer in model.model.layers:
        layer.mlp.gate.top_k = 4
    trimtab.torch.steer(model)
    routes = record_routes(model)
    model(skewed(0))
    assert max(len(set(groups)) for groups in (routes[0] // 4).tolist()) == 2


@pytest.mark.parametrize("build", [glm, deepseek])
def test_with_a_frozen_bias_loss_and_gradients_are_the_stock_models(build):
    stock, steered, tokens = build(), build(), skewed(0)
    trimtab.torch.steer(steered, balance={"controller": "none"})
    for model in (stock, steered):
        model.model.layers[0].mlp.gate.e_score_correction_bias.copy_(torch.linspace(-0.02, 0.02, 16))
        model(tokens, labels=tokens).loss.backward()
    torch.testing.assert_close([p.grad for p in steered.parameters()], [p.grad for p in stock.parameters()])


@pytest.mark.parametrize("sequences", [2, 16])
def test_no_route_depends_on_later_tokens_of_its_sequence(sequences):
    routes = []
    for ending in (1, 2):
        model, tokens = glm(), skewed(0, sequences)
        trimtab.torch.steer(model)
        recorded = record_routes(model)
        tokens[1, 40:] = ending
        model(tokens)
        routes.append(recorded[0].view(sequences, 64, 2)[1])
    assert torch.equal(routes[0][:40], routes[1][:40]) and not torch.equal(*routes)


def test_eval_mode_leaves_the_bias_alone_and_a_saved_model_loads_as_stock(tmp_path):
    model = glm()
    steering = trimtab.torch.steer(model)[0]
    model(skewed(0))
    before = biases(model)
    logits = model.eval()(skewed(1)).logits
    assert before.abs().sum() > 0 and torch.equal(biases(model), before) and steering.steps == 1
    model.save_pretrained(tmp_path)
    assert torch.equal(transformers.AutoModelForCausalLM.from_pretrained(tmp_path)(skewed(1)).logits, logits)


@pytest.mark.parametrize("balance", [{}, {"controller": "pid", "count_lag": 2}])
def test_a_restored_or_copied_model_goes_on_identically(balance):
    original, restored = glm(), glm()
    for model in (original, restored):
        trimtab.torch.steer(model, balance=balance)
    restored.load_state_dict(glm().state_dict())
    for batch in range(3):
        original(skewed(batch))
    restored.load_state_dict(original.state_dict())
    models = [original, restored, copy.deepcopy(original)]
    for model in models:
        for batch in range(3, 6):
            model(skewed(batch))
    assert all(torch.equal(biases(model), biases(original)) for model in models)


@pytest.mark.parametrize("reentrant", [False, True])
def test_activation_checkpointing_counts_once_and_changes_no_gradient(reentrant):
    plain, checkpointed = glm(), glm()
    checkpointed.activation_checkpointing_enable({"use_reentrant": reentrant})
    for model in (plain, checkpointed):
        steering = trimtab.torch.steer(model)[0]
        # Both forward passes come before either backward pass, as in a pipeline.
        for loss in [model(skewed(batch), labels=skewed(batch)).loss for batch in range(2)]:
            loss.backward()
        assert steering.steps == 2
    assert torch.equal(biases(checkpointed), biases(plain))
    torch.testing.assert_close(
        [p.grad for p in checkpointed.parameters()], [p.grad for p in plain.parameters()]
    )


# The noise is keyed by a token's place on its rank, so it is off here.
NO_DITHER = {"steer": {"dither": 0}}


def steer_on_rank(rank, folder):
    dist.init_process_group("gloo", init_method=f"file://{folder}/rendezvous", rank=rank, world_size=2)
    model = glm()
    steering = trimtab.torch.steer(model, balance=NO_DITHER)[0]
    for batch in range(3):
        model(skewed(batch).split([13, 19])[rank])
    torch.save((biases(model), steering.demand), folder / f"{rank}.pt")
    dist.destroy_process_group()


def test_two_ranks_steer_as_one_does_on_the_whole_batch(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(steer_on_rank, args=(tmp_path,), nprocs=2)
    model = glm()
    steering = trimtab.torch.steer(model, balance=NO_DITHER)[0]
    for batch in range(3):
        model(skewed(batch))
    (first_bias, first_demand), (second_bias, _) = (torch.load(tmp_path / f"{rank}.pt") for rank in range(2))
    assert torch.equal(first_bias, second_bias)
    assert torch.equal(first_demand, steering.demand)
    torch.testing.assert_close(first_bias[0], biases(model)[0])


def test_mistakes_are_refused_at_once():
    with pytest.raises(ValueError, match="no Glm4Moe"):
        trimtab.torch.steer(torch.nn.Linear(1, 1))
    with pytest.raises(ValueError, match="unknown field"):
        trimtab.torch.steer(glm(), balance={"controler": "sign"})
