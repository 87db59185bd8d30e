"""A model that transformers does not have: gated convolutions in place of attention, and squared-ReLU experts.

It is also an ordinary PyTorch model. Outside a job, each `Experts` layer holds all of its experts.
"""

import torch.nn.functional as F
from torch import nn

from trimtab.torch import Experts


class Expert(nn.Module):
    def __init__(self, hidden, width, dropout):
        super().__init__()
        self.up, self.down = nn.Linear(hidden, width), nn.Linear(width, hidden)
        self.dropout = nn.Dropout(dropout)

    def forward(self, rows):
        return self.down(self.dropout(F.relu(self.up(rows)).square()))


class Block(nn.Module):
    def __init__(self, hidden, width, experts, top_k, kernel, dropout):
        super().__init__()
        self.mixer_norm, self.moe_norm = nn.RMSNorm(hidden), nn.RMSNorm(hidden)
        self.into, self.out = nn.Linear(hidden, 2 * hidden), nn.Linear(hidden, hidden)
        self.convolution = nn.Conv1d(hidden, hidden, kernel, groups=hidden, padding=kernel - 1)
        self.router = nn.Linear(hidden, experts, bias=False)
        self.experts = Experts(lambda: Expert(hidden, width, dropout), count=experts, top_k=top_k)

    def forward(self, x):
        values, gates = self.into(self.mixer_norm(x)).chunk(2, dim=-1)
        causal = self.convolution(values.mT)[..., : x.shape[1]].mT
        x = x + self.out(causal * F.silu(gates))

        rows = self.moe_norm(x)
        scores = self.router(rows).sigmoid()
        chosen = self.experts.choose(scores)
        return x + self.experts(rows, chosen, F.normalize(scores.gather(-1, chosen), p=1, dim=-1))


class ConvolutionalMoe(nn.Module):
    def __init__(self, vocab, layers, hidden, **block):
        super().__init__()
        self.embedding = nn.Embedding(vocab, hidden)
        self.blocks = nn.Sequential(*(Block(hidden, **block) for _ in range(layers)))
        self.norm = nn.RMSNorm(hidden)
        nn.init.normal_(self.embedding.weight, std=0.02)

    def forward(self, tokens):
        return F.linear(self.norm(self.blocks(self.embedding(tokens))), self.embedding.weight)


def model(vocab, layers=2, hidden=64, width=128, experts=8, top_k=2, kernel=8, dropout=0.0):
    block = dict(width=width, experts=experts, top_k=top_k, kernel=kernel, dropout=dropout)
    return ConvolutionalMoe(vocab, layers, hidden, **block)
