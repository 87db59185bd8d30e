"""Tells the calls within a router's forward pass apart by where they stand in its code.

Nothing here may run under `torch.compile`, which has no frames to look at.
"""

from __future__ import annotations

import dis
import functools
import os
import sys
from types import CodeType, FrameType

import torch
from torch import nn

# For each frame from the router's inwards, its code and the source position of the call that it is making.
Site = tuple[tuple[CodeType, object], ...]

_LIBRARIES = os.path.dirname(torch.__file__) + os.sep, os.path.dirname(__file__) + os.sep
_OF_MODULES = nn.Module._call_impl.__code__.co_filename
_NEVER_GO_ON = ("JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT", "RAISE_VARARGS", "RERAISE")


def current_site(within: CodeType | None = None) -> Site:
    """It begins in the innermost frame of `within`, or else in that of a module's call."""
    site = []
    frame: FrameType | None = sys._getframe(1)
    while frame and not (frame.f_code is within if within else frame.f_code.co_filename == _OF_MODULES):
        if not frame.f_code.co_filename.startswith(_LIBRARIES):
            site.append((frame.f_code, _positions(frame.f_code)[frame.f_lasti // 2]))
        frame = frame.f_back
    return tuple(reversed(site))


@functools.lru_cache(1024)
def must_follow(site: Site, later: Site) -> bool:
    """Whether code that is at `site` cannot return without getting to `later`."""
    for depth, ((code, start), (other, goal)) in enumerate(zip(site, later)):
        if code != other:
            return False
        if start != goal:
            return _must_reach(code, start, goal) and all(_must_reach(it, None, call) for it, call in later[depth + 1 :])
    return False


@functools.lru_cache(1024)
def _positions(code: CodeType) -> list[object]:
    return list(code.co_positions())


def _must_reach(code: CodeType, start: object, goal: object) -> bool:
    """From the call at `start`, or from the beginning. Exceptions do not count."""
    instructions = list(dis.get_instructions(code))
    numbers = {it.offset: number for number, it in enumerate(instructions)}
    calls = {number: it.positions for number, it in enumerate(instructions) if it.opname.startswith("CALL")}
    due, seen = [0] if start is None else [number for number, it in calls.items() if it == start], set()
    while due:
        if (number := due.pop()) in seen or calls.get(number) == goal:
            continue
        seen.add(number)
        if (instruction := instructions[number]).opname in ("RETURN_VALUE", "RETURN_CONST"):
            return False
        if instruction.opcode in dis.hasjrel:
            due.append(numbers[instruction.argval])
        if instruction.opname not in _NEVER_GO_ON and number + 1 < len(instructions):
            due.append(number + 1)
    return bool(seen)
