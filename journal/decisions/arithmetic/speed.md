# Speed outside the kernels

[kernels.md](kernels.md) has the arithmetic. This is about the rest of a step. Figures are for tide-8 on an
otherwise idle Zen 3 VM (AVX2) unless they say otherwise; results are in [docs/reference/performance.md](../step/performance-of-the-streaming-step.md).

## The baseline lost its time to page faults

At `feede48` a step of 1,640 ms had 377 of waiting, though loads were within 1.2%, and on a Zen 5 VM the kernel took
a fifth of the processor time. I had expected copies and barriers. It was memory: a step frees and takes again some
140 MB of parcels, glibc hands them back each time, and on a VM a fresh page costs a fault in the guest and often
another in its host. Faults hit hosts unevenly, so they showed up as waiting.

| Option | Minor faults in 16 steps of tide-4 | Goodput, 20 steps |
|---|---|---|
| glibc | 661,000 | 159,461 |
| mimalloc, which purges after 1 s (`c3df090`; it also pins hosts to cores) | 238,000 | 190,539 and 199,327 |
| mimalloc with a long purge delay (kept; 3 s since [waves](../step/waves.md)) | 9,000 | not timed alone |
| A pool of our own, through `Bytes::from_owner` | not built | |

A pool would need no `unsafe` call to set an option, but it would have to reach into the transport's decoder and the
row packer too, and would do nothing for the saver.

**Huge pages** are mimalloc's default, and I assumed that they would help. Three alternating runs each:

| | Goodput | Peak memory, MB |
|---|---|---|
| With | 121,746, 145,911, 129,667 | 267, 265, 268 (and 293 in a run of the commit before) |
| Without (kept) | 133,410, 134,975, 135,587 | 226, 251, 227 |

No gain that this could resolve, and on the busy Zen 5 VM the first step came after 5.0 to 11 s with them and 1.8 to
4.1 s without. (Those goodputs are low for the reason given last.)

Large jobs [have since got them](../step/hiding-the-exchange.md#huge-pages-and-the-priority-of-replays).

**Token files** were read through their maps. Each fault maps whole large folios of the cache, so 290 MB of a corpus
that all hosts share counted toward every host's resident size: 533 MB. With `pread` it is 258–281 MB.

**Shards** went through the page cache, though nearly all are removed unread two steps later. On the Zen 5 VM, 7.6% of
all samples were the kernel clearing fresh pages for those writes. They now use `O_DIRECT`, where the file system has
it. On the Zen 3 VM I could see no difference (124,208–137,738 before, 121,746–145,911 after), so the profile is the
only evidence for it.

## What "waiting" means

At first it was the time that a lane spent blocked. But on one core the thread that moves bytes runs exactly then, so
copying counted as waiting and the exchange looked like 20 ms. Now waiting is the part of a collective in which the
process used no processor. The exchange is 70 ms, 5% of a step.

The rest is jitter. In a trace of 18 steps the eight hosts' totals were alike (experts 615–631 ms, dense 371–382), and
yet each waited 150–170 ms a step: in any one phase somebody is a few percent slow. By collective:

| Waiting after | ms a step |
|---|---|
| Attention, at the first slice | 5 and 26 |
| The other 14 slices, and the two scans | 3 |
| Writing rows | 4 |
| Experts forward | 15 and 11 |
| The head | 36 |
| Experts backward | 30 and 13 |
| Attention backward | 6 and 9 |

So steering's rounds, which I had feared, cost next to nothing here; the long phases do. Hiding them needs a second,
independent stream of work. Halves of the batch are not independent: a block of an expert's queue mixes rows from many
hosts, and a pack holds every slice. That was true only of the units as I had cut them: see [waves.md](../step/waves.md).

## A regression that only another processor showed

Between `c3df090` and `7a4f17e` experts went from 660 to 1,055 ms, with the same digests. A change that had measured as a
gain made AVX2's sums spill to the stack in the release build; `17c7c7b` fixed it. Development was on AVX-512, so time
the whole program with `TRIMTAB_SIMD=avx2` too.
