"""A process's way to its host: JSON messages on a socket, and tensors in shared memory."""

from __future__ import annotations

import contextlib
import json
import math
import mmap
import os
import socket
import struct
import traceback
import warnings
from collections.abc import Iterator, Sequence
from typing import Any, NoReturn

import torch
from torch import Tensor

from .._experts import UnsupportedModel

_LENGTH = struct.Struct("<I")
_ERROR_CHARACTERS_MAX = 6000
_VALUE_BYTES = 4
# The host accepts only so many runs from one pass.
_SPARSE_ROWS_MAX = 4096
# These two are in crates/engine-torch/src/protocol.rs too.
_WINDOW_VALUES = 1 << 18
_ALIGNMENT_VALUES = 16

warnings.filterwarnings("ignore", "The given buffer is not writable")


class Channel:
    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection

    def send(self, message: dict[str, Any]) -> None:
        body = json.dumps(message).encode()
        self.socket.sendall(_LENGTH.pack(len(body)) + body)

    def receive(self) -> Any:
        """Ends the process if the host has gone."""
        (length,) = _LENGTH.unpack(self._read(_LENGTH.size))
        return json.loads(self._read(length))

    def _read(self, length: int) -> bytes:
        data = b""
        while len(data) < length:
            data += self.socket.recv(length - len(data)) or os._exit(0)
        return data

    @contextlib.contextmanager
    def reporting_errors(self) -> Iterator[None]:
        """Sends any exception to the host, which then ends all of the job's processes."""
        try:
            yield
        except BaseException as error:
            self.fail(str(error) if isinstance(error, UnsupportedModel) else traceback.format_exc().strip())

    def fail(self, text: str) -> NoReturn:
        self.send({"error": text[-_ERROR_CHARACTERS_MAX:].encode(errors="replace").decode()})
        self.socket.recv(1)
        os._exit(1)


class SharedMemory:
    def __init__(self, descriptor: int, *, writable: bool) -> None:
        self._map = mmap.mmap(descriptor, 0, access=mmap.ACCESS_WRITE if writable else mmap.ACCESS_READ)

    def tensor(self, offset: int, shape: Sequence[int], dtype: torch.dtype = torch.float32) -> Tensor:
        """A view of 32-bit values, from the `offset`th on."""
        if (count := math.prod(shape)) == 0:
            return torch.empty(shape, dtype=dtype)
        return torch.frombuffer(self._map, dtype=dtype, count=count, offset=_VALUE_BYTES * offset).view(shape)

    def arrays(self, *shapes: Sequence[int]) -> list[Tensor]:
        """Views of a message's arrays, which lie one after another behind the gradient window."""
        views, offset = [], _WINDOW_VALUES
        for shape in shapes:
            views.append(self.tensor(offset, shape))
            offset += -(-views[-1].numel() // _ALIGNMENT_VALUES) * _ALIGNMENT_VALUES
        return views

    def write(self, *tensors: Tensor) -> None:
        for view, tensor in zip(self.arrays(*(it.shape for it in tensors)), tensors):
            view.copy_(tensor.detach())


class GradientWindow:
    """Hands gradients to the host through a part of the buffer that is small enough to stay in the cache.

    Attributes:
        metrics: Those of a pass that has just ended. They go with the next reply.
        trained: The parts that have got a gradient, each as its chunk and its number there. They go with it too.
    """

    def __init__(self, channel: Channel, buffer: SharedMemory) -> None:
        self._channel, self._window = channel, buffer.tensor(0, [_WINDOW_VALUES])
        self._runs: list[tuple[int, int]] = []
        self._used = 0
        self.metrics: dict[str, float] = {}
        self.trained: set[tuple[int, int]] = set()

    def add(self, offset: int, gradient: Tensor) -> None:
        """`offset` is the parameter's place in its flat vector."""
        if gradient.is_sparse and gradient.sparse_dim() == 1 and gradient._nnz() <= _SPARSE_ROWS_MAX:
            rows, width = gradient.detach().coalesce(), math.prod(gradient.shape[1:])
            return self._add_rows((offset + rows.indices()[0] * width).tolist(), rows.values().reshape(-1), width)
        rest = (gradient.to_dense() if gradient.is_sparse else gradient).detach().reshape(-1)
        while len(rest):
            if self._used == _WINDOW_VALUES:
                self.reply("window_full")
                self._channel.receive()
            count = min(len(rest), _WINDOW_VALUES - self._used)
            self._window[self._used : self._used + count] = rest[:count]
            self._runs.append((offset, count))
            rest, offset, self._used = rest[count:], offset + count, self._used + count

    def _add_rows(self, offsets: list[int], values: Tensor, width: int) -> None:
        while len(values):
            if count := min(len(offsets), (_WINDOW_VALUES - self._used) // width):
                self._window[self._used : self._used + count * width] = values[: count * width]
                self._runs += [(offset, width) for offset in offsets[:count]]
                self._used += count * width
            else:
                self.add(offsets[0], values[:width])
                count = 1
            offsets, values = offsets[count:], values[count * width :]

    def reply(self, stop: str | dict[str, int]) -> None:
        """Answers the host's request, with whatever the window holds."""
        runs, self._runs, self._used = self._runs, [], 0
        metrics = {name: it if math.isfinite(it) else None for name, it in self.metrics.items()}
        trained, self.metrics, self.trained = sorted(self.trained), {}, set()
        self._channel.send({"ok": {"stop": stop, "gradients": runs, "trained": trained, "metrics": metrics}})
