"""The export of a stock class as a job's own model is the same model however it is loaded, and after it is saved again."""

import copy
import gc
import json
import shutil
import warnings
from pathlib import Path

import pytest
import torch
import transformers
from families import FAMILIES
from research_models import COMMON
from safetensors.torch import load_file

import trimtab
from trimtab.torch import from_pretrained, steer

TOKENS = torch.arange(128).view(4, 32) * 7 % 128
# It cannot absorb the bias, so the export has that as an added tensor.
FROZEN_ROUTER = """
plain_model = model
def model(vocab, **args):
    module = plain_model(vocab, **args)
    module.model.layers[0].mlp.gate.requires_grad_(False)
    return module
"""
# Its n-gram embedding computes with `eos_token_id`.
QWEN4 = """
import transformers

def model(vocab, eos):
    kind = transformers.Qwen4MoeForCausalLM
    return kind(kind.config_class(
        vocab_size=vocab, eos_token_id=eos, hidden_size=32, num_hidden_layers=4, num_attention_heads=2,
        num_key_value_heads=2, initializer_range=0.09, head_dim=16, linear_key_head_dim=16, linear_value_head_dim=16,
        linear_num_key_heads=2, linear_num_value_heads=2, moe_intermediate_size=24, shared_expert_intermediate_size=24,
        num_experts_per_tok=2, num_experts=8, hc_lowrank=16, indexer_n_heads=2, indexer_head_dim=16, ple_layer_ids=[1],
        heads_per_ngram=2, ngram_vocab_size_base=500, split_ngram_parts=1))
"""


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("loaded_exports")
    (root / "text.jsonl").write_text(
        "".join(json.dumps({"text": it}) + "\n" for it in Path(json.decoder.__file__).read_text().splitlines())
    )
    trimtab.prepare(root / "data", {"text": root / "text.jsonl"}, vocab=300)
    return root


def export(root, name, model, then=lambda job: None):
    keys = {"steps": 4, "tokens_per_step": 256, "eval.tokens": 64, "data.path": root / "data", "torch.allow_added_bias": True}
    with trimtab.Cluster(root / f"{name}-cluster", hosts=2, data_roots=[root]) as pool, warnings.catch_warnings():
        warnings.filterwarnings("ignore", ".*no place for the router's bias")
        (job := pool.submit(keys | {"model": model | {"seq_len": 32}}).wait()).export(root / name)
        then(job)
    return root / name


@pytest.fixture(scope="module")
def mixtral(root):
    code, args = FAMILIES["Mixtral"]
    (root / "frozen").mkdir()
    (root / "frozen" / "model.py").write_text((code / "model.py").read_text() + FROZEN_ROUTER)
    return export(root, "mixtral", {"code": root / "frozen", "args": args | {"eos_token_id": 2}})


def stock(folder):
    steer(model := transformers.AutoModelForCausalLM.from_pretrained(folder))
    return model


@torch.no_grad()
def assert_same(one, other):
    torch.testing.assert_close(one.eval()(TOKENS).logits, other.eval()(TOKENS).logits, atol=1e-4, rtol=0)


def assert_stops_at_the_end_of_text(model, folder):
    end = transformers.AutoTokenizer.from_pretrained(folder).eos_token_id
    # The head is made to write every other token that could be taken for the end, and then that one.
    wanted = iter([2, 7, end, 1, 1])
    model.lm_head.register_forward_hook(lambda _, args, logits: logits.index_fill(-1, torch.tensor(next(wanted)), 99))
    assert model.generate(TOKENS[:1, 1:4], max_new_tokens=5, do_sample=False)[0, 3:].tolist() == [2, 7, end]


def test_generation_stops_at_the_datas_end_of_text(mixtral):
    assert_stops_at_the_end_of_text(from_pretrained(mixtral), mixtral)


@pytest.mark.parametrize("is_steered", [False, True])
def test_the_added_bias_survives_save_pretrained(mixtral, is_steered, tmp_path):
    model = from_pretrained(mixtral)
    if is_steered:
        steer(model)
        assert_same(model, stock(mixtral))
        model.train()(TOKENS)
    model.save_pretrained(tmp_path)
    biases = [it for name, it in load_file(tmp_path / "model.safetensors").items() if name.endswith("steering.bias")]
    assert biases and all(it.any() for it in biases)
    assert_same(model, stock(tmp_path))


def test_a_copy_has_its_own_added_bias_and_keeps_it_in_float32(mixtral):
    model = from_pretrained(mixtral)
    other, state = copy.deepcopy(model), model.state_dict()
    biases = {name: it for name, it in state.items() if name.endswith("steering.bias")}
    other.load_state_dict(state | {name: 0 * it for name, it in biases.items()})
    assert_same(other, transformers.AutoModelForCausalLM.from_pretrained(mixtral))
    assert_same(model, stock(mixtral))
    assert biases and all(torch.equal(model.bfloat16().state_dict()[name], it) for name, it in biases.items())


def test_a_class_that_computes_with_its_eos_token_keeps_it(root):
    (root / "code").mkdir()
    (root / "code" / "model.py").write_text(QWEN4)
    folder = export(root, "qwen4", {"code": root / "code", "args": {"eos": 7}})
    models = from_pretrained(folder), stock(folder)
    assert_same(*models)
    for model in models:
        assert_stops_at_the_end_of_text(model, folder)


READS_A_FILE = """
import pathlib

def scale():
    return float(pathlib.Path("scale.txt").read_text())

class MyNet(Net):
    def __init__(self, vocab):
        super().__init__(vocab)
        self.scale = {}

    def forward(self, tokens):
        return super().forward(tokens) * self.scale * {}
"""


@pytest.mark.parametrize("when", ["built", "called"])
def test_an_export_reads_the_files_beside_its_code_and_not_those_of_the_caller(when, root, tmp_path, monkeypatch):
    (tmp_path / "model.py").write_text(COMMON + READS_A_FILE.format(*["scale()", 1][:: 1 if when == "built" else -1]))
    (tmp_path / "scale.txt").write_text("1")
    folder = export(root, when, {"code": tmp_path})
    monkeypatch.chdir(tmp_path)
    wanted = from_pretrained(folder)(TOKENS)
    (tmp_path / "scale.txt").write_text("2")
    assert torch.equal(from_pretrained(folder)(TOKENS), wanted) and Path.cwd() == tmp_path


@pytest.mark.parametrize("path", ['"scale.txt"', '__file__).with_name("scale.txt"'], ids=["relative", "absolute"])
def test_a_loaded_model_and_its_copies_keep_the_files_beside_their_code(path, root, tmp_path):
    (tmp_path / "model.py").write_text(COMMON + READS_A_FILE.format(1, "scale()").replace('"scale.txt"', path))
    (tmp_path / "scale.txt").write_text("1")
    models = []
    folder = export(root, tmp_path.name, {"code": tmp_path}, lambda job: models.append(copy.deepcopy(job.load()[0])))
    wanted = (model := from_pretrained(folder))(TOKENS)
    if "__file__" not in path:
        models.append(copy.deepcopy(model))
    del model
    shutil.rmtree(folder)
    gc.collect()
    assert all(torch.equal(it(TOKENS), wanted) for it in models)


def test_a_built_in_model_of_any_width_runs_when_it_is_loaded(root):
    model = {"layers": 1, "hidden": 32, "seq_len": 32, "expert_width": 42}
    job = {"name": "odd", "steps": 1, "tokens_per_step": 256, "data": {"path": root / "data"}, "model": model}
    with trimtab.Cluster(root / "odd", hosts=2, data_roots=[root]) as pool:
        trained = pool.submit(job)
        trained.wait()
        loaded, _ = trained.load()
    assert loaded(TOKENS).logits.isfinite().all()
