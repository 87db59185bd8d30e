"""`trimtab.torch.steer` against a dropless auxiliary loss, on a Qwen3-MoE large enough to need a GPU.

    python bench/torch_study.py data/reference --seeds 1 2 3 --rules steer aux=0.01 aux=0.03

It trains on tide.toml's data, whose mixture changes at seven tenths of the run. A seed fixes the batches
and the initial weights. Nothing is dropped, so assignments over a capacity factor of 1.25 are only
counted. Prints one JSON line for each run.
"""

import argparse
import json
import statistics
import time
import tomllib
import types
from pathlib import Path

import torch
import torch.nn.functional as F
from transformers import Qwen3MoeConfig, Qwen3MoeForCausalLM

import trimtab
import trimtab.torch

JOB = Path(__file__).with_name("tide.toml")
DEVICE = torch.device("cuda" if torch.cuda.is_available() else "cpu")


def all_experts_at_once(experts, hidden_TH, chosen_TK, gates_TK):
    """The stock result from two dense products. With experts this narrow, that is fast enough on a GPU."""
    count, hidden, width = experts.down_proj.shape
    gates_TE = gates_TK.new_zeros(len(hidden_TH), count).scatter(1, chosen_TK, gates_TK)
    gate, up = (F.linear(hidden_TH, half.flatten(0, 1)) for half in experts.gate_up_proj.chunk(2, 1))
    inner = (F.silu(gate) * up).view(-1, count, width) * gates_TE[:, :, None].to(up.dtype)
    return inner.flatten(1) @ experts.down_proj.transpose(1, 2).reshape(-1, hidden)


def build(args, vocab):
    config = Qwen3MoeConfig(
        vocab_size=vocab,
        hidden_size=args.hidden,
        num_hidden_layers=args.layers,
        num_attention_heads=args.hidden // 64,
        num_key_value_heads=args.hidden // 64,
        num_experts=args.experts,
        num_experts_per_tok=args.top_k,
        moe_intermediate_size=args.width,
        norm_topk_prob=True,
        use_cache=False,
    )
    with DEVICE:
        model = Qwen3MoeForCausalLM(config)
    for layer in model.model.layers:
        torch.nn.init.normal_(layer.mlp.gate.weight, std=(3 * args.hidden) ** -0.5)
        layer.mlp.experts.forward = types.MethodType(all_experts_at_once, layer.mlp.experts)
    return model


def sequence_losses(model, tokens):
    with torch.autocast(DEVICE.type, torch.bfloat16):
        logits = model(tokens[:, :-1]).logits
    losses = F.cross_entropy(logits.flatten(0, 1).float(), tokens[:, 1:].flatten(), reduction="none")
    return losses.view(len(tokens), -1).mean(1)


def train(model, batches, args, aux_weight):
    routed = []
    hooks = [
        layer.mlp.gate.register_forward_hook(lambda _, __, output: routed.append(output))
        for layer in model.model.layers
    ]
    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.95), weight_decay=0.01, fused=True)
    over = torch.zeros((), device=DEVICE)
    for step in range(1, args.steps + 1):
        decaying = (args.steps - step + 1) / (0.2 * args.steps)
        optimizer.param_groups[0]["lr"] = args.lr * min(1, step / args.warmup_steps, decaying)
        loss = sequence_losses(model, torch.from_numpy(batches.train(step).tokens).to(DEVICE)).mean()
        for logits, _, chosen in routed:
            each = torch.full((chosen.numel(),), args.experts / chosen.numel(), device=DEVICE)
            shares = each.new_zeros(args.experts).scatter_add(0, chosen.flatten(), each)
            over += (shares - 1.25).clamp(min=0).mean()
            if aux_weight:
                loss = loss + aux_weight * (shares * logits.float().softmax(-1).mean(0)).sum()
        routed.clear()
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
    for hook in hooks:
        hook.remove()
    return float(over) / args.steps / args.layers


@torch.no_grad()
def heldout_by_source(model, batches):
    tokens, sources = (torch.from_numpy(array).to(DEVICE) for array in batches.heldout())
    losses = torch.cat([sequence_losses(model.eval(), part) for part in tokens.split(32)])
    return {name: float(losses[sources == index].mean()) for index, name in enumerate(batches.sources)}


def run(args, rule, seed):
    first, second = tomllib.loads(JOB.read_text())["data"]["mixture"]
    keys = {
        "data": {"path": args.data, "mixture": [first, second | {"from_step": 2 + args.steps * 7 // 10}]},
        "model.seq_len": args.seq_len,
        "tokens_per_step": args.tokens_per_step,
        "eval.tokens": 16 * args.tokens_per_step,
        "steps": args.steps,
        "seed": seed,
    }
    batches, started = trimtab.Batches(JOB, keys), time.perf_counter()
    torch.manual_seed(seed)
    model = build(args, batches.vocab)
    if rule == "steer":
        trimtab.torch.steer(model, seed=seed)
    over = train(model, batches, args, 0 if rule == "steer" else float(rule.removeprefix("aux=")))
    by_source, mixture = heldout_by_source(model, batches), batches.mixture(args.steps)
    return {
        "rule": rule,
        "seed": seed,
        "heldout_loss": statistics.fmean(by_source.values(), [mixture[name] for name in by_source]),
        "heldout_by_source": by_source,
        "over_capacity": over,
        "seconds": round(time.perf_counter() - started),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", help="the reference corpus, prepared with --vocab 1024")
    parser.add_argument("--rules", nargs="+", default=["steer", "aux=0.01", "aux=0.03"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    model = dict(hidden=512, layers=4, experts=64, top_k=8, width=128, seq_len=512)
    sizes = model | dict(tokens_per_step=32_768, steps=920, lr=1.5e-3, warmup_steps=50)
    for name, default in sizes.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    args = parser.parse_args()
    for seed in args.seeds:
        for rule in args.rules:
            print(json.dumps({name: getattr(args, name) for name in sizes} | run(args, rule, seed)), flush=True)


if __name__ == "__main__":
    main()
