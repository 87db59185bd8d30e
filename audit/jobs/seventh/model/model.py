"""A recurrent layer in place of attention, gated experts with normalised softmax gates, a metric and RMSprop."""

import torch
from torch import nn

from trimtab.torch import Experts, log_metric


class Block(nn.Module):
    def __init__(self, hidden, experts, top_k):
        super().__init__()
        self.mixer, self.norm = nn.GRU(hidden, hidden, batch_first=True), nn.LayerNorm(hidden)
        self.router = nn.Linear(hidden, experts)
        self.experts = Experts(
            lambda: nn.Sequential(nn.Linear(hidden, 28), nn.GLU(), nn.Linear(14, hidden, bias=False)),
            count=experts,
            top_k=top_k,
        )

    def forward(self, x):
        x = x + self.mixer(x)[0]
        rows = self.norm(x)
        scores = self.router(rows).softmax(-1)
        chosen = self.experts.choose(scores)
        gates = scores.gather(-1, chosen)
        log_metric("best_score", scores.amax(-1))
        return x + self.experts(rows, chosen, gates / gates.sum(-1, keepdim=True))


def model(vocab, layers, hidden, experts, top_k):
    blocks = [Block(hidden, experts, top_k) for _ in range(layers)]
    return nn.Sequential(nn.Embedding(vocab, hidden), *blocks, nn.Linear(hidden, vocab))


def optimizer(named_parameters):
    return torch.optim.RMSprop([it for _, it in named_parameters], lr=1e-3, momentum=0.5)
