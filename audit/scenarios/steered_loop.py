"""One rank of a plain loop that trains two steered classes of transformers, and a layer with a `Router`.

    torchrun --nproc-per-node=2 steered_loop.py FOLDER [--recompute] [--die]

Rank 0 prints verdicts and digests. Only it saves, so the other rank must be able to go on from that state.
"""

import hashlib
import os
import signal
import sys
from pathlib import Path

import torch
import torch.distributed as dist
import transformers
from torch.utils.checkpoint import checkpoint

import trimtab.torch

EXPERTS, TOP_K, STEPS, PASSES, SHAPE = 16, 2, 8, 2, (8, 128)
SIZES = dict(
    vocab_size=200, hidden_size=32, num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2
)
SIZES |= dict(num_experts_per_tok=TOP_K, moe_intermediate_size=16, initializer_range=0.1, use_cache=False)
RECOMPUTES = "--recompute" in sys.argv


class Layer(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.scores, self.outputs = torch.nn.Embedding(200, EXPERTS), torch.nn.Embedding(EXPERTS, 200)
        self.router = trimtab.torch.Router(experts=EXPERTS, top_k=TOP_K, micro_batches=PASSES)
        self.mixer = torch.nn.Parameter(torch.randn(SHAPE[1], EXPERTS))

    def logits(self, tokens):
        scores = (self.scores(tokens) + self.mixer).sigmoid()
        chosen = self.router(scores)
        return (scores.gather(-1, chosen)[..., None] * self.outputs(chosen)).sum(-2)

    def forward(self, tokens):
        return (checkpoint(self.logits, tokens, use_reentrant=False) if RECOMPUTES else self.logits(tokens),)


def build(name):
    torch.manual_seed(3)
    if name == "Router":
        return (model := Layer()), [model.router]
    if name == "Qwen3Moe":
        config = transformers.Qwen3MoeConfig(**SIZES, num_experts=EXPERTS)
    else:
        config = transformers.Glm4MoeConfig(**SIZES, n_routed_experts=EXPERTS, first_k_dense_replace=0)
    model = getattr(transformers, f"{name}ForCausalLM")(config)
    if RECOMPUTES:
        model.gradient_checkpointing_enable()
    return model, trimtab.torch.steer(model, micro_batches=PASSES)


def say(*words):
    if dist.get_rank() == 0:
        print(*words, flush=True)


def watch(name, block, seen):
    """Notes what the experts are really given, and how far its gates are from those of the class's formula."""

    def note(_, arguments):
        rows, chosen, gates = (it.detach() for it in arguments)
        logits = rows @ block.gate.weight.detach().T
        due = (logits.softmax(-1) if name == "Qwen3Moe" else logits.sigmoid()).gather(-1, chosen)
        due = due if name == "Qwen3Moe" else due / due.sum(-1, keepdim=True)
        is_distinct = bool((chosen[:, 0] != chosen[:, 1]).all())
        seen.append(
            (chosen.flatten().bincount(minlength=EXPERTS), (due - gates).abs().max().item(), is_distinct)
        )

    block.experts.register_forward_pre_hook(note)


def train(name, path):
    (model, routers), first, seen, fullest, is_counted = build(name), 1, [], 0, True
    optimizer = torch.optim.AdamW(model.train().parameters(), 0.01)
    if path.exists():
        first, *states = torch.load(path)
        for part, state in zip((model, optimizer), states):
            part.load_state_dict(state)
    if is_watched := name != "Router" and not RECOMPUTES:
        watch(name, model.model.layers[0].mlp, seen)
    for step in range(first, STEPS + 1):
        for number in range(PASSES):
            draw = torch.Generator().manual_seed(100 * step + 10 * number + dist.get_rank())
            tokens = (torch.rand(SHAPE, generator=draw) ** 4 * 100).long() + 100 * dist.get_rank()
            torch.nn.functional.cross_entropy(model(tokens)[0][:, :-1].mT, tokens[:, 1:]).backward()
            if "--die" in sys.argv and step == 5:
                return
        for weight in model.parameters():
            dist.all_reduce(weight.grad)
        optimizer.step()
        optimizer.zero_grad()
        load = torch.as_tensor(routers[0].load)
        is_counted &= int(load.sum()) == 2 * PASSES * SHAPE[0] * SHAPE[1] * TOP_K
        if is_watched:
            dist.all_reduce(given := sum(counts for counts, *_ in seen[-PASSES:]))
            is_counted &= given.tolist() == load.tolist()
        fullest = max(fullest, (load.max() / load.float().mean()).item())
        if dist.get_rank() == 0:
            torch.save((step + 1, model.state_dict(), optimizer.state_dict()), path)
    say(
        is_counted and fullest < 1.26,
        f"{name} counts both ranks' assignments, and no expert has over {fullest:.2f} shares",
    )
    if is_watched:
        error = max(error for _, error, _ in seen)
        say(
            error < 1e-5 and all(it[2] for it in seen),
            f"its gates are the class's without the bias, to {error:.0e}",
        )
    content = b"".join(it.numpy().tobytes() for it in model.state_dict().values())
    dist.all_gather_object(digests := [None, None], hashlib.sha256(content).hexdigest())
    say(digests[0] == digests[1], "both ranks end with the same state")
    say("digest", name, digests[0])


if __name__ == "__main__":
    dist.init_process_group("gloo")
    (folder := Path(sys.argv[1])).mkdir(exist_ok=True)
    for name in "Qwen3Moe", "Glm4Moe", "Router":
        train(name, folder / name)
    dist.barrier()
    if "--die" in sys.argv:
        os.kill(os.getpid(), signal.SIGKILL)
    dist.destroy_process_group()
