"""The PyTorch engine steers a class without a selection bias, and stock transformers has the job's held-out loss."""

import json
import re
import tomllib

import pytest
import torch
import transformers
from families import FAMILIES, MODELS
from safetensors.torch import load_file
from test_lost_own_models import call, lose_and_submit_again
from test_own_models import EXACT, job_of, mean_loss, pool, root  # noqa: F401
from test_plain_pytorch import prepare_data
from test_trial import JOB
from tiny_classes import tiny

import trimtab
from trimtab.torch import UnsupportedModel, from_pretrained
from trimtab.torch._worker.probe import describe
from trimtab.torch._worker.worker import Worker, build

# A job of an earlier release adds offsets to its routers. At this rate, nothing else moves a weight.
ONLY_OFFSETS = {"rules": 0, "optimizer.lr": 1e-30}
# A new job's routers learn the bias at its rate.
each_way = pytest.mark.parametrize("way", [ONLY_OFFSETS, {"optimizer.lr": 0.003}], ids=["offsets", "learned"])


def heldout_loss_in_transformers(keys, folder):
    model = transformers.AutoModelForCausalLM.from_pretrained(folder)
    return mean_loss(model, trimtab.Batches(keys).heldout()).item()


@each_way
def test_routers_that_are_cut_into_chunks_take_over_the_bias_on_any_hosts(root, pool, tmp_path, way):  # noqa: F811
    # A chunk has 65,536 weights, and a router 67,840.
    sizes = {"hidden_size": 424, "num_experts": 160, "intermediate_size": 4, "initializer_range": 0.02}
    args = FAMILIES["Olmoe"][1] | sizes
    torch.manual_seed(0)
    start = transformers.OlmoeForCausalLM(transformers.OlmoeConfig(vocab_size=256, **args))
    start.model.embed_tokens.weight.data += 0.03
    start.save_pretrained(root / "start")
    keys = {"model.args": args, "init.path": root / "start", "steps": 20} | way
    keys = job_of(root, "Olmoe", EXACT | keys | {"balance.controller": "steer", "save.keep_every": 18})
    job = pool.submit(keys).wait()
    assert job.fork(18, hosts=3, set={"min_hosts": 3}).wait().status().digest == job.status().digest
    job.export(tmp_path)

    assert heldout_loss_in_transformers(keys, tmp_path) == pytest.approx(
        job.steps().heldout_loss[20], rel=1e-5
    )
    if way is not ONLY_OFFSETS:
        return
    before, after = (load_file(it / "model.safetensors") for it in (root / "start", tmp_path))
    moved = [name for name, it in after.items() if not torch.allclose(it, before[name], rtol=0, atol=1e-20)]
    assert sorted(moved) == [f"model.layers.{layer}.mlp.gate.weight" for layer in (0, 1)]

    def busiest(model):
        tokens = torch.from_numpy(trimtab.Batches(keys).train(20).tokens)
        logits = model(tokens, output_router_logits=True).router_logits
        return torch.stack([it.topk(2).indices.flatten().bincount().max() for it in logits])

    assert (busiest(transformers.AutoModelForCausalLM.from_pretrained(tmp_path)) < busiest(start) / 2).all()


GEMMA = {"model.code": MODELS / "stock", "model.args": tiny("Gemma4")}


@pytest.mark.parametrize(
    "model, later_fields",
    [({}, ["has_long_expert_chunks"]), (GEMMA, ["routers_have_own_inputs"])],
    ids=["Mixtral", "Gemma4"],
)
def test_a_job_that_began_without_absorbing_keeps_its_bias_even_if_it_is_lost(model, later_fields, tmp_path):
    prepare_data(tmp_path)
    keys = job_of(tmp_path, "Mixtral", {"steps": 2} | model)
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as cluster:
        new = cluster.submit(keys).wait()
        bound = json.loads(call(cluster, f"jobs/{new.id}/report"))["job_file"]
        probe = tomllib.loads(bound)["torch"]["probe"]
        for field in ["absorbing_routers", *later_fields]:
            del probe[field]
        del probe["costs"]["kept_values_per_row"]
        text = re.sub(r"(?m)^digest = .*|^\[+torch\.probe.*(\n(?!\[).*)*", "", bound)
        body = {
            "id": "old",
            "job_file": text,
            "probe": probe,
            "code": call(cluster, f"jobs/{new.id}/export/code"),
        }
        call(cluster, "jobs", json.dumps(body).encode())
        old = cluster.submit(keys, id="old").wait()
        with pytest.warns(trimtab.TrimtabWarning, match="no place for the router's bias"):
            old.export(tmp_path / "export")
        digests = list(old.steps().digest)
    lose_and_submit_again(tmp_path, keys, digests)


@each_way
def test_a_router_with_an_input_of_its_own_has_the_jobs_loss_in_transformers(root, pool, tmp_path, way):  # noqa: F811
    torch.manual_seed(0)
    args = {key: it for key, it in tiny("Gemma4").items() if key != "family"}
    start = transformers.Gemma4ForCausalLM(transformers.Gemma4TextConfig(vocab_size=256, **args))
    start.model.embed_tokens.weight.data += 0.03
    # The experts' rows point the other way, so to absorb along their mean would make the busiest expert busier.
    for layer in start.model.layers:
        layer.router.scale.data.neg_()
        layer.router.proj.weight.data.normal_()
    start.save_pretrained(root / "gemma")
    keys = {"init.path": root / "gemma", "steps": 20} | way
    keys = job_of(root, "Olmoe", EXACT | GEMMA | keys | {"balance.controller": "steer"})
    job = pool.submit(keys).wait()
    job.export(tmp_path)
    assert heldout_loss_in_transformers(keys, tmp_path) == pytest.approx(
        job.steps().heldout_loss[20], rel=1e-5
    )
    if way is not ONLY_OFFSETS:
        return

    def excess(model):
        """Of each layer's busiest expert, in shares."""
        tokens, loads = torch.from_numpy(trimtab.Batches(keys).train(20).tokens), []
        for layer in model.model.layers:
            layer.router.register_forward_hook(lambda _, __, it: loads.append(it[2].flatten().bincount()))
        model(tokens, use_cache=False)
        return torch.stack([it.max() * args["num_experts"] / it.sum() - 1 for it in loads])

    assert (excess(transformers.AutoModelForCausalLM.from_pretrained(tmp_path)) < excess(start) / 2).all()


OWN_OPTIMIZER = """
import torch, transformers

def model(vocab):
    return transformers.OlmoeForCausalLM(transformers.OlmoeConfig(vocab_size=vocab, **{args}))

class Lookahead(torch.optim.Optimizer):
    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for weight in (it for it in group["params"] if it.grad is not None):
                state = self.state[weight]
                slow, state["steps"] = state.setdefault("slow", weight.clone()), state.get("steps", 0) + 1
                if group.get("is_master"):
                    weight.copy_(slow.sub_(group["lr"] * weight.grad))
                    continue
                weight.sub_(group["lr"] * weight.grad)
                if state["steps"] % group["every"] == 0:
                    weight.copy_(slow.lerp_(weight, 0.5))

def optimizer(named):
    routers, others = ([it for name, it in named if name.endswith("mlp.gate.weight") == wanted] for wanted in (True, False))
    return Lookahead([dict(params=routers, **{routers}), dict(params=others)], dict(lr=0.01, every=10**9))
"""


def write_own_optimizer(folder, routers):
    folder.mkdir(exist_ok=True)
    (folder / "model.py").write_text(OWN_OPTIMIZER.format(args=FAMILIES["Olmoe"][1], routers=routers))


@pytest.mark.parametrize(
    "routers", [{"is_master": True}, {"every": 20}, {"lr": 0.0}, {"lr_scale": 0.0}], ids=str
)
def test_routers_absorb_nothing_that_their_optimizer_would_erase_or_forbid(routers, tmp_path, monkeypatch):
    write_own_optimizer(tmp_path, routers)
    monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))
    job = JOB | {"moves_bias": True, "allow_added_bias": True}
    assert describe(Worker(build(job), job))["ok"]["probe"]["absorbing_routers"] == []


RANKS_WITHOUT_GRADIENT = """
import torch, transformers
from transformers.models.olmoe.modeling_olmoe import OlmoeTopKRouter

def rank(scores, k, kind):
    with torch.set_grad_enabled(kind != "no_grad" and torch.is_grad_enabled()):
        return (scores.detach() if kind == "detach" else scores).topk(k).indices

class Router(OlmoeTopKRouter):
    def forward(self, rows):
        logits = torch.nn.functional.linear(rows.flatten(0, -2), self.weight)
        chosen = rank(scores := logits.softmax(-1), self.top_k, {kind!r})
        return logits, scores.gather(-1, chosen), chosen

def model(vocab):
    built = transformers.OlmoeForCausalLM(transformers.OlmoeConfig(vocab_size=vocab, **{args}))
    built.model.layers[1].mlp.gate.__class__ = Router
    return built
"""


@pytest.mark.parametrize("kind", ["detach", "no_grad", "plain"])
def test_a_router_whose_ranked_scores_have_no_gradient_gets_no_term_that_would_do_nothing(
    kind, tmp_path, monkeypatch
):
    (tmp_path / "model.py").write_text(RANKS_WITHOUT_GRADIENT.format(args=FAMILIES["Olmoe"][1], kind=kind))
    monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))

    def absorbing(**keys):
        return describe(Worker(build(JOB | keys), JOB | keys))["ok"]["probe"]["absorbing_routers"]

    if kind == "plain":
        assert absorbing(moves_bias=True) and not absorbing(has_aux_loss=True)
        return
    for key, words in ("moves_bias", "its bias"), ("has_aux_loss", "from the auxiliary loss"):
        with pytest.raises(UnsupportedModel, match=f"layers.1.* could not learn {words}"):
            absorbing(**{key: True})
    assert not absorbing(moves_bias=True, allow_added_bias=True)
    assert absorbing(moves_bias=True, asked={"is_admitted": True})


def test_routers_with_a_rate_of_their_own_absorb_whatever_the_jobs_rate(root, pool, tmp_path):  # noqa: F811
    write_own_optimizer(tmp_path, {})
    keys = job_of(root, "Olmoe", {"model.code": tmp_path, "model.args": {}})
    usual, zero = (pool.submit(keys | {"optimizer.lr": it}).wait() for it in (0.01, 0.0))
    assert zero.status().digest == usual.status().digest


def test_zero_steps_move_no_weight_whatever_the_optimizers_own_rate(root, pool, tmp_path):  # noqa: F811
    write_own_optimizer(code := tmp_path / "code", {})
    start = transformers.OlmoeForCausalLM(transformers.OlmoeConfig(vocab_size=256, **FAMILIES["Olmoe"][1]))
    start.save_pretrained(base := root / "evaluated")
    keys = job_of(root, "Olmoe", EXACT | {"model.code": code, "model.args": {}, "init.path": base})
    job = pool.submit(keys | {"steps": 0}).wait()
    job.export(tmp_path / "export")
    weights = (load_file(it / "model.safetensors") for it in (base, tmp_path / "export"))
    torch.testing.assert_close(*weights, rtol=0, atol=0)
    assert job.steps().heldout_loss.item() == pytest.approx(
        heldout_loss_in_transformers(keys, base), rel=1e-5
    )


def test_routers_that_cannot_absorb_are_steered_only_with_consent(root, pool, tmp_path):  # noqa: F811
    write_own_optimizer(code := tmp_path / "code", {"lr": 0.0})
    keys = job_of(root, "Olmoe", EXACT | {"model.code": code, "model.args": {}})
    with pytest.raises(trimtab.BadInput, match="torch.allow_added_bias"):
        pool.submit(keys)
    job = pool.submit(keys | {"torch.allow_added_bias": True}).wait()
    with pytest.warns(trimtab.TrimtabWarning, match="no place for the router's bias"):
        job.export(tmp_path / "export")
    loss = mean_loss(from_pretrained(tmp_path / "export"), trimtab.Batches(keys).heldout()).item()
    assert loss == pytest.approx(job.steps().heldout_loss[6], rel=1e-5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
@pytest.mark.filterwarnings("ignore:.*no place for the router's bias")
def test_routers_that_must_not_move_have_the_jobs_loss_in_transformers(root, pool, tmp_path):  # noqa: F811
    write_own_optimizer(code := tmp_path / "code", {"lr": 0.0})
    keys = job_of(root, "Olmoe", EXACT | {"model.code": code, "model.args": {}})
    job = pool.submit(keys | {"torch.allow_added_bias": True}).wait()
    job.export(tmp_path / "export")
    assert heldout_loss_in_transformers(keys, tmp_path / "export") == pytest.approx(
        job.steps().heldout_loss[6], rel=1e-5
    )
