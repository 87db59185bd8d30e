"""The default controller and rerouting as Triton kernels, so that routing never waits for the host.

It follows crates/balance (`select.rs`, `margins.rs`, `reroute.rs` and `control/`), but computes in float32 and
has dither noise of its own. python/tests/test_torch_kernels.py holds the two together.

Ranks share only integer counts, and run the same kernel on them, so all hold the same bias.

Shapes: B sequences, S positions, E experts, G groups of them, K choices. WIDTH is E rounded up to a power of two.
"""

from __future__ import annotations

from fractions import Fraction

import torch
import triton
import triton.language as tl
from torch import Tensor

from ._groups import within_groups
from ._rounds import Rounds
from ._steps import HOST_LENGTH, KERNELS_STATE, Counts, Saved, Settings

# The rows of a round's state, named as in `Steering`. The last three repeat one number for each expert.
BIAS, LEVEL, SETTLED, AIMED, DEMAND, MOVED, DITHER, DRIFT, ROUTED, ROWS = map(tl.constexpr, range(10))

BINS, BINS_A_SIDE, FIRST_EXPONENT = tl.constexpr(32), tl.constexpr(16), tl.constexpr(127 - 16)
# An expert's counts in a round: by margin, then its demand, and what the round before rerouted from it and to it.
DRAWN, REFUSED, TAKEN, COUNTS = map(tl.constexpr, range(BINS.value, BINS.value + 4))
BIAS_MAX = tl.constexpr(1.0)
WANTED_MIN, WANTED_MAX = tl.constexpr(0.002), tl.constexpr(3.0)
BURST_VARIANCE, SURPRISE_THAT_HALVES = tl.constexpr(0.05), tl.constexpr(12.0)
DITHER_MIN, DITHER_MAX, DITHER_DECAY = tl.constexpr(1e-5), tl.constexpr(0.03), tl.constexpr(0.7)
DITHER_PER_ERROR, DRIFT_AT_START = 0.3, tl.constexpr(0.01)
OVERFLOW_SHARES, TOLERATED_SHARE, OVERFLOW_BY_CHANCE = map(tl.constexpr, (1.25, 0.01, 0.4))
GAIN_CHANGE_MIN, GAIN_CHANGE_MAX, GAIN_MAX = map(tl.constexpr, (0.8, 5.0, 30.0))
_REPORT_UNITS = 1 << 28

# These differ from round to round, and Triton would compile a kernel for every mix of their alignments.
_ROUND_SIZES = ["scores_stride", "tokens_stride", "positions", "tokens", "round"]
_ROUND_ROWS = ["scores", "mask", "chosen"]

_SCORES_PER_PROGRAM = 2048
_SCORES_PER_REROUTED_TILE = 8192


class DeviceStep:
    """A `_steps.Step`. It saves how far off the bias was in the first round, and the dither's gain. 0 is not known."""

    def __init__(
        self,
        settings: Settings,
        saved: Saved,
        dither: float,
        capacity_factor: float,
        rules: tuple[bool, bool],
    ) -> None:
        self._rules = rules
        self._settings, self._saved, self._dither = settings, saved, dither * DITHER_PER_ERROR
        self._round = self._passes = 0
        # No expert can draw more than every token.
        is_bound = capacity_factor * settings.top_k < settings.experts
        self._capacity_factor = Fraction(capacity_factor).limit_denominator(10**6) if is_bound else None
        self._width = width = triton.next_power_of_2(settings.experts)
        rounds, device = settings.rounds_per_pass * settings.micro_batches, saved.bias_E.device
        # A round reads its own slot and writes the next one.
        self._states = torch.empty(rounds + 1, ROWS.value, width, dtype=torch.float32, device=device)
        self._pooled = self._states.new_zeros(rounds + 1, width, BINS.value)
        # A round's all-reduce covers one row of this: all experts' counts, and then each rank's demand.
        size = settings.balance_ranks.rank_and_size()[1]
        self._shared = self._states.new_zeros(rounds + 1, (COUNTS.value + size) * width, dtype=torch.int32)
        self._counts = self._shared[:, : COUNTS.value * width].view(-1, width, COUNTS.value)
        self._demands = self._shared[:, COUNTS.value * width :].view(-1, size, width)
        self._no_demand = self._states.new_zeros(width, dtype=torch.int64)
        self._load = self._states.new_zeros(width, dtype=torch.int64)
        self._tokens = self._states.new_zeros((), dtype=torch.int64)
        self._drift_and_gain = saved.controller[KERNELS_STATE].view(torch.float32)
        with torch.cuda.device_of(self._states):
            _begin[(1,)](
                self._states, saved.bias_E, self._drift_and_gain, self._dither, settings.experts, width
            )

    def route(self, scores_BSE: Tensor, real_BS: Tensor | None, rounds: Rounds) -> Tensor:
        settings, (sequences, positions, _) = self._settings, scores_BSE.shape
        chosen_BSK = scores_BSE.new_empty(sequences, positions, settings.top_k, dtype=torch.int64)
        real_BS = scores_BSE.new_ones(sequences, positions, dtype=torch.bool) if real_BS is None else real_BS
        real_BS, in_pass = real_BS.contiguous().view(torch.uint8), rounds.tokens_3R[2].sum()
        expected_tokens = self._tokens + in_pass * (settings.micro_batches - self._passes)
        with torch.cuda.device_of(self._states):
            for run in rounds.runs:
                self._route_round(scores_BSE[:, run], real_BS[:, run], chosen_BSK[:, run], expected_tokens)
        self._tokens += in_pass
        self._passes += 1
        return chosen_BSK

    def _route_round(self, scores: Tensor, real: Tensor, chosen: Tensor, step_tokens: Tensor) -> None:
        settings, (sequences, positions, experts), now = self._settings, scores.shape, self._round
        (rank, size), tokens = settings.balance_ranks.rank_and_size(), sequences * positions
        limited = within_groups(scores, self._states[now, BIAS.value, :experts], settings.groups)
        limited_rows, rows = (
            (it, real, chosen, it.stride(0), real.stride(0), positions, tokens) for it in (limited, scores)
        )
        counts, sizes = self._counts[now], (experts, settings.top_k, self._width)
        state = (self._states, counts, now)
        if tokens:
            key = hash((settings.seed, settings.layer, rank, now)) % 2**31
            tile = max(1, _SCORES_PER_PROGRAM // self._width)
            _choose[(triton.cdiv(tokens, tile),)](*limited_rows, *state, key, self._saved.steps, *sizes, tile)
        if size > 1:
            self._demands[now, rank] = counts[:, DRAWN.value]
            settings.balance_ranks.sum(self._shared[now], counts.device)
        if tokens and (factor := self._capacity_factor):
            of_lower_ranks = self._demands[now, :rank].sum(0) if rank else self._no_demand
            room = (self._load, of_lower_ranks, step_tokens, factor.numerator, factor.denominator)
            groups, top_groups = settings.groups or (1, 1)
            k_width, g_width = map(triton.next_power_of_2, (settings.top_k, groups))
            tile = max(1, _SCORES_PER_REROUTED_TILE // max(self._width, g_width * max(g_width, k_width)))
            limit = (groups, top_groups, g_width, *self._rules)
            _reroute[(1,)](
                *rows, *state, self._counts[now + 1], *room, *sizes, tile, k_width, *limit, num_warps=16
            )
        _update[(1,)](
            *(self._states, self._pooled, counts, now, self._load, step_tokens),
            *(self._drift_and_gain, self._dither),
            *sizes,
            num_warps=min(16, max(4, self._width // 8)),
        )
        self._round += 1

    def finish(self) -> Counts:
        settings, saved = self._settings, self._saved
        end = self._states[self._round, :, : settings.experts]
        settings.balance_ranks.sum(self._shared[self._round], end.device)
        drawn_E, refused_E, taken_E = self._counts[:, : settings.experts, DRAWN.value :].sum(0).T
        bias_E, drift, demand_E = end[SETTLED.value], end[DRIFT.value, :1], drawn_E.contiguous()
        if settings.balance_ranks.rank_and_size()[1] < settings.ranks.rank_and_size()[1]:
            bias_E, drift, demand_E = self._over_all_groups(bias_E, drift, demand_E)
        saved.bias_E.copy_(bias_E)
        with torch.cuda.device_of(self._states):
            _finish[(1,)](self._drift_and_gain, drift, demand_E, settings.experts, self._width)
        saved.controller[HOST_LENGTH].zero_()
        saved.steps.add_(1)
        return Counts(drawn_E, drawn_E - refused_E + taken_E, taken_E.sum())

    def _over_all_groups(
        self, bias_E: Tensor, drift: Tensor, demand_E: Tensor
    ) -> tuple[Tensor, Tensor, Tensor]:
        """The balance groups' mean bias and drift, weighted by their tokens, and their whole demand."""
        reports, experts = self._settings.balance_ranks.rank_and_size()[0] == 0, len(bias_E)
        in_units = (torch.cat([bias_E, drift, torch.ones_like(drift)]) * _REPORT_UNITS).long()
        sums = torch.cat([in_units * self._tokens.clamp(min=1), demand_E]) * reports
        self._settings.ranks.sum(sums, sums.device)
        means = (sums[: experts + 1].double() / sums[experts + 1]).float()
        return means[:experts], means[experts:], sums[experts + 2 :]


@triton.jit
def _begin(state, bias, drift_and_gain, dither, E: tl.constexpr, WIDTH: tl.constexpr):
    expert, drift = tl.arange(0, WIDTH), tl.load(drift_and_gain)
    dither *= tl.maximum(tl.load(drift_and_gain + 1), 1.0)
    drift = tl.where(drift > 0, drift, DRIFT_AT_START)
    state, zero = state + expert, tl.zeros((WIDTH,), tl.float32)
    saved = tl.load(bias + expert, expert < E, 0.0).to(tl.float32)
    for row in tl.static_range(3):  # BIAS, LEVEL and SETTLED
        tl.store(state + row * WIDTH, saved)
    tl.store(state + AIMED * WIDTH, zero + 1)
    tl.store(state + DEMAND * WIDTH, zero)
    tl.store(state + MOVED * WIDTH, zero)
    tl.store(state + ROUTED * WIDTH, zero)
    tl.store(state + DITHER * WIDTH, zero + _dither_scale(dither, dither * drift))
    tl.store(state + DRIFT * WIDTH, zero + drift)


@triton.jit(do_not_specialize=[*_ROUND_SIZES, "key"], do_not_specialize_on_alignment=_ROUND_ROWS)
def _choose(
    scores, mask, chosen, scores_stride, tokens_stride, positions, tokens, states, counts, round, key, step,
    E: tl.constexpr, K: tl.constexpr, WIDTH: tl.constexpr, TILE: tl.constexpr,
):  # fmt: skip
    """Top-k for a tile of tokens. Adds to each expert's counts by margin, and to its demand after them."""
    token, expert = tl.program_id(0) * TILE + tl.arange(0, TILE), tl.arange(0, WIDTH)
    sequence, position = (token // positions).to(tl.int64), (token % positions).to(tl.int64)
    present = (token < tokens)[:, None] & (expert < E)[None, :]
    place = sequence * tokens_stride + position
    real = present & (tl.load(mask + place, token < tokens, 0) != 0)[:, None]
    state = states + round * ROWS * WIDTH + expert
    counts += expert * COUNTS

    rows = scores + sequence * scores_stride + position * E
    biased = tl.load(rows[:, None] + expert[None, :], present, 0.0)
    biased += tl.load(state + BIAS * WIDTH)[None, :]
    uniform = tl.rand((tl.load(step) << 31) + key, token[:, None] * WIDTH + expert[None, :], n_rounds=7)
    biased -= tl.log2(uniform + 1e-9) * tl.load(state + DITHER * WIDTH)[None, :]
    # The floor also replaces NaN, so that a token's choices are distinct experts whatever its scores are.
    biased = tl.where((expert < E)[None, :], tl.where(biased > -1e30, biased, -1e30), -float("inf"))

    rest = biased
    for choice in tl.static_range(K):
        last_choice, best = tl.max(rest, 1, return_indices=True)
        tl.store(chosen + place * K + choice, best, token < tokens)
        rest = tl.where(expert[None, :] == best[:, None], -float("inf"), rest)
    demand = tl.sum((real & (rest == -float("inf"))).to(tl.int32), 0)
    tl.atomic_add(counts + DRAWN, demand, demand > 0, sem="relaxed")

    cutoff = 0.5 * (last_choice + tl.max(rest, 1))
    bins = tl.where(real, _bin_of(biased - cutoff[:, None]), BINS)
    tl.atomic_add(counts[None, :] + bins, 1, real, sem="relaxed")


@triton.jit(do_not_specialize=_ROUND_SIZES, do_not_specialize_on_alignment=_ROUND_ROWS)
def _reroute(
    scores, mask, chosen, scores_stride, tokens_stride, positions, tokens, states, counts, round,
    next_counts, loads, of_lower_ranks, step_tokens, factor_numerator, factor_denominator,
    E: tl.constexpr, K: tl.constexpr, WIDTH: tl.constexpr, TILE: tl.constexpr, K_WIDTH: tl.constexpr,
    G: tl.constexpr, TOP_G: tl.constexpr, G_WIDTH: tl.constexpr,
    LEAVES_FULL_GROUPS: tl.constexpr, MOVES_WHOLE_TOKENS: tl.constexpr,
):  # fmt: skip
    """Takes tokens in order, and gives an assignment whose expert is full to the best one with room.

    Tokens are independent until another expert fills up, so a tile is rerouted at once, and kept up to that token.
    """
    expert, slot = tl.arange(0, WIDTH), tl.arange(0, K_WIDTH)[None, :]
    counts += expert * COUNTS
    divisor = tl.cast(factor_denominator, tl.int64) * E
    capacity = (tl.load(step_tokens) * K * factor_numerator + divisor - 1) // divisor
    left = capacity - tl.load(loads + expert) + tl.load(counts + REFUSED) - tl.load(counts + TAKEN)
    left = tl.where(expert < E, tl.maximum(left, 0), 0)
    room = tl.maximum(left - tl.load(of_lower_ranks + expert), 0).to(tl.int32)

    bias = tl.load(states + (round * ROWS + BIAS) * WIDTH + expert)
    refused, taken = tl.zeros((WIDTH,), tl.int32), tl.zeros((WIDTH,), tl.int32)
    first = tl.where(tl.max(tl.load(counts + DRAWN) - left) > 0, 0, tokens).to(tl.int32)
    while first < tokens:
        token = first + tl.arange(0, TILE)
        sequence, position = (token // positions).to(tl.int64), (token % positions).to(tl.int64)
        place = sequence * tokens_stride + position
        real = tl.load(mask + place, token < tokens, 0) != 0
        choices = tl.load(chosen + place[:, None] * K + slot, real[:, None] & (slot < K), -1).to(tl.int32)
        drawn = tl.zeros((TILE, WIDTH), tl.int32)
        for choice in tl.static_range(K):
            drawn += (tl.load(chosen + place * K + choice, real, -1)[:, None] == expert[None, :]).to(tl.int32)

        given, is_full = drawn, (room == 0)[None, :]
        moves = tl.max(tl.sum(tl.where(is_full, drawn, 0), 1))
        if moves > 0:
            is_open = real[:, None] & (drawn == 0) & (room > 0)[None, :]
            raw = tl.load(
                (scores + sequence * scores_stride + position * E)[:, None] + expert[None, :], is_open, 0.0
            )
            rest = tl.where(
                is_open, tl.where(raw + bias[None, :] > -1e30, raw + bias[None, :], -1e30), -float("inf")
            )
            has_room = tl.zeros((TILE, K_WIDTH), tl.int1)
            for each in range(K):
                is_chosen = _total(slot == each, choices) == expert[None, :]
                has_room = has_room | ((slot == each) & (_total(is_chosen & ~is_full, 1) > 0))
            stays = has_room
            group, size = tl.arange(0, G_WIDTH), E // G
            room_G = tl.sum(((expert[None, :] // size == group[:, None]) & ~is_full).to(tl.int32), 1)[None, :]
            if G > 1 and (LEAVES_FULL_GROUPS and MOVES_WHOLE_TOKENS):
                stays = _staying(choices // size, has_room, room_G, slot, group, K, TOP_G)
            # A choice without room is still computed, so a token leaves its groups only if all its choices find room.
            leaves = tl.zeros((TILE, 1), tl.int1)
            if G > 1 and LEAVES_FULL_GROUPS:
                reach_G = _reach_of(choices // size, stays, has_room, room_G, group, TOP_G)
                leaves = _total(reach_G >= K - _total(stays, 1), 1) > 0

            for moved in range(K):
                was, allowed = _total(slot == moved, choices) == expert[None, :], rest
                if G > 1:
                    binds = tl.where(leaves, stays, (choices >= 0) & (slot != moved))
                    wanted = tl.where(leaves, K - _total(stays, 1), 1)
                    is_open_G = _reach_of(choices // size, binds, has_room, room_G, group, TOP_G) >= wanted
                    for closed in range(G):
                        is_closed = _total(is_open_G & (group[None, :] == closed), 1) == 0
                        allowed = tl.where(
                            is_closed & (expert[None, :] // size == closed), -float("inf"), allowed
                        )
                value, best = tl.max(allowed, 1, return_indices=True)
                does_move = (_total(stays & (slot == moved), 1) == 0) & (value > -float("inf"))[:, None]
                becomes = does_move & (best[:, None] == expert[None, :])
                given += becomes.to(tl.int32) - (does_move & was).to(tl.int32)
                rest = tl.where(becomes, -float("inf"), rest)
                choices = tl.where(does_move & (slot == moved), best[:, None], choices)
                stays, has_room = (
                    stays | (does_move & (slot == moved)),
                    has_room | (does_move & (slot == moved)),
                )

        fills = (tl.cumsum(given, 0) >= room[None, :]) & ~is_full
        last = tl.min(tl.min(tl.where(fills, token[:, None], first + TILE - 1), 1))
        is_kept = (real & (token <= last))[:, None]
        tl.store(chosen + place[:, None] * K + slot, choices, is_kept & (slot < K) & (moves > 0))
        room = tl.maximum(room - tl.sum(tl.where(is_kept, given, 0), 0), 0)
        refused += tl.sum((is_kept & (given < drawn)).to(tl.int32), 0)
        taken += tl.sum((is_kept & (given > drawn)).to(tl.int32), 0)
        first = last + 1
    tl.store(next_counts + expert * COUNTS + REFUSED, refused)
    tl.store(next_counts + expert * COUNTS + TAKEN, taken)


@triton.jit
def _staying(groups_K, has_room_K, room_G, slot, group, K: tl.constexpr, TOP_G: tl.constexpr):
    """Each token's choices that have room, but for those that keep it out of all groups that can take it whole."""
    stays_K = has_room_K & (slot < 0)
    fits = _total(_reach_of(groups_K, stays_K, stays_K, room_G, group, TOP_G) >= K, 1) > 0
    for choice in range(K):
        is_open_G = _reach_of(groups_K, stays_K, stays_K, room_G, group, TOP_G) >= K - _total(stays_K, 1)
        is_open = _total(is_open_G & (group[None, :] == _total(slot == choice, groups_K)), 1) > 0
        stays_K = stays_K | (has_room_K & (slot == choice) & is_open)
    return tl.where(fits, stays_K, has_room_K)


@triton.jit
def _reach_of(groups_K, binds_K, takes_K, room_G, group, TOP_G: tl.constexpr):
    """The most free experts that a token can have within its limit if it uses each group, or -1 if it may not."""
    is_used_G, free_G = _by_group(groups_K, binds_K, group) > 0, room_G - _by_group(groups_K, takes_K, group)
    own, other = free_G[:, :, None], free_G[:, None, :]
    is_ahead = (other > own) | ((other == own) & (group[None, None, :] < group[None, :, None]))
    rank_G = tl.sum((is_ahead & ~is_used_G[:, None, :]).to(tl.int32), 2)
    spare = tl.maximum(TOP_G - _total(is_used_G, 1), 0)
    is_best_G = is_used_G | (rank_G < spare)
    instead = tl.where(spare > 0, free_G + _total(is_used_G | (rank_G < spare - 1), free_G), -1)
    return tl.where(is_best_G, _total(is_best_G, free_G), instead)


@triton.jit
def _by_group(groups_K, counts_K, group):
    """How many of each token's choices that count lie in each group."""
    return tl.sum(((groups_K[:, None, :] == group[None, :, None]) & counts_K[:, None, :]).to(tl.int32), 2)


@triton.jit
def _total(counts, values):
    """Each row's sum of the values that count, as a column."""
    return tl.sum(tl.where(counts, values, 0), 1)[:, None]


@triton.jit(do_not_specialize=["round"])
def _update(
    states, pooled, counts, round, loads, step_tokens, drift_and_gain, dither,
    E: tl.constexpr, K: tl.constexpr, WIDTH: tl.constexpr,
):  # fmt: skip
    """From a round's counts and state, the next round's state. A round without tokens changes nothing."""
    expert, bin = tl.arange(0, WIDTH), tl.arange(0, BINS)[None, :]
    real = expert < E
    old = states + round * ROWS * WIDTH + expert
    new = old + ROWS * WIDTH
    pooled += (round * WIDTH + expert[:, None]) * BINS
    found = tl.load(counts + expert[:, None] * COUNTS + bin).to(tl.float32)

    counts += expert * COUNTS
    given = tl.load(counts + DRAWN) - tl.load(counts + REFUSED) + tl.load(counts + TAKEN)
    tl.store(loads + expert, tl.load(loads + expert) + given)

    # The load from now on that would end the step level.
    load = tl.sum(tl.where(bin < BINS_A_SIDE, found, 0.0), 1)
    share, demand = tl.sum(load) / E, tl.load(old + DEMAND * WIDTH) + load
    step_share = tl.load(step_tokens).to(tl.float32) * K / E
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
    dither *= tl.maximum(tl.load(drift_and_gain + 1), 1.0)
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
def _finish(drift_and_gain, drift, demands, E: tl.constexpr, WIDTH: tl.constexpr):
    """A layer gets more than the least dither for as long as it overflows."""
    expert = tl.arange(0, WIDTH)
    demand = tl.load(demands + expert, expert < E, 0).to(tl.float32)
    assignments, gain = tl.sum(demand), tl.maximum(tl.load(drift_and_gain + 1), 1.0)
    overflow = tl.sum(tl.maximum(demand - assignments * OVERFLOW_SHARES / E, 0.0))
    tolerated = tl.maximum(assignments * TOLERATED_SHARE, OVERFLOW_BY_CHANCE * E)
    gain *= tl.minimum(tl.maximum(overflow / tolerated, GAIN_CHANGE_MIN), GAIN_CHANGE_MAX)
    tl.store(drift_and_gain, tl.load(drift))
    tl.store(drift_and_gain + 1, tl.minimum(tl.maximum(gain, 1.0), GAIN_MAX))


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
