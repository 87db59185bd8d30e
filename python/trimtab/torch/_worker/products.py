"""Gives float32 matrix products to oneDNN on AMD's processors with AVX-512, where PyTorch's MKL uses only AVX2.

Both libraries are part of PyTorch. Which of them takes a product depends on its shape and the kind of processor alone.
"""

from __future__ import annotations

import math
import warnings
from pathlib import Path

import torch
from torch import Tensor

# Below this many multiply-adds, oneDNN's preparation costs more than it saves.
_MACS_MIN = 1 << 20
# oneDNN generates code for every new shape, which takes milliseconds, so it gets only sizes that are multiples of this.
_SIZE_STEP = 16
# The overrides last as long as this object.
_overrides = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]

_prefers_onednn = False


def prefer_onednn_on_amd(hides_from_compiler: bool = False) -> None:
    """A frame that the compiler has given up runs eagerly, and the compiler would then take up the overrides that it calls."""
    global _prefers_onednn
    has_both = torch.backends.mkl.is_available() and torch.backends.mkldnn.is_available()  # type: ignore[no-untyped-call]
    # With AVX2 alone, oneDNN gains less than its transposed copies and this detour through Python cost.
    has_avx512 = torch.backends.cpu.get_cpu_capability() == "AVX512"
    if has_both and has_avx512 and "AuthenticAMD" in Path("/proc/cpuinfo").read_text():
        _prefers_onednn = True
        with warnings.catch_warnings(action="ignore"):
            for name, function in (("mm", _multiply), ("mm.out", _multiply_into)):
                kernel = torch.compiler.disable(function) if hides_from_compiler else function  # type: ignore[no-untyped-call]
                _overrides.impl(name, kernel, "CPU")  # type: ignore[no-untyped-call]


def padded(rows: Tensor) -> Tensor:
    """With rows of zeros added, if its products are then faster."""
    missing = -len(rows) % _SIZE_STEP if _prefers_onednn else 0
    return torch.cat([rows, rows.new_zeros(missing, *rows.shape[1:])]) if missing else rows


def multiply(left: Tensor, right: Tensor) -> Tensor:
    """`left @ right` outside autograd, which spares an override its way through the dispatcher."""
    return _multiply(left, right) if _prefers_onednn else torch.mm(left, right)


def _multiply(left: Tensor, right: Tensor) -> Tensor:
    is_plain = left.dtype == right.dtype == torch.float32 and left.ndim == right.ndim == 2
    sizes = *left.shape, right.shape[-1]
    if not is_plain or math.prod(sizes) < _MACS_MIN or any(size % _SIZE_STEP for size in sizes):
        return torch.addmm(left.new_zeros(()), left, right, beta=0)
    # A tensor that is a slice or a broadcast would get oneDNN's reference kernel.
    weight = right.T if right.T.is_contiguous() else right.contiguous().T
    product: Tensor = torch.ops.mkldnn._linear_pointwise(left, weight, None, "none", [], "")
    return product


def _multiply_into(left: Tensor, right: Tensor, *, out: Tensor) -> Tensor:
    product = _multiply(left, right)
    return out.resize_(product.shape).copy_(product)
