"""Trains a stock transformers Glm4Moe on gloo ranks, with `trimtab.torch` or with the sign rule.

    torchrun --standalone --nproc-per-node 2 bench/torch_router.py data/reference --rule steer

It runs tide.toml's model, data and schedule on a smaller batch. transformers drops nothing, so it
counts the assignments that a capacity factor of 1.25 would have dropped. Prints one JSON line.
"""

import argparse
import json
import statistics
import time
from pathlib import Path

import torch
import torch.distributed as dist
import torch.nn.functional as F
from transformers import Glm4MoeConfig, Glm4MoeForCausalLM

import trimtab
import trimtab.torch

TOP_K = 2
CAPACITY_FACTOR = 1.25


def build(vocab, experts):
    return Glm4MoeForCausalLM(
        Glm4MoeConfig(
            vocab_size=vocab,
            hidden_size=64,
            num_hidden_layers=2,
            num_attention_heads=2,
            num_key_value_heads=2,
            head_dim=32,
            moe_intermediate_size=256,
            n_routed_experts=experts,
            num_experts_per_tok=TOP_K,
            n_shared_experts=0,
            first_k_dense_replace=0,
            use_cache=False,
        )
    )


def sequence_losses(model, tokens):
    logits = model(tokens[:, :-1]).logits
    return (
        F.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten(), reduction="none")
        .view(len(tokens), -1)
        .mean(1)
    )


def train(model, batches, args):
    """Assignments over capacity are counted here and not by the package."""
    routers = [layer.mlp.gate for layer in model.model.layers]
    demand = {}
    for router in routers:
        router.register_forward_hook(
            lambda router, _, out: demand.update({router: out[2].flatten().bincount(minlength=args.experts)})
        )
    parallel = torch.nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.AdamW(model.parameters(), betas=(0.9, 0.95), weight_decay=0.01)
    over, assignments, losses = 0, 0, []
    for step in range(1, args.steps + 1):
        optimizer.param_groups[0]["lr"] = 3e-3 * min(
            1, step / 20, (args.steps - step + 1) / (0.2 * args.steps)
        )
        tokens = torch.from_numpy(batches.train(step).tokens).chunk(dist.get_world_size())[dist.get_rank()]
        loss = sequence_losses(parallel, tokens).mean()
        loss.backward()
        losses.append(loss.item())
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
        for router, counts in demand.items():
            dist.all_reduce(counts)
            share = counts.float().mean()
            over += int((counts - (CAPACITY_FACTOR * share).ceil()).clamp(min=0).sum())
            assignments += int(counts.sum())
            if args.rule == "sign":
                router.e_score_correction_bias += args.rate * (share - counts).sign()
    return {"over_capacity": over / assignments, "last_losses": statistics.mean(losses[-20:])}


@torch.no_grad()
def heldout_loss(model, batches, step):
    tokens, sources = map(torch.from_numpy, batches.heldout())
    losses = torch.cat([sequence_losses(model.eval(), part) for part in tokens.split(64)])
    return sum(w * float(losses[sources == s].mean()) for s, w in enumerate(batches.mixture(step).values()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", help="the reference corpus, prepared with --vocab 1024")
    parser.add_argument("--rule", choices=["steer", "sign"], default="steer")
    parser.add_argument("--rate", type=float, default=1e-3, help="of the sign rule")
    parser.add_argument("--steer", type=json.loads, default={}, help="arguments of steer(), as JSON")
    parser.add_argument("--experts", type=int, default=32)
    parser.add_argument("--steps", type=int, default=160)
    parser.add_argument("--tokens-per-step", type=int, default=16_384)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    dist.init_process_group("gloo")
    keys = {
        "data.path": args.data,
        "steps": args.steps,
        "tokens_per_step": args.tokens_per_step,
        "seed": args.seed,
    }
    batches = trimtab.Batches(Path(__file__).with_name("tide.toml"), keys)
    torch.manual_seed(args.seed)
    model = build(batches.vocab, args.experts)
    if args.rule == "steer":
        trimtab.torch.steer(model, seed=args.seed, **args.steer)
    started = time.perf_counter()
    result = train(model, batches, args) | {"seconds": time.perf_counter() - started}
    if dist.get_rank() == 0:
        print(json.dumps(vars(args) | result | {"heldout_loss": heldout_loss(model, batches, args.steps)}))
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
