"""`steer` beside PEFT's adapters."""

import peft
import pytest
import torch
import transformers

import trimtab.torch


def assert_the_bias_is_saved(tmp_path, merges):
    torch.manual_seed(0)
    sizes = {
        "vocab_size": 256,
        "hidden_size": 32,
        "num_hidden_layers": 2,
        "num_attention_heads": 2,
        "num_key_value_heads": 2,
    }
    experts = {
        "n_routed_experts": 8,
        "num_experts_per_tok": 2,
        "moe_intermediate_size": 32,
        "first_k_dense_replace": 0,
    }
    transformers.Glm4MoeForCausalLM(transformers.Glm4MoeConfig(**sizes, **experts)).save_pretrained(
        tmp_path / "base"
    )
    load, tokens = transformers.AutoModelForCausalLM.from_pretrained, torch.randint(16, (32, 32))

    def biases(model):
        return [it.clone() for name, it in model.named_buffers() if name.endswith("e_score_correction_bias")]

    trimtab.torch.steer(model := load(tmp_path / "base"))
    model = peft.get_peft_model(model, peft.LoraConfig(target_modules=["q_proj"])).train()
    for _ in range(3):
        model(tokens, labels=tokens).loss.backward()
    trained = biases(model)
    (model.merge_and_unload() if merges else model).save_pretrained(tmp_path / "saved")
    trimtab.torch.steer(again := load(tmp_path / "saved"))
    assert all(it.any() for it in trained)
    torch.testing.assert_close(biases(again), trained, atol=0, rtol=0)


def test_a_steered_model_with_merged_adapters_is_saved_with_its_bias(tmp_path):
    assert_the_bias_is_saved(tmp_path, merges=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
def test_a_steered_model_with_adapters_is_saved_with_its_bias(tmp_path):
    assert_the_bias_is_saved(tmp_path, merges=False)
