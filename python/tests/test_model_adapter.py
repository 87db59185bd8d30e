"""The adapter between a user's model and the runtime. test_own_models.py runs such models as jobs."""

import itertools
import sys
import textwrap
import types

import pytest
import torch
from families import FAMILIES
from safetensors.torch import load_file

from trimtab.torch import UnsupportedModel, _deferred
from trimtab.torch._checkpoint import describe_checkpoint
from trimtab.torch._model import Model

VOCAB = 64


def prepared(name, seed=1, **changes):
    folder, args = FAMILIES[name]
    return Model(folder, VOCAB, args | changes, seed)


def written(tmp_path, code):
    header = "import torch, transformers\nfrom torch import nn\nfrom trimtab.torch import Experts\n"
    (tmp_path / "model.py").write_text(header + textwrap.dedent(code))
    return tmp_path


@pytest.mark.parametrize("name", FAMILIES)
def test_tensor_names_are_those_of_the_models_own_checkpoints(name, tmp_path):
    model = prepared(name)
    plain, checkpoint = model.code.model(VOCAB, **FAMILIES[name][1]), describe_checkpoint(model)
    if name == "handwritten":
        saved = plain.state_dict()
    else:
        plain.save_pretrained(tmp_path)
        saved = load_file(tmp_path / "model.safetensors")
    ours = {it["name"]: it["shape"] for it in checkpoint["dense"]}
    for layer in checkpoint["layers"]:
        if not layer["bias"]["is_added"]:
            ours[layer["bias"]["name"]] = layer["bias"]["shape"]
        for it in layer["expert"]:
            if "{expert}" in it["name"]:
                ours |= {it["name"].format(expert=expert): it["shape"] for expert in range(8)}
            else:
                ours[it["name"]] = [8, *it["shape"]]
    assert ours == {name: list(tensor.shape) for name, tensor in saved.items()}


def test_experts_too_large_for_any_machine_are_never_allocated():
    model = prepared("Olmoe", num_experts=2**14, intermediate_size=2**16)
    gate_up, down = (model.initial(it) for it in model.layers[1].weights(9999))
    assert down.shape == (32, 2**16) and gate_up.std() == pytest.approx(0.1, rel=0.01)


def initial(model, layer, expert):
    return torch.cat([model.initial(it).flatten() for it in model.layers[layer].weights(expert)])


@pytest.mark.parametrize("eager_values", [0, _deferred.EAGER_VALUES_MAX])
@pytest.mark.parametrize("name", ["GptOss", "handwritten"])
def test_initial_weights_depend_on_the_seed_and_the_place_alone(name, eager_values, monkeypatch):
    monkeypatch.setattr(_deferred, "EAGER_VALUES_MAX", eager_values)
    first, again, other = prepared(name), prepared(name), prepared(name, seed=2)
    others = [initial(again, 0, 3), initial(again, 1, 2), initial(other, 1, 3)]
    assert torch.equal(initial(first, 1, 3), initial(again, 1, 3))
    assert not any(torch.equal(initial(first, 1, 3), it) for it in others)
    torch.testing.assert_close(first.dense, again.dense, rtol=0, atol=0)
    assert not torch.equal(next(again.module.parameters()), next(other.module.parameters()))


STACKED_WRITES = """
@torch.no_grad()
def model(vocab, family, **args):
    model = transformers.OlmoeForCausalLM(transformers.OlmoeConfig(vocab_size=vocab, **args))
    first, second = (layer.mlp.experts for layer in model.model.layers)
    first.gate_up_proj[:] = torch.arange(96 * 32.0).view(96, 32)
    first.gate_up_proj[1::2, :48] *= 2
    first.gate_up_proj.data[3].mT[0] = -1
    second.gate_up_proj.data = first.gate_up_proj.roll(1, 0) + 1
    first.down_proj.copy_(first.gate_up_proj[:, 48:].mT * torch.arange(8.0)[:, None, None])
    first.gate_up_proj.view(-1)[5:4000].zero_()
    second.down_proj = copy.deepcopy(first.down_proj).requires_grad_(False)
    second.down_proj.div_(second.down_proj.max())
    return model.float()
"""
LISTED_WRITES = """
def model(vocab, **_):
    net, dense = Net(vocab), nn.Linear(8, 8)
    nn.init.eye_(dense.weight), nn.init.ones_(dense.bias)
    net.moe = Experts(lambda: copy.deepcopy(dense), 4, 2)
    dense.weight.data += 1
    net.moe[1].load_state_dict(dense.state_dict())
    nn.init.constant_(net.moe[2].weight, 0.5)
    net.moe[3].weight.data = net.moe[2].weight.data * 3
    torch._foreach_mul_([it.data for it in net.moe.parameters()], 0.5)
    return net
"""


@pytest.mark.parametrize("kind", ["stacked", "listed"])
def test_experts_without_memory_get_all_that_model_wrote_to_them(kind, tmp_path, monkeypatch):
    code = STACKED_WRITES if kind == "stacked" else TEMPLATE.format(init="", forward=PLAIN) + LISTED_WRITES
    eager = Model(written(tmp_path, "import copy\n" + code), VOCAB, FAMILIES["Olmoe"][1], 1)
    monkeypatch.setattr(_deferred, "EAGER_VALUES_MAX", 0)
    deferred = Model(tmp_path, VOCAB, FAMILIES["Olmoe"][1], 1)
    assert len(deferred.recipes) == 4 and not eager.recipes
    for layer, expert in itertools.product(range(len(eager.layers)), range(eager.experts)):
        assert torch.equal(initial(deferred, layer, expert), initial(eager, layer, expert))
    assert [it.requires_grad for it in deferred.named.values()] == [
        it.requires_grad for it in eager.named.values()
    ]


TEMPLATE = """
class Net(nn.Module):
    def __init__(self, vocab):
        super().__init__()
        self.embed, self.router = nn.Embedding(vocab, 8), nn.Linear(8, 4)
        self.moe = Experts(lambda: nn.Linear(8, 8), 4, 2)
        {init}

    def route(self, moe, x, squash=torch.sigmoid, change=lambda chosen: chosen):
        chosen = change(moe.choose(scores := squash(self.router(x))))
        return x + moe(x, chosen, scores.gather(-1, chosen))

    def forward(self, tokens):
        x = self.embed(tokens)
        return ({forward}) @ self.embed.weight.T

model = Net
"""
PLAIN = "self.route(self.moe, x)"
TWO_LAYERS = f"self.route(self.more, {PLAIN})"


@pytest.mark.parametrize(
    "init, forward, message",
    [
        ("self.norm = nn.BatchNorm1d(8)", f"self.norm({PLAIN}.mT).mT", "norm.running_mean changes"),
        ("self.more = Experts(lambda: nn.Linear(8, 8), 4, 2)", PLAIN, "more was skipped"),
        ("", f"self.route(self.moe, {PLAIN})", "moe.choose was called out of turn"),
        ("", "self.route(self.moe, x, squash=lambda it: it)", "scores outside 0 to 1"),
        ("", "self.route(self.moe, x, change=lambda it: 3 - it)", "did not get the choices"),
        ("", "self.route(self.moe, x[:, ::2])", "one for each of the 16 tokens"),
        ("self.more = Experts(lambda: nn.Linear(8, 8), 4, 1)", TWO_LAYERS, "more differs from moe"),
        ("self.moe = Experts(lambda: self.router, 4, 2)", PLAIN, "build each expert anew"),
        ("self.moe = Experts(nn.Identity, 4, 3, groups=2)", PLAIN, "top_k is 3"),
        ("self.bfloat16()", PLAIN, "embed.weight is torch.bfloat16"),
        ("del self.moe", "x", "no routed experts"),
    ],
)
def test_what_cannot_work_is_refused(tmp_path, init, forward, message):
    with pytest.raises(UnsupportedModel, match=message):
        Model(written(tmp_path, TEMPLATE.format(init=init, forward=forward)), VOCAB, {}, 1)


def test_experts_run_under_the_autocast_of_their_layer(tmp_path):
    code = TEMPLATE.format(init="", forward=f"torch.autocast('cpu')(lambda: {PLAIN})()")
    with Model(written(tmp_path, code), VOCAB, {}, 1).layers[0].running(0) as expert:
        outputs = expert(torch.randn(5, 8))
    assert outputs.dtype == torch.float32 and torch.equal(outputs, outputs.bfloat16().float())


def test_a_write_to_experts_without_memory_that_is_not_recorded_is_refused(tmp_path, monkeypatch):
    init = (
        "torch.aminmax(torch.arange(128.0).view(2, 8, 8), dim=0, out=[it.weight.data for it in self.moe][:2])"
    )
    monkeypatch.setattr(_deferred, "EAGER_VALUES_MAX", 0)
    with pytest.raises(UnsupportedModel, match="aminmax.* cannot write to the experts"):
        Model(written(tmp_path, TEMPLATE.format(init=init, forward=PLAIN)), VOCAB, {}, 1)


def test_a_model_gets_the_files_beside_it_and_no_others_of_their_names(tmp_path, monkeypatch):
    def number_of(number):
        (folder := tmp_path / str(number)).mkdir()
        (folder / "layers.py").write_text(f"NUMBER = {number}")
        code = TEMPLATE.format(init="import layers; self.number = layers.NUMBER", forward=PLAIN)
        return Model(written(folder, code), VOCAB, {}, 1).module.number

    assert [number_of(1), number_of(2)] == [1, 2]
    monkeypatch.setitem(sys.modules, "layers", programs_own := types.ModuleType("layers"))
    assert number_of(3) == 3 and sys.modules["layers"] is programs_own
