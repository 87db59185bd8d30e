# A thousand hosts on one machine

**Goal.** The 512-expert job with 4,194,304 tokens a step should give the same digests on 128 and on 1,000 processes,
and the 1,000 should take at most twice as long a step.

```
trimtab run bench/tide.toml --set data.path=DATA --set model.experts=512 --set tokens_per_step=4194304 \
    --set steps=7 --hosts 1000 --threads 1
```

**Result: met, at 1.2 to 1.3 times** on an idle machine with 32 virtual cores (commit a15de83; 6 steps), and at 1.5 times on 16 cores
of a faster one whose other half was busy (b77bf25; 8 steps). The runs took turns, and every digest is equal.

| Median step | Idle: 128 processes | 1,000 | Ratio | Half busy: 128 | 1,000 | Ratio |
|---|---|---|---|---|---|---|
| First pair | 8.04 s | 9.67 s | 1.20 | 6.22 s | 9.65 s | 1.55 |
| Second | 6.45 s | 8.57 s | 1.33 | 6.30 s | 9.14 s | 1.45 |
| Third | 6.24 s | 8.19 s | 1.31 | 6.38 s | 9.85 s | 1.54 |

The idle machine was slow during its first pair. The slowest of its runs of 1,000 over the fastest of 128 is 1.55. The busy one was slower
that day than for the older figures, in which 128 processes took 5.4 s; against those it would be 1.8.

## Two misses first

**In one wave** (commit 5310701; 32 cores, with other low-priority work on about half of them). All seven digests are equal.
The time is a narrow miss, 2.1 times. No epoch was restarted.

| Processes | Start to step 1 | Steps 2–7, median (range) | Busiest host | Memory |
|---|---|---|---|---|
| 128 | 7.3 s | 4.2 s (4.0–4.3) | 1.03× | about 27 GB |
| 1,000 | 15.8 s | 8.8 s (8.1–9.7) | 1.06× | about 60 GB |

Two more runs of the 1,000, with builds running beside them, took 7.6–16.4 s a step and gave the same digests.

**With [waves](waves.md) it is a wide miss** (commit 764361f; 16 of those cores, the others busy; 6 steps, one run each; digests equal):

| Waves | 128 processes | 1,000 | Ratio |
|---|---|---|---|
| 2, the default | 5.4 s | 18.2 s | 3.4 |
| 1 | 5.2 s | 13.3 s | 2.6 |

Cores that are never idle have no waiting to hide, and a second wave adds half a million messages.

## Hubs and heads

A profile of that build gave the I/O threads half of the machine: 1.5 million messages a step at about 85 µs each. No function
stood out, and trivial ones such as `clock_gettime` ranked high: it is the price of waking a cold process. So I cut messages,
and left the transport alone.

Where hosts share cores only the *total* work counts, so an even spread of it, which the grid and the butterfly buy with many
messages, is worth nothing. I had planned three hops: 27 messages an exchange in place of 62, at three times the bytes. Letting
**eight hubs** relay for everybody takes 9 messages, and still only twice the bytes. Likewise **heads** add up each run of 32 ranks:
about 2 messages a host for a sum, in place of 15 for a short one and 124 for the dense gradient. Both are chosen when more than
256 hosts have one machine's address, which every member can see for itself. Three hops were never built.

Median step of 1,000 processes, one run of 4 to 6 steps each unless a range is given. The same setting varies by a tenth from run to run.

| | All hosts trade rows | In four [districts](zones.md) |
|---|---|---|
| Two hops, butterfly | 15.9 s | 12.7 s |
| Two hops, heads for short sums | 15.9 s | 11.1 s |
| 4 hubs, heads for all sums | 11.6 s | 10.6 s |
| **8 hubs** | 11.5 s | 8.2–11.1 s (six runs) |
| 16 hubs | 10.8 s | 10.2 s |
| 128 processes, for comparison | 6.7 s | 5.9–6.4 s |

The number of hubs hardly matters; eight in each of four districts is one for each of 32 cores. At the threshold nothing is lost:
260 processes take 6.36 s with hubs and 6.56 s without. At 128 nothing is gained (5.98 s; 5.92 with heads; 5.93 with hubs), and a
machine might well have 128 cores, which a few hubs could not feed. Killing a hub among 270 processes made that step take
14.5 s and the next 9.9, against about 7, and changed no digest.

Tried, and not kept:

- *Keeping freed memory for 20 s*, since a step outlasts the allocator's 3 s. Page faults fell from 6.5% of the profile to 4%, and the
  step from 11.5 to 11.1 s, which is within the noise. It cost 7 GB.
- *Ignoring measured speeds.* Here they mostly measure the scheduler, and range from 0.6 to 1.9. Once blocks follow them the busiest
  host has 1.24 times the mean, against 1.12 without. Short runs seemed to slow down as that set in, but over 13 steps it was 9.4 s
  with speeds and 9.9 s without. I had guessed wrong, and a special case was not worth it.

What is left, in core-seconds a step at 128 and at 1,000 (one profile each): training threads 78 and 102, I/O threads 16 and 51.
The 1,000 send 24 GB where the 128, whose districts are small enough to trade directly, send 11.

## What broke

**No step was ever saved.** Four to five seconds into every epoch some host was "lost", 42 epochs in a row. The hosts' logs
showed that they gave up on the server first: an epoch starts with tens of thousands of connections and a thousand busy
threads, and the server, with its fair share of a loaded machine, could not send 2,000 heartbeats a second. Every retry caused the
same burst.

- *Training at a lower priority* (`--nice`) was my first fix. Alone it did not help: at that hour the kernel's autogroup gave
  the whole cluster a few cores, and the burst is I/O threads, not training threads.
- *A longer silence* (`--silence`) also makes the heartbeats rarer. A host tells the server its own, so there is one setting.
  From 16 threads a core, the launcher gives half a second for each: 15 s here. A killed host is still noticed at once, by
  its closed connection; only a frozen one takes longer. A longer silence for everybody would have slowed every real recovery.

The runs above have both. I did not try the longer silence alone.

**Memory.** With 200 such hosts, each had 114 MiB resident, which at 1,000 would have filled the machine. About 40 MiB of it was the
rounding of transparent huge pages (75 MiB without). A host that has under 512 MiB to itself now turns them off.

**Waking less often.** `SCHED_BATCH` gave 7.2–10.3 s a step against 8.1–9.7, which is within this machine's noise.

**A limit that showed on the way.** With 131,072 tokens on 300 hosts, a host's share is 874 rows, and whole blocks could not be
dealt evenly: the busiest host had 1.35–1.44 times the mean. At 8,400 rows a host it had 1.06.
The scheduler now gives a job no more hosts than it has four blocks for, and says so. Smaller blocks would have slowed every
small job, to serve a shape that nobody would choose.
