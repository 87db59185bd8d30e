"""The audit's own PyTorch model: a GRU in place of attention, gated experts with dropout, a smoothed loss and RMSprop."""

import torch
import torch.nn.functional as F
from torch import nn

from trimtab.torch import Experts


class Expert(nn.Module):
    def __init__(self, hidden):
        super().__init__()
        self.up, self.down, self.dropout = nn.Linear(hidden, 38), nn.Linear(19, hidden), nn.Dropout(0.1)

    def forward(self, rows):
        return self.down(self.dropout(F.glu(self.up(rows))))


class Block(nn.Module):
    def __init__(self, hidden, experts, top_k):
        super().__init__()
        self.mixer, self.norm = nn.GRU(hidden, hidden, batch_first=True), nn.LayerNorm(hidden)
        self.router = nn.Linear(hidden, experts)
        self.experts = Experts(lambda: Expert(hidden), count=experts, top_k=top_k)

    def forward(self, x):
        x = x + F.dropout(self.mixer(x)[0], 0.05, self.training)
        rows = self.norm(x)
        scores = self.router(rows).softmax(-1)
        chosen = self.experts.choose(scores)
        return x + self.experts(rows, chosen, scores.gather(-1, chosen))


def model(vocab, layers, hidden, experts, top_k):
    blocks = [Block(hidden, experts, top_k) for _ in range(layers)]
    return nn.Sequential(nn.Embedding(vocab, hidden), *blocks, nn.Linear(hidden, vocab))


def loss(model, inputs, targets):
    return F.cross_entropy(model(inputs).mT, targets, reduction="none", label_smoothing=0.1)


def optimizer(named_parameters):
    return torch.optim.RMSprop([parameter for _, parameter in named_parameters], momentum=0.5)
