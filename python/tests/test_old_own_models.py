"""Jobs and exports of own models that earlier versions made, or that are loaded side by side. No pool runs here."""

import json

import pytest
import torch
from safetensors.torch import save_file
from test_own_models_at_length import HEADER
from test_trial import JOB

from trimtab.torch import from_pretrained
from trimtab.torch._checkpoint import describe_checkpoint
from trimtab.torch._model import Model
from trimtab.torch._worker.probe import describe
from trimtab.torch._worker.worker import Worker, build

DEEPSEEK_V2 = """
import transformers

def model(vocab):
    return transformers.DeepseekV2ForCausalLM(transformers.DeepseekV2Config(
        vocab_size=vocab, hidden_size=32, num_hidden_layers=1, num_attention_heads=2, num_key_value_heads=2,
        kv_lora_rank=16, q_lora_rank=16, qk_nope_head_dim=8, qk_rope_head_dim=8, v_head_dim=16,
        moe_intermediate_size=24, n_shared_experts=1, first_k_dense_replace=0, n_routed_experts=32,
        num_experts_per_tok=6, topk_method="group_limited_greedy", n_group=8, topk_group=3))
"""
TOKENS = torch.arange(16)[None]


def exported(folder, files, change=lambda keys: None):
    """An export of random weights, with a bias that chooses the first six experts."""
    (folder / "code").mkdir(parents=True)
    for name, text in files.items():
        (folder / "code" / name).write_text(text)
    model = Model(folder / "code", 256, {}, 1)
    checkpoint = describe_checkpoint(model)
    tensors = {it["name"]: torch.randn(it["shape"]) for it in checkpoint["dense"]}
    for layer in checkpoint["layers"]:
        tensors[layer["bias"]["name"]] = 9.0 * (torch.arange(model.experts) < 6)
        for it in layer["expert"]:
            for number in range(model.experts):
                tensors[it["name"].replace("{expert}", str(number))] = torch.randn(it["shape"])
    save_file({name: 0.2 * it for name, it in tensors.items()}, folder / "model.safetensors")
    change(checkpoint["config"]["trimtab"])
    (folder / "config.json").write_text(json.dumps(checkpoint["config"]))
    return from_pretrained(folder)


def test_a_fork_of_a_job_whose_groups_4fcd48e_missed_keeps_its_layout_and_has_no_gate_of_zero(
    tmp_path, monkeypatch
):
    (tmp_path / "model.py").write_text(DEEPSEEK_V2)
    monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))
    job = JOB | {"is_trial": False}
    worker = Worker(build(job), job)
    probe = describe(worker)["ok"]["probe"]
    assert (probe["groups"], probe["top_groups"], probe["ranks_groups_by_best"]) == (1, 1, False)
    this = worker.start_pass(1, 1, TOKENS, TOKENS, False)
    (scores_TE,) = worker.advance(this).tensors
    masked_TK = scores_TE.topk(6, largest=False).indices
    _, gates_TK = worker.advance(this, masked_TK).tensors
    this.this.abandon()
    assert not scores_TE.gather(1, masked_TK).any() and gates_TK.all()


@pytest.mark.parametrize("is_of_a_new_fork", [False, True])
def test_the_export_of_such_a_job_routes_as_its_step_did(is_of_a_new_fork, tmp_path):
    def as_of_4fcd48e(keys):
        del keys["unsaved"]
        keys |= {"unmasks_gates": True} if is_of_a_new_fork else {}

    net, seen = exported(tmp_path, {"model.py": DEEPSEEK_V2}, as_of_4fcd48e), []
    net.model.layers[0].mlp.gate.register_forward_hook(lambda _, args, output: seen.extend(output))
    net(TOKENS)
    _, gates_TK, chosen_TK = seen
    assert (chosen_TK < 6).all() and bool(gates_TK.all()) == is_of_a_new_fork


def test_an_import_in_a_forward_pass_gets_the_file_of_its_own_export(tmp_path):
    code = f"""{HEADER}
class MyNet(Net):
    def forward(self, tokens):
        from layers import NUMBER
        return 0 * super().forward(tokens) + NUMBER
"""
    nets = [exported(tmp_path / str(it), {"model.py": code, "layers.py": f"NUMBER = {it}"}) for it in (1, 2)]
    assert [it(TOKENS).max().item() for it in 2 * nets] == [1, 2, 1, 2]
