"""`steer` changes which experts a model chooses and nothing else: not its checkpoints, its padding or its gates."""

import copy
import functools
import io

import pytest
import torch
import torch.distributed.checkpoint as dcp
import transformers
from test_torch import MODELS, biases, deepseek, glm, qwen, record_routes, routers, skewed, softmax_model
from torch.distributed.checkpoint.state_dict import get_model_state_dict, set_model_state_dict
from torch.utils.checkpoint import CheckpointPolicy, create_selective_checkpoint_contexts

import trimtab.torch

LATE_PID = {"controller": "pid", "count_lag": [2, 0, 3]}


def train(model, batches):
    """SGD has no state, so the model is all that a checkpoint needs."""
    optimizer = torch.optim.SGD(model.train().parameters(), lr=0.1)
    for tokens in (skewed(batch, 8, 32) for batch in batches):
        model(tokens, labels=tokens).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    return model


def steered(model, **arguments):
    trimtab.torch.steer(model, **arguments)
    return model


def logits(model):
    return model.eval()(skewed(99, 8, 32)).logits


def assert_go_on_identically(model, other):
    assert torch.equal(logits(model), logits(other))
    torch.testing.assert_close(
        train(model, [4, 5]).state_dict(), train(other, [4, 5]).state_dict(), rtol=0, atol=0
    )


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
@pytest.mark.parametrize("build", [qwen, glm])
@pytest.mark.parametrize("balance", [{}, LATE_PID])
@pytest.mark.parametrize("in_place_only", [False, True])
def test_a_run_resumes_through_a_distributed_checkpoint(build, balance, in_place_only, tmp_path):
    model, resumed = train(steered(build(), balance=balance), range(4)), steered(build(), balance=balance)
    dcp.save(get_model_state_dict(model), checkpoint_id=tmp_path)
    dcp.load(state := get_model_state_dict(resumed), checkpoint_id=tmp_path)
    if not in_place_only:
        set_model_state_dict(resumed, state)
    assert_go_on_identically(model, resumed)


@pytest.mark.parametrize("build", MODELS)
def test_the_bias_survives_save_pretrained_and_from_pretrained(build, tmp_path):
    model = train(steered(build()), range(3))
    model.save_pretrained(tmp_path, max_shard_size="100KB" if build is qwen else "1GB")
    assert_go_on_identically(model, steered(transformers.AutoModelForCausalLM.from_pretrained(tmp_path)))


def test_a_model_with_other_weights_gets_a_folders_bias_only_on_request(tmp_path):
    model = train(steered(qwen()), range(3))
    model.save_pretrained(tmp_path)
    config = transformers.AutoConfig.from_pretrained(tmp_path)
    with pytest.warns(match="no bias was loaded"):
        assert not biases(steered(transformers.AutoModelForCausalLM.from_config(config))).any()
    assert torch.equal(biases(steered(qwen(), checkpoint=tmp_path)), biases(model))
    with pytest.raises(ValueError, match="no safetensors file"):
        steered(qwen(), checkpoint=tmp_path.parent)


def test_an_added_bias_in_the_folder_is_used_beside_the_models_own(tmp_path):
    """A job exports one for a class whose own bias is added to logits."""
    model, added = glm(), torch.eye(16)[5]
    extra = {f"model.layers.{layer}.mlp.gate.steering.bias": added.clone() for layer in range(2)}
    model.save_pretrained(tmp_path, state_dict=model.state_dict() | extra)
    loaded = steered(transformers.AutoModelForCausalLM.from_pretrained(tmp_path))
    routes = record_routes(loaded)
    logits(loaded)
    assert (routes[0] == 5).any(1).all()
    assert not routers(train(loaded, [0]))[0].e_score_correction_bias.any()


def test_a_models_own_bias_outlasts_bfloat16_also_in_a_copy():
    model, exact = steered(glm()), 7 + torch.arange(16) / 64
    routers(model)[0].e_score_correction_bias.copy_(exact)
    for it in (copy.deepcopy(model), model):
        assert routers(it)[0].weight.dtype == torch.float32
        router = routers(it.bfloat16())[0]
        assert router.weight.dtype == torch.bfloat16 and torch.equal(router.e_score_correction_bias, exact)
    assert not torch.equal(routers(train(model, range(2)))[0].e_score_correction_bias, exact)


def test_only_a_checkpoint_with_the_routers_weights_replaces_the_bias():
    model = train(steered(qwen()), range(2))
    before = biases(model)
    model.load_state_dict({"lm_head.weight": model.lm_head.weight}, strict=False)
    assert torch.equal(biases(model.bfloat16().float()), before)
    model.load_state_dict(qwen().state_dict())
    assert not biases(model).any()


def test_a_pickled_model_goes_on_identically():
    torch.save(model := train(steered(qwen()), range(2)), file := io.BytesIO())
    assert_go_on_identically(model, torch.load(io.BytesIO(file.getvalue()), weights_only=False))


@pytest.mark.parametrize("build", [qwen, deepseek])
@pytest.mark.parametrize("call", ["keyword", "inner model", "left", "pairs"])
def test_padding_is_not_counted_and_changes_no_route(build, call):
    real = torch.arange(32) < torch.arange(8, 32, 2)[:, None]
    real = real.flip(1) if call == "left" else real
    pairs = (
        (real[:, None, None, :] & torch.ones(32, 32, dtype=torch.bool).tril()) if call == "pairs" else None
    )
    found = []
    for padding in (0, 200):
        model, tokens = build(), skewed(0, 12, 32).masked_fill(~real, padding)
        steering, routes = trimtab.torch.steer(model)[-1], record_routes(model)
        if call == "inner model":
            model.model(tokens, real.long())
        else:
            model(tokens, attention_mask=real.long() if pairs is None else pairs)
        assert steering.demand.sum() == 2 * real.sum()
        found.append((biases(model), routes[0][real.flatten()]))
        model(tokens)
        assert steering.demand.sum() == 2 * real.numel()
    torch.testing.assert_close(*found)


def test_a_layer_that_also_takes_input_ids_does_not_hide_the_padding():
    """DeepSeek-V4's layers do, for routing by hash."""
    model = qwen()

    class Layer(type(model.model.layers[0])):
        def forward(self, hidden, input_ids=None, attention_mask=None, **_):
            return hidden + self.mlp(hidden)

    for layer in model.model.layers:
        layer.__class__ = Layer
        layer.register_forward_pre_hook(lambda _, args, __: (args, {}), with_kwargs=True)
    steering = trimtab.torch.steer(model)[-1]
    model(skewed(0, 4, 32), attention_mask=(torch.arange(32) < 24).expand(4, 32).long())
    assert steering.demand.sum() == 2 * 4 * 24


def with_router(build, forward):
    model = build()
    for router in routers(model):
        router.__class__ = type("OwnRouter", (type(router),), {"forward": forward})
    return model


@pytest.mark.parametrize("build", [qwen, glm])
def test_a_router_subclass_keeps_its_gates(build):
    def forward(self, rows):
        logits, _, chosen = type(self).__base__.forward(self, rows)
        return logits, logits.gather(1, chosen).tanh(), chosen

    model, outputs = steered(with_router(build, forward)), []
    assert torch.equal(logits(model), logits(with_router(build, forward)))
    routers(model)[0].register_forward_hook(lambda _, __, output: outputs.extend(output))
    train(model, [0])
    scores, gates, chosen = outputs
    assert torch.equal(gates, scores.gather(1, chosen).tanh())
    assert not torch.equal(chosen.sort().values, scores.topk(2).indices.sort().values)


def test_a_router_subclass_keeps_its_own_k_and_its_own_scores():
    def forward(self, rows):
        logits = torch.nn.functional.linear(rows, self.weight)
        return logits, *(-logits).sigmoid().topk(k=1)

    model, plain = steered(with_router(qwen, forward)), with_router(qwen, forward)
    assert torch.equal(logits(model), logits(plain))
    assert routers(train(model, [0]))[0].steering.demand.sum() == 8 * 32


def test_a_bias_on_the_logits_is_refused_since_a_saved_model_would_route_otherwise():
    with pytest.raises(ValueError, match="route otherwise"):
        steered(qwen(), balance={"steer": {"logits": True}})


def test_a_router_that_takes_no_top_k_is_refused():
    def forward(self, rows):
        logits = torch.nn.functional.linear(rows, self.weight)
        return logits, *(part[:, -2:] for part in logits.softmax(-1).sort())

    with pytest.raises(ValueError, match="layers.0.mlp.gate called `topk` over its 16 experts 0 times"):
        train(steered(with_router(qwen, forward)), [0])


def test_selective_checkpointing_and_compiling_change_no_gradient():
    def policy(_context, operation, *_, **__):
        kept = {torch.ops.aten.mm.default, torch.ops.aten.sum.dim_IntList}
        return CheckpointPolicy.MUST_SAVE if operation in kept else CheckpointPolicy.PREFER_RECOMPUTE

    plain = steered(qwen())
    selective, compiled = copy.deepcopy(plain), copy.deepcopy(plain)
    contexts = functools.partial(create_selective_checkpoint_contexts, policy)
    selective.activation_checkpointing_enable({"use_reentrant": False, "context_fn": contexts})
    for layer in compiled.model.layers:
        layer.mlp.compile(backend="eager")
    expected = train(plain, range(2)).state_dict()
    torch.testing.assert_close(train(selective, range(2)).state_dict(), expected)
    torch.testing.assert_close(train(compiled, range(2)).state_dict(), expected)


@pytest.mark.parametrize(
    "build",
    [
        softmax_model("GptOss", num_local_experts=16, head_dim=16),
        softmax_model("MiniMaxM2", num_local_experts=16, head_dim=16, bos_token_id=0, eos_token_id=0),
        softmax_model("Qwen2Moe", num_experts=16, moe_intermediate_size=8, shared_expert_intermediate_size=8),
    ],
)
def test_routers_are_found_by_their_structure(build):
    """One ranks logits, and one gets its bias from its block."""
    model = steered(build())
    assert torch.equal(logits(model), logits(build()))
    for batch in range(3):
        model.train()(skewed(batch))
    steering = routers(model)[-1].steering
    assert biases(model).any() and steering.over_capacity() < 0.01 * steering.demand.sum()
