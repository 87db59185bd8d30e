"""Trains a small model of torchtitan's or Megatron-Core's on CPU ranks, with our router or with the trainer's own rule.

    torchrun --standalone --nproc-per-node 2 bench/other_trainers/train.py data/reference megatron \\
        --rules steer steer=rank bias=0.01 aux=0.01 --seeds 1 2 3

A rule is `steer`, `steer=rank` (each rank by itself), `bias=RATE` or `aux=WEIGHT`. Nothing is dropped or rerouted,
unless the rule ends in `@FACTOR`: our router then reroutes at that capacity factor, and Megatron drops at it.
The data is tide.toml's, whose mixture changes at seven tenths of the run. Prints one JSON line for each run.
"""

import argparse
import dataclasses
import hashlib
import importlib
import json
import math
import tempfile
import time
import tomllib
from pathlib import Path

import torch
import torch.distributed as dist
import torch.nn.functional as F

import trimtab
from trimtab.torch import Router

JOB = Path(__file__).parents[1] / "tide.toml"
FACTORS = (1.25, 1.05)


@dataclasses.dataclass
class Rule:
    name: str
    value: str
    capacity_factor: float | None

    @classmethod
    def parse(cls, text):
        rule, _, factor = text.partition("@")
        name, _, value = rule.partition("=")
        return cls(name, value, float(factor) if factor else None)

    def number(self, name):
        return float(self.value) if self.name == name else None

    def steer_options(self, seed):
        balance = {"capacity_factor": self.capacity_factor or math.inf}
        return {"seed": seed, "balance": balance} | ({"balance_group": self.value} if self.value else {})


class Overflow:
    """Counts from the routing maps that the trainer dispatches, and so after any rerouting or dropping."""

    def __init__(self, assignments_per_rank):
        self.assignments_per_rank, self.loads, self.rerouted = assignments_per_rank, [], 0.0

    def shares(self):
        """Over the whole run, and over its last third."""
        dist.all_gather_object(each := [None] * dist.get_world_size(), torch.stack(self.loads))
        by_rank = torch.stack(each).double()
        found = {"dropped": float(1 - by_rank.sum(-1).mean() / self.assignments_per_rank)}
        found["rerouted"] = self.rerouted / len(self.loads)
        for scope, loads in (("rank", by_rank), ("batch", by_rank.sum(0, keepdim=True))):
            for factor in FACTORS:
                over = (loads - (factor * loads.mean(-1, keepdim=True)).ceil()).clamp(min=0).sum(
                    -1
                ) / loads.sum(-1)
                found[f"over_{factor}_in_{scope}"] = float(over.mean())
                found[f"late_over_{factor}_in_{scope}"] = float(over[:, 2 * len(self.loads) // 3 :].mean())
        return found


def sequence_losses(trainer, tokens):
    logits = trainer.logits(tokens[:, :-1]).float()
    return (
        F.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten(), reduction="none")
        .view(len(tokens), -1)
        .mean(1)
    )


def train(trainer, batches, steps, args, overflow):
    routers = [it for it in trainer.model.modules() if isinstance(it, Router)]
    for step in steps:
        rate = args.lr * min(1, step / 20, (args.steps - step + 1) / (0.2 * args.steps))
        trainer.optimizer.param_groups[0]["lr"] = rate
        tokens = torch.from_numpy(batches.train(step).tokens).chunk(trainer.data_ranks)[trainer.data_rank]
        with trainer.context():
            loss = sequence_losses(trainer, tokens).mean()
            overflow.loads += trainer.take_loads()
            loss.backward()
        # Recomputation calls the routers again.
        trainer.take_loads()
        overflow.rerouted += sum(it.rerouted / int(it.load.sum()) for it in routers)
        trainer.update()


@torch.no_grad()
def heldout_loss(trainer, batches, args):
    trainer.model.eval()
    tokens, sources = map(torch.from_numpy, batches.heldout())
    with trainer.context():
        losses = torch.cat(
            [sequence_losses(trainer, it) for it in tokens.split(args.sequences // trainer.data_ranks)]
        )
    return sum(
        w * float(losses[sources == s].mean()) for s, w in enumerate(batches.mixture(args.steps).values())
    )


def digests(trainer):
    """Each rank's digest of its whole state, and of its biases alone."""
    state = {name: it for name, it in trainer.model.state_dict().items() if torch.is_tensor(it)}
    own = [
        hashlib.sha256(b"".join(as_bytes(it) for name, it in state.items() if wanted(name))).hexdigest()[:16]
        for wanted in (lambda name: True, lambda name: "steering" in name or "expert_bias" in name)
    ]
    dist.all_gather_object(each := [None] * dist.get_world_size(), own)
    return [list(it) for it in zip(*each)]


def as_bytes(tensor):
    local = tensor.to_local() if hasattr(tensor, "to_local") else tensor
    return local.detach().flatten().view(torch.uint8).numpy().tobytes()


def run(make_trainer, args, rule, seed):
    first, second = tomllib.loads(JOB.read_text())["data"]["mixture"]
    keys = {
        "data": {"path": args.data, "mixture": [first, second | {"from_step": 2 + args.steps * 7 // 10}]},
        "model.seq_len": args.seq_len,
        "tokens_per_step": args.sequences * args.seq_len,
        "eval.tokens": args.eval_steps * args.sequences * args.seq_len,
        "steps": args.steps,
        "seed": seed,
    }
    batches, started = trimtab.Batches(JOB, keys), time.perf_counter()
    trainer = make_trainer(args, batches.vocab, Rule.parse(rule), seed)
    overflow = Overflow(args.sequences * args.seq_len * args.top_k // dist.get_world_size())
    early, late = range(1, args.resume_at + 1), range(args.resume_at + 1, args.steps + 1)
    with tempfile.TemporaryDirectory() as own:
        dist.broadcast_object_list(folder := [own])
        train(trainer, batches, early, args, overflow)
        if early:
            trainer.save(folder[0])
            torch.save(trainer.optimizer.state_dict(), Path(own) / "optimizer.pt")
        train(trainer, batches, late, args, overflow)
        found = overflow.shares() | dict(zip(("digests", "bias_digests"), digests(trainer)))
        found |= {
            "heldout_loss": heldout_loss(trainer, batches, args),
            "seconds": round(time.perf_counter() - started),
        }
        if early:
            resumed = make_trainer(args, batches.vocab, Rule.parse(rule), seed)
            resumed.load(folder[0])
            resumed.optimizer.load_state_dict(torch.load(Path(own) / "optimizer.pt"))
            train(resumed, batches, late, args, overflow)
            found["resumed_digests"] = digests(resumed)[0]
    return {"trainer": args.trainer, "rule": rule, "seed": seed} | found


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("data", help="the reference corpus, prepared with --vocab 1024")
    parser.add_argument("trainer", choices=["torchtitan", "megatron"])
    parser.add_argument("--rules", nargs="+", default=["steer"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument(
        "--resume-at", type=int, default=0, help="also save this step, and go on from it again"
    )
    parser.add_argument("--score", choices=["sigmoid", "softmax"], default="sigmoid")
    parser.add_argument("--own-bias", action="store_true", help="steer the trainer's own bias tensor")
    parser.add_argument(
        "--recompute", action="store_true", help="with the trainer's activation checkpointing"
    )
    model = dict(hidden=64, layers=2, experts=32, top_k=2, width=64, seq_len=256, tensor_parallel=1)
    for name, default in (model | dict(sequences=16, steps=300, lr=3e-3, eval_steps=16)).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    args = parser.parse_args()
    dist.init_process_group("gloo")
    make_trainer = importlib.import_module(f"{args.trainer}_on_cpu").Trainer
    for seed in args.seeds:
        for rule in args.rules:
            found = run(make_trainer, args, rule, seed)
            if dist.get_rank() == 0:
                print(json.dumps(found), flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
