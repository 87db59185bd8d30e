"""A causal convolution in place of attention, sigmoid gates, a scheduled extra loss, metrics and two optimizers."""

import torch
import torch.nn.functional as F
from torch import nn

from trimtab.torch import Experts, add_loss, current_step, log_metric


class Block(nn.Module):
    def __init__(self, hidden, experts, top_k):
        super().__init__()
        self.mixer, self.norm = nn.Conv1d(hidden, hidden, 3), nn.RMSNorm(hidden)
        self.router = nn.Linear(hidden, experts, bias=False)
        self.experts = Experts(
            lambda: nn.Sequential(nn.Linear(hidden, 26), nn.Mish(), nn.Dropout(0.1), nn.Linear(26, hidden)),
            count=experts,
            top_k=top_k,
        )

    def forward(self, x):
        x = x + self.mixer(F.pad(x.mT, (2, 0))).mT
        rows = self.norm(x)
        logits = self.router(rows)
        add_loss("logit_size", 1e-3 * min(1, current_step() / 30) * logits.square())
        scores = logits.sigmoid()
        chosen = self.experts.choose(scores)
        routed = self.experts(rows, chosen, scores.gather(-1, chosen))
        log_metric("routed_size", routed.abs())
        return x + routed


def model(vocab, layers, hidden, experts, top_k):
    blocks = [Block(hidden, experts, top_k) for _ in range(layers)]
    return nn.Sequential(nn.Embedding(vocab, hidden), *blocks, nn.Linear(hidden, vocab))


def optimizer(named_parameters):
    routers = [it for name, it in named_parameters if "router" in name]
    others = [it for name, it in named_parameters if "router" not in name]
    return [torch.optim.SGD(routers, lr=0.02, momentum=0.8), torch.optim.NAdam(others, lr=2e-3)]
