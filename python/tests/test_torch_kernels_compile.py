"""The Triton kernels compile for Hopper. The interpreter, which runs them elsewhere, accepts much that does not.

Triton decides between the two when it is first imported, so the compiler runs in another process: this file as a script.
"""

import os
import subprocess
import sys

import pytest
import torch

from trimtab.torch import Router, _router

triton = pytest.importorskip("triton")
KERNELS = ["_begin", "_choose", "_reroute", "_update", "_finish"]
POINTERS = {torch.float32: "*fp32", torch.int32: "*i32", torch.int64: "*i64", torch.uint8: "*u8"}


def test_the_kernels_compile_for_hopper(tmp_path):
    env = os.environ | {"TRITON_INTERPRET": "0", "TRITON_CACHE_DIR": str(tmp_path)}
    command = [sys.executable, __file__]
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=900, check=False)
    assert done.stdout.split() == KERNELS, done.stderr


class Compiling:
    """Takes a kernel's place, and compiles it for the arguments of a launch."""

    def __init__(self, kernel):
        self.kernel = kernel

    def __getitem__(self, _grid):
        return self.compile

    def compile(self, *arguments, num_warps=4):
        types, constants = {}, {}
        for parameter, value in zip(self.kernel.params, arguments, strict=True):
            if parameter.is_constexpr:
                types[parameter.name], constants[parameter.name] = "constexpr", value
            elif torch.is_tensor(value):
                types[parameter.name] = POINTERS[value.dtype]
            else:
                types[parameter.name] = "fp32" if isinstance(value, float) else "i32"
        source = triton.compiler.ASTSource(self.kernel, types, constants)
        triton.compile(source, triton.backends.compiler.GPUTarget("cuda", 90, 32), {"num_warps": num_warps})
        print(self.kernel.__name__)


if __name__ == "__main__":
    from trimtab.torch import _kernels

    _router._KERNEL_DEVICE_TYPES = {"cpu"}
    for name in KERNELS:
        setattr(_kernels, name, Compiling(getattr(_kernels, name)))
    Router(60, 3, groups=4, top_groups=2, slices=1)(torch.rand(2, 64, 60))
