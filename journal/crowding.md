# A thousand hosts on one machine

**Goal.** The 512-expert job with 4,194,304 tokens a step should give the same digests on 128 and on 1,000 processes,
and the 1,000 should take at most twice as long a step.

```
trimtab run bench/tide.toml --set data.path=DATA --set model.experts=512 --set tokens_per_step=4194304 \
    --set steps=7 --hosts 1000 --threads 1
```

**Result** (commit 5310701; 32 cores, with other low-priority work on about half of them). All seven digests are equal.
The time is a narrow miss, 2.1 times. No epoch was restarted.

| Processes | Start to step 1 | Steps 2–7, median (range) | Busiest host | Memory |
|---|---|---|---|---|
| 128 | 7.3 s | 4.2 s (4.0–4.3) | 1.03× | about 27 GB |
| 1,000 | 15.8 s | 8.8 s (8.1–9.7) | 1.06× | about 60 GB |

Two more runs of the 1,000, with builds running beside them, took 7.6–16.4 s a step and gave the same digests. The ratio
has not been measured on an idle machine.

**With [waves](waves.md) it is a wide miss** (commit 764361f; 16 of those cores, the others busy; 6 steps, one run each; digests equal):

| Waves | 128 processes | 1,000 | Ratio |
|---|---|---|---|
| 2, the default | 5.4 s | 18.2 s | 3.4 |
| 1 | 5.2 s | 13.3 s | 2.6 |

Cores that are never idle have no waiting to hide, and a second wave adds half a million messages. Three hops would cut a host's
62 messages an exchange to 27, but add rounds, which is what real machines can least afford. I kept the default that suits those.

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

## Where the rest goes

At 1,000 hosts a step is about 900,000 messages, by count of the schedule. In a profile the hosts' I/O threads had 33% of the
machine and their training threads 43%; no one function of the I/O threads had over 3.2%, so it is the price of waking a cold
process for each message. `SCHED_BATCH`, to wake less often, gave 7.2–10.3 s a step, which is within this machine's noise. The next thing to
try is a tree for the short sums when hosts share cores: it has 2·N messages against the butterfly's 16·N, in more rounds.

**A limit that showed on the way.** With 131,072 tokens on 300 hosts, a host's share is 874 rows, and whole blocks could not be
dealt evenly: the busiest host had 1.35–1.44 times the mean. At 8,400 rows a host it had 1.06.
The scheduler now gives a job no more hosts than it has four blocks for, and says so. Smaller blocks would have slowed every
small job, to serve a shape that nobody would choose.
