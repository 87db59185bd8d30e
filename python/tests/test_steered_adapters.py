"""`steer` beside PEFT's adapters."""

import copy

import peft
import pytest
import random_models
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


def test_a_steered_model_with_adapters_is_saved_with_its_bias(tmp_path):
    assert_the_bias_is_saved(tmp_path, merges=False)


@pytest.mark.parametrize("family", ["glm4_moe", "qwen3_moe"])
@pytest.mark.parametrize("steers_first", [True, False])
def test_an_adapter_with_its_base_routes_as_in_training_and_goes_on(tmp_path, family, steers_first):
    base, tokens = random_models.save(family, 1, tmp_path / "base"), torch.randint(16, (32, 32))
    model = peft.get_peft_model(random_models.load(base), peft.LoraConfig(target_modules=["q_proj"]))
    routers = trimtab.torch.steer(model)
    for _ in range(3):
        model.train()(tokens, labels=tokens).loss.backward()
    model.save_pretrained(tmp_path / "adapter")
    wanted = model.eval()(tokens).logits
    assert not torch.equal(random_models.load(base)(tokens).logits, wanted)

    again = random_models.load(base)
    loaded = trimtab.torch.steer(again) if steers_first else None
    again = peft.PeftModel.from_pretrained(again, tmp_path / "adapter")
    if not steers_first and family == "glm4_moe":
        torch.testing.assert_close(again(tokens).logits, wanted)
    elif not steers_first:
        with pytest.warns(UserWarning, match="give their folder as `checkpoint`"):
            trimtab.torch.steer(copy.deepcopy(again))
    loaded = loaded or trimtab.torch.steer(again, checkpoint=tmp_path / "adapter")
    assert torch.equal(again.eval()(tokens).logits, wanted)
    torch.testing.assert_close(
        [it.state_dict() for it in loaded], [it.state_dict() for it in routers], atol=0, rtol=0
    )


WRAPPED = {
    "a copy of the router": {"target_modules": ["q_proj"], "modules_to_save": ["gate"]},
    "a copy of its block": {"target_modules": ["q_proj"], "modules_to_save": ["mlp"]},
    "all-linear": {"target_modules": "all-linear"},
}


@pytest.mark.filterwarnings("ignore::UserWarning:peft")
@pytest.mark.parametrize("family", ["glm4_moe", "qwen3_moe"])
@pytest.mark.parametrize("steers_first", [True, False])
@pytest.mark.parametrize("kind", WRAPPED)
def test_a_router_that_peft_wraps_or_copies_counts_only_real_tokens_and_is_saved(
    tmp_path, family, steers_first, kind
):
    base, tokens = random_models.save(family, 1, tmp_path / "base"), torch.randint(1, 16, (8, 32))
    mask = (torch.arange(32) < 20).expand(8, -1).long()

    def steered(add_adapters, **keys):
        model = random_models.load(base)
        routers = trimtab.torch.steer(model) if steers_first else None
        model = add_adapters(model)
        return model, routers or trimtab.torch.steer(model, **keys)

    model, returned = steered(lambda it: peft.get_peft_model(it, peft.LoraConfig(**WRAPPED[kind])))
    for _ in range(3):
        model.train()(tokens, attention_mask=mask, labels=tokens).loss.backward()
    used = [it for it in model.modules() if isinstance(it, trimtab.torch.Router) and it.steps]
    assert used and all((it.steps, it.demand.sum()) == (3, 8 * 20 * it.top_k) for it in used)
    assert used == returned or kind == "a copy of its block"

    wanted = model.eval()(tokens).logits
    model.save_pretrained(folder := tmp_path / "adapter")
    again, _ = steered(lambda it: peft.PeftModel.from_pretrained(it, folder), checkpoint=folder)
    assert torch.equal(again.eval()(tokens).logits, wanted)

    copy.deepcopy(model).train()(tokens)
    assert all(it.steps == 3 for it in used)
