"""The ceiling: one core's best fp32 matrix-product rate in PyTorch or NumPy, with nothing else running."""

import json
import os
import statistics
import time

os.environ.pop("OPENBLAS_CORETYPE", None)  # It would pin NumPy to older instructions.

import numpy as np
import torch

SHAPES = [(1024, 64, 512), (1024, 256, 64), (64, 1024, 512), (2048, 2048, 2048)]  # M, K, N
REPEATS = 3


def gflops(library, m, k, n):
    a, b, c = torch.randn(m, k), torch.randn(k, n), torch.zeros(m, n)
    if library is np:
        a, b, c = a.numpy(), b.numpy(), c.numpy()
    library.matmul(a, b, out=c)
    calls, start = 0, time.perf_counter()
    while (elapsed := time.perf_counter() - start) < 0.35:
        library.matmul(a, b, out=c)
        calls += 1
    return 2 * m * k * n * calls / elapsed / 1e9


torch.set_num_threads(1)
trials = [(library, *shape) for library in (torch, np) for shape in SHAPES]
best = max(statistics.median(gflops(*trial) for _ in range(REPEATS)) for trial in trials)
print(json.dumps({"gflops_per_core": round(best, 1)}))
