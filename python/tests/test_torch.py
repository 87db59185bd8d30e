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

DEEPSEEK_KEYS = {"n_routed_experts", "first_k_dense_replace", "moe_intermediate_size"}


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


def softmax_model(name, **keys):
    def build():
        torch.manual_seed(0)
        sizes = {key: value for key, value in SIZES.items() if key not in DEEPSEEK_KEYS} | keys
        config = getattr(transformers, f"{name}Config")(**sizes)
        model = getattr(transformers, f"{name}ForCausalLM")(config)
        for router in routers(model):
            # Some classes start their routers at zero, where every score ties.
            torch.nn.init.normal_(router.weight, std=0.1)
        return model

    build.__name__ = name
    return build


qwen = softmax_model("Qwen3Moe", num_experts=16, moe_intermediate_size=8, norm_topk_prob=True)
ernie = softmax_model("Ernie4_5_Moe", moe_num_experts=16, moe_intermediate_size=8, moe_layer_start_index=0)
MODELS = [
    glm,
    deepseek,
    qwen,
    ernie,
    softmax_model("Olmoe", num_experts=16, eos_token_id=None),
    softmax_model("Mixtral", num_local_experts=16),
    softmax_model("GraniteMoe", num_local_experts=16),
]


def skewed(seed, sequences=32, positions=64):
    return (torch.rand(sequences, positions, generator=torch.Generator().manual_seed(seed)) ** 6 * 500).long()


def routers(model):
    named = model.named_modules()
    return [
        it for name, it in named if type(it).__name__.endswith("Router") and not name.endswith("steering")
    ]


def biases(model):
    return torch.stack([value.flatten() for key, value in model.state_dict().items() if is_bias(key)])


def is_bias(key):
    return key.endswith(("e_score_correction_bias", "steering.bias"))


def record_routes(model):
    routes = []
    routers(model)[-1].register_forward_hook(lambda _, __, output: routes.append(output[2]))
    return routes


@pytest.mark.parametrize("build", MODELS)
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
        assert torch.equal(steering.load, last_step.flatten().bincount(minlength=16))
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


@pytest.mark.parametrize("build", MODELS)
def test_with_a_frozen_bias_loss_and_gradients_are_the_stock_models(build):
    stock, steered, tokens = build(), build(), skewed(0)
    trimtab.torch.steer(steered, balance={"controller": "none", "overflow": "drop"})
    for model in (stock, steered):
        for key in filter(is_bias, stock.state_dict()):
            model.state_dict()[key].copy_(torch.linspace(-0.02, 0.02, 16))
        model(tokens, labels=tokens).loss.backward()
    # By the names of `state_dict`, since a frozen bias has become a buffer.
    wanted = {name: it.grad for name, it in stock.state_dict(keep_vars=True).items()}
    found = steered.state_dict(keep_vars=True)
    torch.testing.assert_close({name: found[name].grad for name in wanted}, wanted)


@pytest.mark.parametrize("build", [glm, qwen])
@pytest.mark.parametrize("sequences", [2, 16])
def test_no_route_depends_on_later_tokens_of_its_sequence(build, sequences):
    routes = []
    for ending in (1, 2):
        model, tokens = build(), skewed(0, sequences)
        trimtab.torch.steer(model)
        recorded = record_routes(model)
        tokens[1, 40:] = ending
        model(tokens)
        routes.append(recorded[0].view(sequences, 64, 2)[1])
    assert torch.equal(routes[0][:40], routes[1][:40]) and not torch.equal(*routes)


@pytest.mark.parametrize("build", [glm, ernie])
def test_eval_mode_leaves_the_bias_alone_and_a_saved_model_loads_as_stock(build, tmp_path):
    model = build()
    steering = trimtab.torch.steer(model)[0]
    model(skewed(0))
    before = biases(model)
    logits = model.eval()(skewed(1)).logits
    assert before.abs().sum() > 0 and torch.equal(biases(model), before) and steering.steps == 1
    model.save_pretrained(tmp_path)
    assert torch.equal(transformers.AutoModelForCausalLM.from_pretrained(tmp_path)(skewed(1)).logits, logits)


def test_a_router_without_a_bias_of_its_own_is_evaluated_with_the_steered_one():
    model = qwen()
    steering = trimtab.torch.steer(model)[-1]
    model(skewed(0))
    outputs = []
    routers(model)[-1].register_forward_hook(lambda _, __, output: outputs.extend(output))
    model.eval()(skewed(1))
    logits, _, chosen = outputs
    assert torch.equal(chosen, (logits.softmax(-1) + steering.bias).topk(2).indices)
    assert not torch.equal(chosen, logits.topk(2).indices) and steering.steps == 1


@pytest.mark.parametrize(("batches_per_source", "warns"), [(0, False), (20, False), (1, True)])
def test_batches_of_one_source_each_get_a_warning(recwarn, batches_per_source, warns):
    """0 mixes the sources in every batch, and 20 is one change of mixture."""
    model = qwen()
    trimtab.torch.steer(model)
    for batch in range(32):
        source = batch // batches_per_source % 3 if batches_per_source else torch.randint(3, (16, 1))
        model((skewed(batch, 16, 32) + 100 * source) % 500)
    assert sum(found.category is trimtab.torch.UnmixedBatchesWarning for found in recwarn) == warns


@pytest.mark.parametrize("build", [glm, qwen, ernie])
@pytest.mark.parametrize("balance", [{}, {"controller": "pid", "count_lag": 2}])
def test_a_restored_or_copied_model_goes_on_identically(build, balance):
    original, restored = build(), build()
    for model in (original, restored):
        trimtab.torch.steer(model, balance=balance)
    restored.load_state_dict(build().state_dict())
    for batch in range(3):
        original(skewed(batch))
    restored.load_state_dict(original.state_dict())
    models = [original, restored, copy.deepcopy(original)]
    for model in models:
        for batch in range(3, 6):
            model(skewed(batch))
    assert all(torch.equal(biases(model), biases(original)) for model in models)


@pytest.mark.parametrize("build", [glm, qwen])
@pytest.mark.parametrize("reentrant", [False, True])
def test_activation_checkpointing_counts_once_and_changes_no_gradient(build, reentrant):
    plain, checkpointed = build(), build()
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
    with pytest.raises(ValueError, match="no router to steer"):
        trimtab.torch.steer(torch.nn.Linear(1, 1))
    with pytest.raises(ValueError, match="unknown field"):
        trimtab.torch.steer(glm(), balance={"controler": "sign"})
