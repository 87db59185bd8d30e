"""Data parallelism for the weights that every rank holds. The experts' gradients are summed by the all-to-all."""

import torch
import torch.distributed as dist


def sum_gradients(weights):
    dist.all_reduce(summed := torch.cat([it.grad.flatten() for it in weights]))
    for weight, part in zip(weights, summed.split([it.numel() for it in weights])):
        weight.grad = part.view_as(weight)
