"""Tells whether `model()` has built the same values again in the tensors that no job saves, such as a table of integers.

An export's `config.json` has their fingerprints, which crates/model/src/weights/own_model.rs reads too. They are
compared with a tolerance, because another processor may round RoPE's frequencies otherwise.
"""

from __future__ import annotations

import re
from collections.abc import Container, Mapping, Sequence

import torch
from torch import Tensor, nn

_TOLERANCE = 1e-5
_VALUES_AT_ONCE = 1 << 20


def fingerprints(model: nn.Module, saved: Container[Tensor | None]) -> dict[str, list[float]]:
    """The number of values, their weighted sum and their norm. Names that differ only in numbers share one."""
    sums: dict[str, tuple[int, float, float]] = {}
    for path, module in model.named_modules():
        # An attribute `weight` is computed from parameters, as by `weight_norm`.
        attributes = {name: it for name, it in vars(module).items() if name != "weight"}
        for name, tensor in (*attributes.items(), *module._buffers.items()):
            if type(tensor) is not Tensor or tensor in saved or tensor.requires_grad or not tensor.is_cpu:
                continue
            key = re.sub(r"\b\d+\b", "*", f"{path}.{name}".lstrip("."))
            count, total, squares = sums.get(key, (0, 0.0, 0.0))
            for part in torch.split(tensor.to_dense().reshape(-1), _VALUES_AT_ONCE):
                values = (part.real + part.imag / 2 if part.is_complex() else part).double()
                if part.is_floating_point() or part.is_complex():
                    # A mask's -1e9 must not drown the other values.
                    values = values.nan_to_num(0.0, 1e30, -1e30).asinh()
                weights = torch.arange(count, count + len(values), dtype=torch.float64).square().cos()
                count += len(values)
                total, squares = total + float(values @ weights), squares + float(values @ values)
            sums[key] = count, total, squares
    return {key: [count, total, squares**0.5] for key, (count, total, squares) in sums.items()}


def differing(ours: Mapping[str, Sequence[float]], theirs: Mapping[str, Sequence[float]]) -> list[str]:
    """The names that both have, with other values."""
    return [
        name
        for name, (count, total, norm) in theirs.items()
        if name in ours
        and (
            ours[name][0] != count
            or max(abs(ours[name][1] - total), abs(ours[name][2] - norm)) > _TOLERANCE * norm
        )
    ]
