#!/usr/bin/env python3
"""A replica in PyTorch of absorbing the bias into Gemma 4's routers, whose input is not that of their experts.

    bench/absorb_own_input.py SEED...

It prints the held-out loss with the bias and without it, as stock transformers would have it. The results are in
journal/bugs/pytorch/e16-a-bias-that-transformers-skips.md.
"""

import sys
import sysconfig
from pathlib import Path
from typing import Any

import torch
import transformers
from torch import Tensor

import trimtab.torch

HIDDEN, EXPERTS, TOP_K, STEPS = 64, 32, 2, 150
SEQUENCES, POSITIONS = 16, 64
# As in crates/model/src/absorption.rs.
ABSORBED_SHARE, OFFSET_MAX = 0.1, 2.0
# The least squared mean of a router's input. The runtime's floor of 1 suits inputs of squared length HIDDEN, and these have 1.
FLOORS = {"added": None, "absorbed, floor 1": 1.0, "absorbed, floor 1 / hidden": 1 / HIDDEN}


def build() -> Any:
    sizes: dict[str, Any] = {"hidden_size": HIDDEN, "intermediate_size": 32, "moe_intermediate_size": 32}
    sizes |= {"num_hidden_layers": 2, "num_attention_heads": 2, "num_key_value_heads": 2}
    sizes |= {"head_dim": 32, "global_head_dim": 32, "hidden_size_per_layer_input": 0}
    sizes |= {"enable_moe_block": True, "num_experts": EXPERTS, "top_k_experts": TOP_K}
    return transformers.Gemma4ForCausalLM(transformers.Gemma4TextConfig(vocab_size=256, **sizes))


def sample(text: Tensor, sequences: int) -> Tensor:
    return text[torch.randint(len(text) - POSITIONS, (sequences, 1)) + torch.arange(POSITIONS)]


def train(text: Tensor, seed: int, floor: float | None) -> str:
    torch.manual_seed(seed)
    model, cut = build(), len(text) * 9 // 10
    heldout = sample(text[cut:], 256)
    trimtab.torch.steer(model, seed=seed)
    routers, seen = [layer.router for layer in model.model.layers], {}
    for router in routers:
        router.proj.register_forward_hook(lambda it, inputs, logits: seen.update({it: (inputs[0], logits)}))
    optimizer = torch.optim.AdamW(model.parameters(), 3e-3, (0.9, 0.95))
    schedule = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda at: min((at + 1) / 20, 1, 5 - 5 * at / STEPS)
    )
    for _ in range(STEPS):
        tokens, biases = sample(text[:cut], SEQUENCES), [it.steering.bias.clone() for it in routers]
        model(tokens, labels=tokens, use_cache=False).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        schedule.step()
        for router, bias_E in zip(routers, biases):
            if floor is not None:
                absorb(router, bias_E, floor, *seen[router.proj])
    with torch.no_grad():
        with_bias = model.eval()(heldout, labels=heldout, use_cache=False).loss
        for router in routers:
            router.steering.bias.zero_()
        without = model(heldout, labels=heldout, use_cache=False).loss
    loads = torch.stack(
        [it.topk(TOP_K).indices.flatten().bincount(minlength=EXPERTS) for _, it in seen.values()]
    )
    over = (loads / loads.float().mean() - 1.25).clamp(min=0).mean()
    return f"{with_bias:.4f} with the bias, {without:.4f} without, and then {over:.1%} over capacity"


def absorb(router: Any, bias_E: Tensor, floor: float, inputs_TD: Tensor, logits_TE: Tensor) -> None:
    mean_D, weakest = (
        inputs_TD.detach().mean(0),
        logits_TE.detach().softmax(-1).topk(TOP_K).values[:, -1].mean(),
    )
    offsets_E = ABSORBED_SHARE * (bias_E / weakest).clamp(-OFFSET_MAX, OFFSET_MAX)
    router.proj.weight.data += offsets_E[:, None] * mean_D / mean_D.square().sum().clamp(min=floor)
    router.steering.bias -= ABSORBED_SHARE * bias_E


if __name__ == "__main__":
    files = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    source = torch.frombuffer(bytearray(b"".join(it.read_bytes() for it in files)), dtype=torch.uint8).long()
    for number in map(int, sys.argv[1:]):
        for name, least in FLOORS.items():
            print(f"seed {number}, {name}: {train(source, number, least)}", flush=True)
