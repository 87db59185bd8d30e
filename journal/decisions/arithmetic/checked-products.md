# Checked products, and marks

**The problem.** We stopped a computing thread with `ptrace`, flipped one bit of one vector register, and compared the job's digests with a clean run's. Of 95 flips in the integer kernel, 24 saved a wrong step, and
[the sample](silent-data-corruption.md) caught none. A host that did fail a checksum was only set aside, so its job could end with a wrong digest, no mark and a clean `verify`. A job with its own model was never marked.

## The kernel

We had rejected checksums of products because rounding needs a tolerance. That was wrong for our kernel, whose sums are exact integers until they are scaled. They add up to `Σk (Σi a[i][k]) (Σj b[k][j])`, modulo 2^32.

| Option | Verdict |
|---|---|
| Freivalds' test on the scaled results | Each span has its own scales, so it needs a tolerance, and low bits get through. Not built. |
| Sum the factors within each product | It needs no memory, but sums the weights again for every use. By counting cycles, that alone is 4% for an expert chunk of 32 rows. Not built. |
| **Sum each panel of a factor when it is packed** | The sums take two more rows beside the scales, which adds 3 to 5% to packed weights. They also cover a packed factor while it waits in memory. |
| Leave the scaling to `f32` unchecked | It takes about a tenth of the kernel's time, so flips would fall there. |
| **Scale twice, and compare** | Empty assembly statements keep the compiler from merging the two. A sum joins the checksum between its two uses, and the stored result is compared after the store. |
| Pack each factor twice | Packing is 3.3% of an ocean step, which no longer fits in 5%. It was [built later](../../bugs/arithmetic/e11-e12-e13-unchecked-arithmetic.md). |

`check.rs` sees only vectors of `i32`, so a format of 8 or 7 bits needs only its own `factor_sums.rs`. A product that fails unwinds the thread, and the step reports it like damaged memory.
A flag would have needed every caller to look, among them the replay of Muon's updates.

### What it catches

| The thread was in | Flips | Wrong step saved |
|---|---|---|
| The integer kernel, before | 95 | 24 |
| The integer kernel | 428 | 0 |
| Other vector arithmetic, which includes packing | 250 | 9 |

Of the last 114 flips in the kernel, for which we counted that, 67 had the step repeated.

We expected every flipped bit of a packed factor to be caught, and the first test found one that was not, in the padding of a block. Errors can cancel. In Winograd's form, a flipped sign adds 2^15 for some rows and subtracts it for others,
and beside padding those terms all have one size.

### What it costs

All figures are from a Zen 5 whose other cores were overloaded. These are medians of 301 alternating pairs in one process, over the old time.

| Rows × depth × columns | First build | Rows unrolled by hand, and sums prefetched |
|---|---|---|
| 128 × 1,024 × 1,024, the kernel alone | 1.06 to 1.07 | 1.04 to 1.05 |
| 128 × 1,024 × 128, packing the left factor | 1.09 to 1.11 | 1.06 to 1.07 |
| 128 × 256 × 1,024, packing both | 1.09 to 1.12 | 1.11, and 1.09 once each panel was summed right after its packing |
| 128 × 64 × 128, the kernel alone | 1.11 to 1.15 | 1.10 |

In the first build the compiler kept the loop over a tile's rows, and moved all sixteen sums to memory for it. Shallow products pay most, since the second scaling costs the same for half a span.

`bench/step_cost.py --rounds 9` timed whole steps in turns, with equal digests. Since single runs differed by 20% and more, we also ran the two programs at once on one core, three times.

| Widths of | Old, mean and worst | New, mean and worst | Cost in turns | Cost on one shared core |
|---|---|---|---|---|
| tide | 0.583 and 0.635 s | 0.610 and 0.635 s | 4.6% | 3.6, 2.7 and 3.8% |
| ocean | 1.523 and 1.883 s | 1.527 and 1.756 s | 0.3% | 1.4, 0.4 and 4.6% |

In nine more turns, in which tide's steps took from 0.49 to 1.19 s, the medians rose by 6% for tide and 6% for ocean. Over all eighteen, the means rose by 4.5% and 3.7%.
With `TRIMTAB_SIMD=avx2`, the shared core gave 4.1, 4.8 and 4.5% for tide, and 5.0, 4.0 and 3.6% for ocean.

### What it costs in a release build

Those figures are from the dev profile. On another machine, a release build without link-time optimisation took 2.98 to 3.22 s for an ocean step, against 2.47 to 2.85 s with thin LTO and no checks.
We suspected rolled loops and spilled sums, and were wrong. On all four x86 paths the checked kernel costs about 6% more than the old one, and 10 to 13% at a depth of 64, with or without a second round of optimisation.
Each vector of sums needs five more instructions. Packing small matrices costs 20 to 35% more. Profiles of whole jobs did show three other losses.

| Change | What it gains by itself |
|---|---|
| **Prefetch the next weights' scales and offsets with their words** | With the right factor flushed from the caches, 64 × 1,024 × 256 goes from 1.09 to 1.00 of the old time on AVX2, and from 1.05 to 1.02 with VNNI. Nothing if it is cached. |
| **A plain loop in `squared_norm`** | Its `for_each` was no longer inlined, and so was scalar. That was 0.4% of an ocean job. |
| **`#[inline]` on `Random::new` and `fork`** | 0.4% of a tide job, which hashes every assignment. |
| Prefetch the left factor's scales too | Nothing. |
| Two chains of comparisons, a row scaled in stages, or eight words in each turn of the loop | Nothing, or up to 4% slower on small products. |
| Sum each panel of a left factor right after packing it | Less than the noise. |

We then ran the three programs at once on one core of the busy Zen 5, with equal digests. These are the extra samples in user space over a whole job of `bench/step_cost.py`, for each run.

| Widths and path | Before the three changes | After |
|---|---|---|
| ocean | 1.7, 5.6 and 5.1% | -0.3, 5.0 and 3.5% |
| tide | 5.4, 7.6 and 7.7% | 4.8, 6.3 and 5.8% |
| ocean, `avx512` | 3.9% | 2.0% |
| ocean, `avx2` | 7.2% | 5.1% |
| tide, `avx2` | 7.0% | 7.3% |

So tide's widths miss the aim of 5%. We could not reproduce the other machine's gap. Part of it may be chance: the time spent on `checking` ran from 0.2 to 0.9 s for the same three ocean steps of one program.

## Marks

We used to hold that a failed checksum casts no doubt on saved steps, since it was caught in time. But whatever flips a weight also flips activations, which have no checksum. It now counts as a finding against the host, which marks every job that the host has helped compute.

| What to do with that host | Verdict |
|---|---|
| Quarantine it | One flipped bit would take a machine away until an administrator acts, and stall a small pool. |
| **Check all its units** | A host that keeps erring is then quarantined at its next wrong unit. Its neighbour has twice the work. |
| Also report half the speed for those two, so that they get fewer tokens | The leader would then leave them out as slow. Not built. |

A job's own code could frame any host, so its findings are stored in that job's record, and mark nothing else. The same goes for a dispute between two hosts.

Naming the pool in each manifest would tell its hosts from another pool's. But a pool's id changes with its secret, which would then clear every mark.
Instead a job that arrives from another pool brings its marks, and its list of contributors starts afresh.
