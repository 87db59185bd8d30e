"""Dropless expert-parallel MoE training in plain PyTorch over gloo. Start it with torchrun."""

import torch
import torch.distributed as dist
from torch import nn

import common
from common import HIDDEN, HOSTS, RANK, TOP_K

BIAS_RATE = 1e-3


class AllToAll(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x, receive, send):
        ctx.splits = send, receive
        out = x.new_empty(sum(receive), HIDDEN)
        dist.all_to_all_single(out, x.contiguous(), receive, send)
        return out

    @staticmethod
    def backward(ctx, grad):
        return AllToAll.apply(grad, *ctx.splits), None, None


def route(x, router, bias, forced):
    scores = (x @ router).sigmoid()
    chosen = (scores.detach() + bias).topk(TOP_K, sorted=False).indices
    if forced:
        chosen = torch.arange(chosen.numel()).view_as(chosen) % len(bias)
    gates = scores.gather(1, chosen)
    return chosen.flatten(), gates / gates.sum(1, keepdim=True)


def combine(y, inverse, gates):
    return (y.index_select(0, inverse).view(-1, TOP_K, HIDDEN) * gates[..., None]).sum(1)


class MoE(nn.Module):
    def __init__(self, layer, experts, compiled, forced):
        super().__init__()
        self.forced = forced
        self.router = common.weight(HIDDEN, experts)
        self.register_buffer("bias", torch.zeros(experts))
        self.routed = torch.zeros(experts, dtype=torch.int64)
        # Experts are named and seeded by global index, so the state does not depend on placement.
        self.experts = nn.ModuleDict({
            str(e): common.Expert(torch.Generator().manual_seed(1 + layer * experts + e))
            for e in range(RANK * experts // HOSTS, (RANK + 1) * experts // HOSTS)})
        self.swiglu = torch.compile(common.swiglu) if compiled else common.swiglu
        self.combine = torch.compile(combine) if compiled else combine

    def run_expert(self, expert, x):
        torch._dynamo.maybe_mark_dynamic(x, 0)
        return (self.swiglu if len(x) > 1 else common.swiglu)(x, expert.gate_up, expert.down)

    def forward(self, x):
        chosen, gates = route(x, self.router, self.bias, self.forced)
        order = chosen.argsort(stable=True)
        inverse = torch.empty_like(order).scatter_(0, order, torch.arange(len(order)))
        counts = chosen.bincount(minlength=len(self.bias))
        self.routed += counts
        arriving = torch.empty_like(counts)
        dist.all_to_all_single(arriving, counts)
        send, receive = (c.view(HOSTS, -1).sum(1).tolist() for c in (counts, arriving))
        sizes, n = arriving.tolist(), len(self.experts)  # by source host, then local expert
        parts = AllToAll.apply(x.index_select(0, order // TOP_K), receive, send).split(sizes)
        results = [self.run_expert(expert, torch.cat(parts[e::n])).split(sizes[e::n])
                   for e, expert in enumerate(self.experts.values())]
        y = torch.cat([part for source in zip(*results) for part in source])
        return self.combine(AllToAll.apply(y, send, receive), inverse, gates)


def main():
    p = common.parser(__doc__, micro=8192)
    p.add_argument("--compile", action="store_true")
    p.add_argument("--force-balance", action="store_true", help="round-robin routing: a best case, not training")
    args = p.parse_args()
    common.setup_process(args.onednn)
    dist.init_process_group("gloo")
    model = common.LM(lambda layer: MoE(layer, args.experts, args.compile, args.force_balance), args.bf16)
    if args.compile:
        for module in (*model.attention, model.head):
            module.compile(dynamic=False)
    params = dict(model.named_parameters())
    dense = [w for name, w in params.items() if ".experts." not in name]
    experts = [w for name, w in params.items() if ".experts." in name]
    optimizer = common.adamw(params.values())

    def step_fn(batches):
        total = 0.0
        for rows in batches:
            loss = model(rows) / len(batches)
            (loss / HOSTS).backward()
            total += loss.item()
        routed = torch.stack([moe.routed for moe in model.moe])
        expert_squares = nn.utils.get_total_norm([w.grad for w in experts]).square()
        flat = torch.cat([w.grad.flatten() for w in dense] + [routed.flatten().float(), expert_squares[None]])
        dist.all_reduce(flat)
        *grads, loads, expert_squares = flat.split([w.numel() for w in dense] + [routed.numel(), 1])
        for w, grad in zip(dense, grads):
            w.grad = grad.view_as(w)
        norm = (nn.utils.get_total_norm(grads).square() + expert_squares[0]).sqrt()
        nn.utils.clip_grads_with_norm_(params.values(), common.OPTIMIZER["clip_norm"], norm)
        optimizer.step()
        optimizer.zero_grad()
        for moe, load in zip(model.moe, loads.view_as(routed)):
            moe.bias += BIAS_RATE * (load.mean() - load).sign()
            moe.routed.zero_()
        return total, routed, 0

    common.report(common.train(args, model, optimizer, step_fn))


if __name__ == "__main__":
    main()
