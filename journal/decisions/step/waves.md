# Waves: something to do while waiting

**Problem.** tide-8 spent a fifth of each step at barriers with loads equal to within 3%, and 128 machines spent three
quarters. Traces showed why: in every phase some host is slow, and it is another one each time
([speed.md](../arithmetic/speed.md), [real-machines.md](real-machines.md)). No plan can know whom in advance.

## Options

| Option | What it can hide | Price | Built |
|---|---|---|---|
| Put off the weights' gradients, and compute them while waiting | Waits in the backward pass only | Storing the experts' activations: 134 MB a host | No |
| Start on blocks whose rows have all come | Part of three waits, on few hosts; a block has rows from 32 hosts of 128 | A streaming exchange | No |
| Parts of the batch that go through the layers side by side | Every wait but the last | New units, so new digests; a set of messages for each part | **Yes** |

I had written that halves of a batch are not independent. They are, if the job file says so: packs are dealt round the
waves, a wave takes a run of the slices, and blocks are cut within a wave. Steering and capacity go from one wave to the
next as they already went from slice to slice, so canonical order keeps its meaning and the drops their rule. One wave gives
the old digests, which I checked on tide-8 (`84e2ba629cd1` at step 24, before and after).

The number of waves has to be a key of the job, `exchange.waves`, and not a choice of the hosts, because it moves the
edges of blocks.

**Taking turns.** If two waves share a thread task by task, they reach their exchanges together and nothing is hidden. If the
first always has priority, it finishes early and the second waits alone. So a wave keeps the thread until its next
exchange. Routing a slice and writing rows go out of turn, since all other hosts are waiting for them.

## On one machine

tide-8 on a Zen 5 VM with other work on its other cores; two runs of 24 steps each. [docs/reference/performance.md](performance-of-the-streaming-step.md)
has an idle machine.

| Waves | Median step, ms | Waiting, ms |
|---|---|---|
| 1 | 639, 691 | 148, 197 |
| **2** | 574, 581 | 104, 105 |
| 3 | 565, 567 | 90, 76 |
| 4 | 580, 566 | 73, 95 |

What is left is no longer at the barriers of the slowest host, which in traces is busy about nine tenths of the time. The
others wait because that host was slower over the whole step.

## On 127 machines, where I expected most

Median step in seconds; one run each, of 10 to 14 steps (`bench/records/machines/waves.jsonl`).

| Waves | Direct | Two hops | Two hops, arithmetic at the lowest priority | The same, steering in groups |
|---|---|---|---|---|
| 1 | 2.64 | 2.24 | | |
| 2 | 2.67 | **2.12** | 2.17 | 2.23 |
| 4 | 2.97 | 2.27 | | 2.22 |

I had guessed 1.6. The route mattered more than the waves did. The machines were idle half of the time, with any number
of waves, and four jobs of 30 hosts side by side were as fast as one alone (1.57–1.73 s against 1.62), so neither processors nor a shared
wire is the limit. My reading, which fits these but is not proved: a wave must pass about 30 rounds one after another, each
round needs every host to be awake, and a machine that is held up is held up for all waves at once. Then only fewer rounds
help, or fewer hosts in a round.

That points to giving each run of about 32 hosts its own copy of the experts, so that rows stay among them, as DeepSpeed's
`ep_size` does. For tide-128 it would add 14 MB a host of weights and gradients and save the second hop's 45 MB. It pays only
where an expert is small beside the rows that it gets in a step. Built later: [zones.md](zones.md).

On 290 machines two waves took 2.37 s against 2.84 for one.

**Kept:** two waves from 65,536 tokens a step, and three from 196,608 up to 2,097,152. I first chose two throughout. Then on an idle Zen 3
three beat two in both rounds (260,000 and 229,000 tokens/s against 223,000 and 184,000, about half of it the machine's drift), and
waited 12–16% of a step against 16–22%. A third round put them level (203,000 and 205,000), and four waves waited least, at 8–14%.
Three have not been timed on separate machines, and the upper edge is a judgement. On 8 hosts,
one run each, a second wave took a step of 32,768 tokens from 132 to 136 ms, and one of 65,536 from 197 to 188.

**The price.** Smaller parcels leave more gaps in the heap, and tide-16's peak rose to 322 MB a host, past the aim of 300. The allocator kept
freed memory for 60 s. In 44 steps of two waves on the Zen 5 (one run each):

| Kept for | Peak, MB | Page faults a host | Median step, ms |
|---|---|---|---|
| 60 s | 316 | 67,000 | 659 |
| 4 s | 274 | 112,000 | 675 |
| 1 s | 254 | 238,000 | 707 |

It is now 3 s, with which 60 steps of three waves, on AVX2, peaked at 282 MB. The other price is paid by a thousand processes on one machine: see [crowding.md](crowding.md).

`bench/records/machines/waves.jsonl` has since been deleted. Commit `4a595146` still has it.
