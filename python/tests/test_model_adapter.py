"""The adapter between a user's model and the runtime. test_own_models.py runs such models as jobs."""

import textwrap

import pytest
import torch
from families import FAMILIES
from safetensors.torch import load_file

from trimtab.torch import UnsupportedModel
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
    plain, checkpoint = model.code.model(VOCAB, **FAMILIES[name][1]), model.checkpoint()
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
    model = prepared("Olmoe", num_experts=4096, intermediate_size=2**28)
    assert sum(it.numel() for it in model.make_expert(0).parameters()) == 3 * 32 * 2**28


@pytest.mark.parametrize("name", ["GptOss", "handwritten"])
def test_initial_weights_depend_on_the_seed_and_the_place_alone(name):
    def expert(model, *place):
        return torch.cat([it.flatten() for it in model.make_expert(*place).parameters()])

    first, again, other = prepared(name), prepared(name), prepared(name, seed=2)
    others = [expert(again, 0, 3), expert(again, 1, 2), expert(other, 1, 3)]
    assert torch.equal(expert(first, 1, 3), expert(again, 1, 3))
    assert not any(torch.equal(expert(first, 1, 3), it) for it in others)
    for weight in first.module.parameters():
        weight.data.zero_()
    torch.testing.assert_close(first.initial_weights(), dict(again.module.named_parameters()), rtol=0, atol=0)
    assert not torch.equal(next(again.module.parameters()), next(other.module.parameters()))


def test_what_the_users_code_does_to_a_stock_model_is_kept(tmp_path):
    code = """
    def model(vocab, family, **args):
        model = transformers.OlmoeForCausalLM(transformers.OlmoeConfig(vocab_size=vocab, **args))
        nn.init.constant_(model.lm_head.weight, 0.5)
        return model
    """
    model = Model(written(tmp_path, code), VOCAB, FAMILIES["Olmoe"][1], 1)
    assert (model.initial_weights()["lm_head.weight"] == 0.5).all()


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
        ("self.moe = Experts(lambda: nn.BatchNorm1d(8), 4, 2)", PLAIN, "moe.0.running_mean is a buffer"),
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
    expert, rows = Model(written(tmp_path, code), VOCAB, {}, 1).make_expert(0, 0), torch.randn(5, 8)
    assert expert(rows).dtype == torch.float32 and torch.equal(expert(rows), expert(rows).bfloat16().float())
