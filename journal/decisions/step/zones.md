# Zones: the experts come to the rows

**Problem.** On separate machines a step took 0.99 s on 32 hosts, 1.79 s on 128 and 5.86 s on 872, with the same work for
each host ([real-machines.md](real-machines.md)). In the trace at 128 the sums for steering waited about 14 ms each, and the
all-to-alls 66 to 208 ms: each follows a long piece of work, and ends when the slowest of *all* hosts has done it. Above 64 hosts
rows also travel twice. Four jobs of 30 hosts side by side were as fast as one alone, so small parts need not wait for each other.

## Options

| Option | Bits | Why, or why not |
|---|---|---|
| Let the plan put each block near its senders | Unchanged | A block of 512 places has rows from 32 hosts on average, but from anywhere if its expert is rare. A host's peers would differ from step to step, and the counts do not say who they are. |
| Independent replicas, each with its own capacity, as DeepSpeed's `ep_size` has | Depend on the hosts | Breaks the first rule, and caps for parts of the batch drop tokens that a global one keeps. |
| **Cut blocks at edges that the job fixes, and let hosts group along them** | New, for large jobs | **Built.** |

A *zone* is a run of packs with queues of its own; the job file fixes how many. A *district* is a part of the hosts that holds whole
zones and a copy of every expert; the number of hosts fixes how many. Steering and capacity stay global, so routes and drops are
as before: only the edges of blocks move. After five steps of tide-128 the loss, the held-out loss and the share dropped agree to four places.

## Choices within it

- **Districts are ranks modulo their number, not runs of ranks.** With runs, a lost host moves half the edges and gives most hosts new
  peers, which is what once cost 31 s on 300 machines. Now only the last rank moves. The price is that ranks no longer follow the
  order of the batch, so the scan has counts for each zone: four times the words at 128 hosts, most of them zeros that pack to nothing.
  Where the number of districts halves (below 768, 384, 192, 96 and 48 hosts, if the job has that many zones), one loss does open many
  paths, as it does where the grid halves its width. What that costs on real machines is not measured.
- **Homes are dealt district after district.** Dealt by rank, 512 experts on 1,000 hosts would all have been at the first half of the
  places, and each district would have lent half its work.
- **Weights and gradients have a lane of their own**, and go layer by layer beside the waves. Only the first layer's gradients are waited
  for with nothing else to do.
- **A district may have too much.** The last zones lose most to capacity, so under a weak controller the first are heavier, and the
  promise of 1.3x would break. Every host sees all zones' counts, so where a district's mean passes 1.1 times the job's, all hosts plan
  that layer of that wave together, as before. The ceiling for fast hosts is reckoned from the job's mean, not the district's.
- **The default** wants 786,432 tokens a zone, and 12 rows from each zone for every unit of an expert's width. By arithmetic the copies
  cost as many bytes as the second hop at 3.4. tide-128 gets 4 zones, and the 512-expert job on 1,000 hosts 32. With 4,000 experts it gets
  only 4, of 250 hosts each. These thresholds, and the 24 hosts of a district, were not searched.

In the same change the last slice's statistics began to travel with the counts, which takes a wave from five global rounds a layer to
four, and groups that steer apart began to pack theirs. Neither was timed alone.

## Measured

tide-128 on an idle Zen 3 with 32 cores; before (`00477e2`) and after (`a78f0b4`) in turn, three rounds of 4 to 7 steps
(`bench/records/zones.jsonl`). The emulated hosts have a quarter of a core each, and their times are divided by four.

| | Before | After | Gain in each round |
|---|---|---|---|
| Bytes a host, between addresses | 101 MB | 67 MB | |
| Emulated machines: a 30 ms stall a second, 150 MB/s | 4.03, 3.80, 3.84 s | 3.25, 3.00, 3.19 s | **1.24, 1.27, 1.20** |
| of which waiting | 2.21, 2.18, 2.24 s | 1.42, 1.47, 1.61 s | |
| The same with no stalls, 1,000 MB/s | 2.35, 2.16, 2.15 s | 2.06, 2.03, 2.08 s | 1.14, 1.06, 1.04 |
| 128 processes on loopback, thousand tokens/s | 515, 617, 653 | 702, 665, 631 | 1.36, 1.08, 0.97 |
| 32 processes: zones, but one district | 552, 603, 666 | 613, 599, 567 | 1.11, 0.99, 0.85 |

The last two rows are within that machine's drift: dense work, whose code is the same, moved as much. In the last, time in experts over time in dense work
was 1.37–1.48 before and 1.43–1.45 after, so the shorter queues cost nothing that I can see. Memory did not grow at 128 hosts (247–254 MB against 261–273).

**One host at half speed**, among 128 emulated ones with no stalls and fast links (`a15de83`, an idle machine, one run of 14 steps each).
Work moves only within its district, which is enough, but the pace takes about eight steps to settle. The digests are equal.

| Mean step | All hosts alike | One at half speed | Cost |
|---|---|---|---|
| Steps 3 and 4 | 2.09 s | 3.00 s | 43% |
| Steps 5 to 8 | 2.13 s | 2.40 s | 12% |
| Steps 9 to 13 | 2.11 s | 2.10 s | **none seen**, against an aim of 15% |

Runs of one setting differed by up to 9% above, so a cost of a few percent would not show.

All 160 steps of tide-128, on 128 processes at `546537c`, dropped 0.026% with the busiest host at 1.03x in the worst step. No step sent
8% more bytes than the median, the shift included, so under `steer` the districts seem never to have had to share.

## Not measured, and one warning

**Districts have not run on 128 real machines, or on more.** The race was scripted, but the machines failed to start, and the attempt used up
the machine time that was left. `bench/emulate.py`, which `a3b4286` still has, was written in their place. Its stalls are my guess, its links have no
delay, and it waits about twice as long as the real machines did, so it ranks designs and no more.

The one trial on real machines went the other way. In a rehearsal on four, forced into two districts of two, a step took **0.85 and 0.81 s
against 0.60** (five steps each). On loopback that shape showed no such waiting. A pair cannot pass work to the other pair, and sends all its rows down one
connection; I suspect the latter, but did not find out. Neither holds for 24 hosts or more, so the default stays.
`exchange.district_hosts` above the number of hosts turns districts off without changing a bit, and is the first thing to try if real machines disagree.

I do not expect this alone to bring 872 machines from 32% to 70%. Sixteen rounds a step for steering, and the dense sum, still need every host.

`bench/records/zones.jsonl` has since been deleted. Commit `4a595146` still has it.
