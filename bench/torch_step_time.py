"""What `trimtab.torch.steer` adds to a training step of a stock Qwen3-MoE, on a GPU if there is one.

    python bench/torch_step_time.py                  # four layers of Qwen3-30B-A3B's shape
    python bench/torch_step_time.py --hidden 1024 --width 512 --experts 64

The same model takes steps in turn with and without steering. Tokens are uniformly random and the
learning rate is zero, so the stock router stays nearly level too, and the experts' work is the same.
Prints one JSON line with median times.
"""

import argparse
import copy
import json
import statistics
import time

import torch
from transformers import Qwen3MoeConfig, Qwen3MoeForCausalLM

import trimtab.torch

WARMUP_STEPS = 3


def build(args, device):
    config = Qwen3MoeConfig(
        vocab_size=args.vocab,
        hidden_size=args.hidden,
        num_hidden_layers=args.layers,
        num_attention_heads=args.hidden // 64,
        num_key_value_heads=max(1, args.hidden // 512),
        head_dim=128,
        num_experts=args.experts,
        num_experts_per_tok=args.top_k,
        moe_intermediate_size=args.width,
        norm_topk_prob=True,
        use_cache=False,
    )
    with device:
        model = Qwen3MoeForCausalLM(config).to(torch.bfloat16)
    # Otherwise attention's mean outweighs the embeddings, and every token prefers the same experts.
    torch.nn.init.normal_(model.model.embed_tokens.weight)
    return model


def seconds_of_step(model, optimizer, tokens):
    started = time.perf_counter()
    loss = model(tokens, labels=tokens).loss
    loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    if tokens.is_cuda:
        torch.cuda.synchronize()
    return time.perf_counter() - started


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    sizes = dict(
        hidden=2048, layers=4, experts=128, top_k=8, width=768, vocab=8192, sequences=8, positions=2048
    )
    for name, default in (sizes | {"steps": 32}).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    parser.add_argument("--steer", type=json.loads, default={}, help="arguments of steer(), as JSON")
    args = parser.parse_args()
    device = torch.device("cuda" if torch.cuda.is_available() else "cpu")
    stock = build(args, device)
    models = {"stock": stock, "steered": copy.deepcopy(stock)}
    steerings = trimtab.torch.steer(models["steered"], **args.steer)
    optimizers = {name: torch.optim.AdamW(m.parameters(), lr=0, fused=True) for name, m in models.items()}
    seconds = {name: [] for name in models}
    for _ in range(WARMUP_STEPS + args.steps):
        tokens = torch.randint(args.vocab, (args.sequences, args.positions), device=device)
        for name, model in models.items():
            seconds[name].append(seconds_of_step(model, optimizers[name], tokens))
    ms = {f"{name}_ms": 1e3 * statistics.median(times[WARMUP_STEPS:]) for name, times in seconds.items()}
    figures = {
        "device": torch.cuda.get_device_name() if device.type == "cuda" else "cpu",
        "added_percent": 100 * (ms["steered_ms"] / ms["stock_ms"] - 1),
        "hottest_expert": max(float(s.demand.max() / s.demand.float().mean()) for s in steerings),
        "rerouted_percent": statistics.fmean(100 * s.rerouted / int(s.load.sum()) for s in steerings),
    }
    print(json.dumps(vars(args) | ms | figures))


if __name__ == "__main__":
    main()
