# Capacity and spill

## The problem

trimtab promises that no host processes more than 1.3 times the mean. A bias cannot keep that promise alone:

- The first study saw single steps with a host above 2x even under `steer`.
- 512 whole experts on 127 hosts leave some host with five, which is 1.24x before any skew.
- With more hosts than experts, some hosts would have nothing to do.

## Capacity is global, and goes by canonical order

| Option | Why not |
|---|---|
| A cap for each sender (GShard, Megatron) | The result would depend on the number of hosts. It also drops under a perfect router: 10% at 4 assignments a sender and expert, by Poisson arithmetic. |
| Keep the highest scores | A later token could evict an earlier one, which leaks the future into training. |
| **One queue an expert over the whole batch, cut at capacity** | Chosen. The scan that sums the counts already gives each host its places, so it costs no message. |

Its price is that drops fall on the last slices. Sequences are dealt to slices in turn, so no host or source is singled out.

## The plan

Each figure is the busiest host over the mean (worst of 20 draws), and the mean number of experts whose weights
travel. Demand is log-normal with the given sigma, 65,536 rows a host, in blocks of 512.

| Experts, hosts, sigma | All at home | Repack whole experts, largest first | Spill, 0% slack | **Spill, 3%** | Spill, 10% |
|---|---|---|---|---|---|
| 512, 128, 0.05 | 1.10 | 1.01, 438 | 1.01, 75 | 1.03, 14 | 1.10, 0 |
| 512, 127, 0.05 | 1.32 | 1.21, 437 | 1.01, 76 | 1.03, 21 | 1.10, 5 |
| 512, 128, 1 | 6.0 | 5.4, 438 | 1.01, 99 | 1.03, 79 | 1.10, 59 |
| 512, 1,000, 0.05 | 2.3 | 2.3, 0 | 1.01, 817 | 1.03, 685 | 1.10, 565 |
| 4,000, 1,000, 1 | 14.1 | 13.1, 3,450 | 1.01, 770 | 1.03, 608 | 1.10, 468 |

Moving whole experts fails exactly when it is needed: one hot expert is more than a host's share. Spill pairs the
host most over its target with the one most under, and cuts the tail off its largest expert. A slack of 3% saves four
fifths of the borrowing in a normal step, and stays inside the 1.05x wanted over 100 steps. Planning takes 32 µs
at 128 hosts and 0.6 ms at 1,000.

## What was wrong at first

A lender rounded its excess *up* to whole blocks. That looked tighter, and passed every hand-made case. The property
test found 7 experts on 30 hosts where it failed: lenders ended below their targets, the borrowers filled up with
the difference, and the last lender had nobody left to lend to. Lenders now round down. Then, while any host is over its
target, another that has never lent is under it, and the bound follows.

## Slow hosts

Targets are in proportion to the speeds given, up to 1.25x the mean. At first only hosts below 75% of the median
were relieved, as a guard against noise; real machines turned out too varied for that, and the guard now sits with
the measurements. See [following-speed.md](../step/following-speed.md).

## The ledger

A tally is a count and a wrapping sum of a 64-bit hash of (token, expert). A sum rather than an exclusive-or, because
it then rides in the same integer reductions as everything else, and a row processed three times does not pass for
one. Drop records are stored by expert, as gaps between tokens, because an expert that overflows drops many.
