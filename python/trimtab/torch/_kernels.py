"""The default controller as two Triton kernels, so that routing never waits for the host.

It follows crates/balance (`select.rs`, `margins.rs` and `control/`), but computes in float32 and
has dither noise of its own. python/tests/test_torch_kernels.py holds the two together.

Ranks share only integer counts, and run the same kernel on them, so all hold the same bias.

Shapes: B sequences, S positions, E experts, K choices. WIDTH is E rounded up to a power of two.
"""

from __future__ import annotations

import torch
import triton
import triton.language as tl
from torch import Tensor

from ._ranks import Ranks
from ._steps import StepSettings

# The rows of a round's state, named as in `Steering`. The last three repeat one number for each expert.
BIAS, LEVEL, SETTLED, AIMED, DEMAND, MOVED, DITHER, DRIFT, ROUTED, ROWS = map(tl.constexpr, range(10))

BINS, BINS_A_SIDE, FIRST_EXPONENT = tl.constexpr(32), tl.constexpr(16), tl.constexpr(127 - 16)
BIAS_MAX = tl.constexpr(1.0)
WANTED_MIN, WANTED_MAX = tl.constexpr(0.002), tl.constexpr(3.0)
BURST_VARIANCE, SURPRISE_THAT_HALVES = tl.constexpr(0.05), tl.constexpr(12.0)
DITHER_MIN, DITHER_MAX, DITHER_DECAY = tl.constexpr(1e-5), tl.constexpr(0.03), tl.constexpr(0.7)
DITHER_PER_ERROR, DRIFT_AT_START = 0.3, 0.01

_SCORES_PER_PROGRAM = 2048


class DeviceStep:
    """A `_steps.Step`. Its saved state is one float32: how far off the bias was in the step's first round."""

    def __init__(
        self, settings: StepSettings, state: Tensor, bias_E: Tensor, ranks: Ranks, dither: float
    ) -> None:
        self.device, self._settings, self._ranks, self._round = bias_E.device, settings, ranks, 0
        self._experts, self._dither = len(bias_E), dither * DITHER_PER_ERROR
        self._width = width = triton.next_power_of_2(self._experts)
        # A round reads its own slot and writes the next one.
        slots = settings.rounds + 1
        self._states = torch.empty(slots, ROWS.value, width, dtype=torch.float32, device=self.device)
        self._pooled = self._states.new_zeros(slots, width, BINS.value)
        self._counts = self._states.new_zeros(settings.rounds, width, BINS.value + 1, dtype=torch.int32)
        if len(state) == 4:
            drift = state.to(self.device).view(torch.float32)
        else:
            drift = self._states.new_full((1,), DRIFT_AT_START)
        with torch.cuda.device_of(self._states):
            _begin[(1,)](self._states, bias_E.contiguous(), drift, self._dither, self._experts, width)

    def bias(self) -> Tensor:
        return self._states[self._round, BIAS.value, : self._experts]

    def route(self, scores_BSE: Tensor, chosen_BSK: Tensor, first_token: int) -> None:
        settings, (sequences, positions, experts) = self._settings, scores_BSE.shape
        tokens, tile = sequences * positions, max(1, _SCORES_PER_PROGRAM // self._width)
        key = hash((settings.seed, settings.step, settings.layer, first_token)) % 2**31
        share = settings.tokens * settings.top_k / experts
        with torch.cuda.device_of(self._states):
            if tokens:
                _choose[(triton.cdiv(tokens, tile),)](
                    *(scores_BSE, chosen_BSK, scores_BSE.stride(0), chosen_BSK.stride(0), positions, tokens),
                    *(self._states, self._counts, self._round, key),
                    *(experts, settings.top_k, self._width, tile),
                )
            self._ranks.sum(self._counts[self._round], self.device)
            _update[(1,)](
                *(self._states, self._pooled, self._counts, self._round, share, self._dither),
                *(experts, settings.top_k, self._width),
                num_warps=min(16, max(4, self._width // 8)),
            )
        self._round += 1

    def finish(self) -> tuple[Tensor, Tensor, Tensor]:
        end, demand = self._states[self._round], self._counts[:, : self._experts, BINS.value].sum(0)
        return end[DRIFT.value, :1].clone().view(torch.uint8), end[SETTLED.value, : self._experts], demand


@triton.jit
def _begin(state, bias, drift, dither, E: tl.constexpr, WIDTH: tl.constexpr):
    expert = tl.arange(0, WIDTH)
    state, zero = state + expert, tl.zeros((WIDTH,), tl.float32)
    saved = tl.load(bias + expert, expert < E, 0.0).to(tl.float32)
    for row in tl.static_range(3):  # BIAS, LEVEL and SETTLED
        tl.store(state + row * WIDTH, saved)
    tl.store(state + AIMED * WIDTH, zero + 1)
    tl.store(state + DEMAND * WIDTH, zero)
    tl.store(state + MOVED * WIDTH, zero)
    tl.store(state + ROUTED * WIDTH, zero)
    tl.store(state + DITHER * WIDTH, zero + _dither_scale(dither, dither * tl.load(drift)))
    tl.store(state + DRIFT * WIDTH, zero + tl.load(drift))


@triton.jit(do_not_specialize=["scores_stride", "chosen_stride", "positions", "tokens", "round", "key"])
def _choose(
    scores, chosen, scores_stride, chosen_stride, positions, tokens, states, counts, round, key,
    E: tl.constexpr, K: tl.constexpr, WIDTH: tl.constexpr, TILE: tl.constexpr,
):  # fmt: skip
    """Top-k for a tile of tokens. Adds to each expert's counts by margin, and to its demand after them."""
    token, expert = tl.program_id(0) * TILE + tl.arange(0, TILE), tl.arange(0, WIDTH)
    sequence, position = (token // positions).to(tl.int64), (token % positions).to(tl.int64)
    real = (token < tokens)[:, None] & (expert < E)[None, :]
    state = states + round * ROWS * WIDTH + expert
    counts += (round * WIDTH + expert) * (BINS + 1)

    biased = tl.load(scores + (sequence * scores_stride + position * E)[:, None] + expert[None, :], real, 0.0)
    biased += tl.load(state + BIAS * WIDTH)[None, :]
    uniform = tl.rand(key, token[:, None] * WIDTH + expert[None, :], n_rounds=7)
    biased -= tl.log2(uniform + 1e-9) * tl.load(state + DITHER * WIDTH)[None, :]
    # The floor also replaces NaN, so that a token's choices are distinct experts whatever its scores are.
    biased = tl.where((expert < E)[None, :], tl.where(biased > -1e30, biased, -1e30), -float("inf"))

    rest = biased
    for choice in tl.static_range(K):
        last_choice, best = tl.max(rest, 1, return_indices=True)
        tl.store(chosen + sequence * chosen_stride + position * K + choice, best, token < tokens)
        rest = tl.where(expert[None, :] == best[:, None], -float("inf"), rest)
    demand = tl.sum((real & (rest == -float("inf"))).to(tl.int32), 0)
    tl.atomic_add(counts + BINS, demand, demand > 0, sem="relaxed")

    cutoff = 0.5 * (last_choice + tl.max(rest, 1))
    bins = tl.where(real, _bin_of(biased - cutoff[:, None]), BINS)
    tl.atomic_add(counts[None, :] + bins, 1, real, sem="relaxed")


@triton.jit(do_not_specialize=["round"])
def _update(
    states, pooled, counts, round, step_share, dither, E: tl.constexpr, K: tl.constexpr, WIDTH: tl.constexpr
):
    """From a round's counts and state, the next round's state. A round without tokens changes nothing."""
    expert, bin = tl.arange(0, WIDTH), tl.arange(0, BINS)[None, :]
    real = expert < E
    old = states + round * ROWS * WIDTH + expert
    new = old + ROWS * WIDTH
    pooled += (round * WIDTH + expert[:, None]) * BINS
    found = tl.load(counts + (round * WIDTH + expert[:, None]) * (BINS + 1) + bin).to(tl.float32)

    # The load from now on that would end the step level.
    load = tl.sum(tl.where(bin < BINS_A_SIDE, found, 0.0), 1)
    share, demand = tl.sum(load) / E, tl.load(old + DEMAND * WIDTH) + load
    share_left = step_share - tl.sum(demand) / E
    wanted = tl.clamp((step_share - demand) / tl.maximum(share_left, 1e-9), WANTED_MIN, WANTED_MAX)
    wanted = tl.where(share_left > 0, wanted, 1.0)

    # Earlier rounds' margins count for as long as they predict this round's loads.
    miss = tl.where(real, load - tl.load(old + AIMED * WIDTH) * share, 0.0)
    surprise = tl.sum(miss * miss) / E / tl.maximum(share + share * share * BURST_VARIANCE, 1e-9)
    margin = _upper_edge(bin + 1) - tl.load(old + MOVED * WIDTH)[:, None]
    was_in = _bin_of(margin)
    depth = (margin - _upper_edge(was_in)) / (_upper_edge(was_in + 1) - _upper_edge(was_in))
    fewer = _straighten(tl.load(pooled + was_in - 1, was_in > 0, 0.0))
    root = fewer + tl.clamp(depth, 0.0, 1.0) * (_straighten(tl.load(pooled + was_in)) - fewer)
    earlier = tl.where(bin < BINS - 1, root * root * root * root, tl.load(pooled + BINS - 1))
    above = tl.cumsum(found, 1) + earlier / (1 + surprise / SURPRISE_THAT_HALVES)
    tl.store(pooled + WIDTH * BINS + bin, tl.where(share > 0, above, tl.load(pooled + bin)))

    pooled_share = tl.sum(tl.where(bin == BINS - 1, above, 0.0), 1) * K / E
    bias, old_level = tl.load(old + BIAS * WIDTH), tl.load(old + LEVEL * WIDTH)
    to_wanted = tl.where(real, _shift_for(above, pooled_share * wanted), 0.0)
    target = tl.where(real, bias + _shift_for(above, pooled_share), 0.0)
    centre = tl.sum(target) / E
    level, settled = tl.clamp(target - centre, -BIAS_MAX, BIAS_MAX), tl.load(old + SETTLED * WIDTH)
    error = tl.sum(tl.abs(target - old_level) * load) / tl.maximum(share * E, 1.0)
    scale = tl.maximum(dither * error, tl.load(old + DITHER * WIDTH) * DITHER_DECAY)
    routed = tl.load(old + ROUTED * WIDTH) + 1

    if share > 0:
        tl.store(new + BIAS * WIDTH, tl.clamp(bias + to_wanted - centre, -BIAS_MAX, BIAS_MAX))
        tl.store(new + LEVEL * WIDTH, level)
        tl.store(new + SETTLED * WIDTH, settled + tl.minimum(2.0 / routed, 1.0) * (level - settled))
        tl.store(new + AIMED * WIDTH, wanted)
        tl.store(new + DEMAND * WIDTH, demand)
        tl.store(new + MOVED * WIDTH, to_wanted)
        tl.store(new + DITHER * WIDTH, _dither_scale(dither, scale))
        tl.store(new + DRIFT * WIDTH, tl.where(routed == 1, error, tl.load(old + DRIFT * WIDTH)))
        tl.store(new + ROUTED * WIDTH, routed)
    else:
        for row in tl.static_range(ROWS):
            tl.store(new + row * WIDTH, tl.load(old + row * WIDTH))


@triton.jit
def _dither_scale(dither, wanted):
    return tl.where(dither > 0, tl.minimum(tl.maximum(wanted, DITHER_MIN), DITHER_MAX), 0.0)


@triton.jit
def _bin_of(margin):
    """Bins run from the greatest margin to the least, a power of two apart."""
    exponent = (margin.to(tl.int32, bitcast=True) >> 23) & 255
    distance = tl.minimum(tl.maximum(exponent - FIRST_EXPONENT, 0), BINS_A_SIDE - 1)
    return tl.where(margin > 0, BINS_A_SIDE - 1 - distance, BINS_A_SIDE + distance)


@triton.jit
def _upper_edge(bin):
    size = ((tl.abs(bin - BINS_A_SIDE) + FIRST_EXPONENT) << 23).to(tl.float32, bitcast=True)
    return tl.where(bin == BINS_A_SIDE, 0.0, tl.where(bin < BINS_A_SIDE, size, -size))


@triton.jit
def _straighten(count):
    return tl.sqrt(tl.sqrt(count))


@triton.jit
def _shift_for(above, load):
    """The shift of each expert's bias that would have put `load` tokens above their cutoffs."""
    edge = tl.arange(0, BINS)[None, :]
    bin = tl.sum(((above < load[:, None]) & (edge < BINS - 1)).to(tl.int32), 1)
    fewer = _straighten(tl.sum(tl.where(edge == bin[:, None] - 1, above, 0.0), 1))
    more = _straighten(tl.sum(tl.where(edge == bin[:, None], above, 0.0), 1))
    depth = tl.clamp((_straighten(load) - fewer) / tl.maximum(more - fewer, 1e-9), 0.0, 1.0)
    depth = tl.where(more > fewer, depth, 0.5)
    return -(_upper_edge(bin) + depth * (_upper_edge(bin + 1) - _upper_edge(bin)))
