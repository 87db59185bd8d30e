"""Builds the job's model once, and then forks a worker whenever the host asks for one.

- Every process computes on one thread, because PyTorch's bits depend on the number of threads.
- PyTorch refuses to run autograd in a fork of a process that has run it. On a host, this process therefore runs no
  backward pass and compiles nothing.
- If a worker dies, this process exits in the same way, so that the host learns why.
"""

from __future__ import annotations

import ctypes
import gc
import json
import os
import signal
import socket
import sys
import tomllib

import torch
import torch._dynamo

from .._experts import UnsupportedModel
from .channel import Channel, SharedMemory
from .probe import describe
from .products import prefer_onednn_on_amd
from .worker import Worker, build

_SOCKET_DESCRIPTOR, _WEIGHTS_DESCRIPTOR = 3, 4
_PR_SET_PDEATHSIG = 1


def main() -> None:
    parent = Channel(socket.socket(fileno=_SOCKET_DESCRIPTOR))
    # All the processes share one pipe, so each must write whole lines.
    for stream in (sys.stdout, sys.stderr):
        stream.reconfigure(line_buffering=True, write_through=False)  # type: ignore[union-attr]
    with parent.reporting_errors():
        _make_reproducible()
        job = tomllib.loads(parent.receive()["job"])
        runs_as_written = job["is_trial"] or json.loads(job.get("observed") or "{}").get("runs_as_written", False)
        if job["kernels"] == "native":
            prefer_onednn_on_amd(hides_from_compiler=runs_as_written and job["compile"])
        if runs_as_written:
            _run_code_as_written()
        gc.freeze()
        model = build(job)
        # See `support_files` in crates/engine-torch/src/lib.rs.
        gc.set_threshold(*getattr(sys.modules["trimtab"], "THRESHOLDS", gc.get_threshold()))
        gc.collect()
        worker = Worker(model, job)
        if torch.get_num_threads() != 1:
            raise UnsupportedModel(
                "model.py changes PyTorch's number of threads; leave that to the job's hosts"
            )
        parent.send(describe(worker))
    # The collector would otherwise write to every object, and so copy its page in every worker.
    gc.freeze()
    signal.signal(signal.SIGCHLD, _exit_like_a_failed_child)
    while descriptors := socket.recv_fds(parent.socket, 1, 2)[1]:
        builder = os.getpid()
        if os.fork() == 0:
            _die_with(builder)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            parent.socket.close()
            channel = Channel(socket.socket(fileno=descriptors[0]))
            with channel.reporting_errors():
                buffer = SharedMemory(descriptors[1], writable=True)
                worker.serve(channel, buffer, SharedMemory(_WEIGHTS_DESCRIPTOR, writable=False))
        for descriptor in descriptors:
            os.close(descriptor)


def _die_with(parent: int) -> None:
    """Without a sandbox, nothing else would end a worker that hangs when the job's process is killed."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        os._exit(1)


def _make_reproducible() -> None:
    torch.set_num_threads(1)
    # A fork of a process that has used OpenMP's threads would hang.
    torch.set_num_threads = lambda nthreads: None
    torch.set_flush_denormal(True)
    # By default, which code runs for a shape depends on the shapes that this process has seen before.
    torch._dynamo.config.automatic_dynamic_shapes = False
    torch._dynamo.config.recompile_limit = 256
    torch._dynamo.config.fail_on_recompile_limit_hit = True


def _run_code_as_written() -> None:
    """Only the job's `torch.compile` compiles anything. A job that an earlier version admitted keeps its bits."""
    # The trial runs the model's own compiled parts uncompiled, and gives them the step as a number.
    torch.compiler.set_stance("force_eager")
    # TorchScript would optimise a function after its first calls, so its bits would depend on the worker.
    torch._C._jit_set_profiling_mode(False)


def _exit_like_a_failed_child(*_: object) -> None:
    try:
        while (child := os.waitpid(-1, os.WNOHANG))[0]:
            if code := os.waitstatus_to_exitcode(child[1]):
                os._exit(128 - code if code < 0 else code)
    except ChildProcessError:
        pass


if __name__ == "__main__":
    main()
