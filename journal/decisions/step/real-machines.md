# Real machines

**The problem.** On loopback a step is nearly all arithmetic. On one-core VMs it is a fifth arithmetic. Every figure
here is the median step of one run of 14 to 160 steps, on machines whose runs differ by about a tenth for no reason, so
only large differences mean anything. The runs are in `bench/records/machines/` at `4a595146`.

## First guess: bytes

The bare exchange of a step took 1.18 s on 128 machines, of which 0.32 s is there with no rows at all. So bytes looked
like the thing to cut.

| Option | Result | Kept |
|---|---|---|
| Shrink bf16 rows without loss: one exponent a block, three bits a value | 27% fewer bytes; 2.10 → 1.95 s on 31 machines, for 0.08 s more arithmetic | Yes, between machines; `TRIMTAB_SHRINK` overrides |
| 8-bit rows | Built later: 1.59 and 1.49 s against 1.74 and 1.71 on 128 machines ([rows.md](rows.md)) | As an option |
| CUBIC in place of BBR | 1.77 s, against 1.70 and 1.91 for BBR | No |
| Arithmetic at the lowest priority, so that the tunnel runs first | 2.06 s against 1.95 | No |
| Two hops on 125 machines | 2.30 s against 2.51 direct, with 1.7 times the bytes | Yes, once [more runs](waves.md) agreed |

That last row refutes the guess: far more bytes, and no slower.

## Second guess: slow machines

Speeds ran from 0.55 to 2.3 times the median. Draining the two slowest of 31 left the step at 1.96 s. Letting work follow
speed in full proportion took 128 machines from 2.45 to 2.44 s. It does its job for a machine that *stays* slow: a busy loop
beside one host cost 1–8%, where a halved host would otherwise set the pace of all. But it was not the bottleneck either.

## Third guess: the rounds for counts

`count_lag = 2` steers in groups, with no global round between slices. It took 2.56 s against 2.45, and dropped 0.047%
against 0.023%. Its held-out loss was 2.427 against 2.508. That is one seed, but it is more than seeds differed by in smaller
jobs (up to 2%), and deserves a study.

## What the trace showed

Over a whole step the work is even: the median host computes for 0.50 s and the busiest for 0.56 s. But in each phase
*some* host takes two to three times the median, and it is a different one nearly every time. The machines share hardware, and are
held up at random for tens of milliseconds. Every collective waits for the worst of 128 draws, and those add up to 1.2 s.

No division of work can fix a delay that is not known in advance. Slack can: two half-batches in flight, so that a host
works on one while it waits for the other. It doubles the messages, which is why it should come with two hops. Built later: [waves.md](waves.md).

## Three hundred machines, and links that really fail

Above 256 machines this network opens a path on first use, and a few took longer than the 6 s that a link is given.

- **Returning hosts starved the job.** A host with a bad link sat out 20 s, came back, ended the running epoch by being
  added, and then failed the next. The first step took 11 epochs and over a minute. Now a job grows only after its epoch has saved
  a step, and the wait is 2 s for each host of the job, since a retry costs them all and one host adds little. In the one run
  since, no link failed at the start, so the gain is not measured.
- **Losing one machine changed everybody's peers.** Ranks were the sorted list of hosts, so one gap shifted the whole grid,
  and each attempt opened thousands of new paths. Recovery took 31 s, and over 37 s.

## Keeping the peers

I thought that stable ranks would do. Counting says that they do only at lucky sizes, since the grid's width and the
butterfly's radices were chosen anew for each size. Pairs that are new after a loss, by a model of the schedules:

| Hosts | Pairs, about | Sorted ranks | Last rank into the gap | And a fixed shape (kept) |
|---|---|---|---|---|
| 290 | 5,000 | 3,426 | 3,113 | 257 |
| 299 | 5,000 | 1,742 | 48 | 259 |
| 1,000 | 31,000–35,000 | 8,244 | 66 | 126 |

- **Seats.** A host tells a new leader its last rank, so the store need not hold 1,000 names in every commit.
- **The shape.** The grid's width is a power of two, the butterfly is always base 4, and partners for saving differ by a
  power of two. A short last block has stand-ins, which costs up to one more hop a round. The width still doubles
  between 128 and 129 hosts, and between 512 and 513; crossing there opens many paths.
- **Pieces.** A home is `piece % hosts`, so most move when a host is lost. Homes that move little would have to stay even
  in every layer too, and take a table. Instead each piece is read where it lies, and one all-to-all takes it home.
- **First contact** gets 6 s more for every 64 hosts. A peer that was linked in the last 15 s gets nothing more, so a cut is found as
  fast as before. All links open at once, and are pinged every 10 s, lest the early ones go cold while the last is awaited.

On 290 machines, with all of it at once (`20122db`), no epoch failed but by a planted fault:

| | Before, on 300 | Now |
|---|---|---|
| Submission to the first step, all paths new | over a minute in one run of two | 5.6 s |
| A machine destroyed: from the step before to the step after | 31 s; over 37 s | 9.8, 8.9 and 9.4 s, of which 4 are the silence |
| The leader frozen, to the first step computed under the next | not tried | 10.9 s |

No first contact can have taken 6 s that day, so the longer patience has only been used in the simulator, and I cannot say
how the gain divides among the other changes. A step took 2.37 s in two waves, and 2.84 s in one (60 and 22 steps).
These runs' digests were not compared with a clean run's. Those of 180 processes in two hops, with one killed and taken back, equal one host's.

## 872 machines

I expected about 2.5 s a step, since 299 machines had been no slower than 128. **That was wrong.** One build (`0364a96`), 512 experts:

| Machines | Step | Arithmetic | Moving bytes | Idle | Bytes a host |
|---|---|---|---|---|---|
| 128 | 1.79 s | 0.48 s | 0.12 s | 1.15 s | 101 MB |
| 872 | 5.86 s | 0.45 s | 0.18 s | 5.27 s | 112 MB |

Not arithmetic, not bytes, and not the leader, at 4% of a core. One step took 2.6 s and another 9.7 s, on the same work, so the schedule itself
allows at least the former. That fits the worst of 872 draws in every round. It also fits a shared network that is full, at 98 GB a step, or
shared processors. I took neither a trace nor a floor at this size, so I cannot choose; they are the first things to run next time.

Keeping the peers held: 5.6 s from submission to the first step, no failed link, and 13.3 s across a destroyed machine.

**Why not 1,000, or 100 steps.** Machines are paid for while they start, and each further 128 took longer to come: 300 s at first, 490 s at the last. I
stopped growing where six minutes were left to run in, which would have done for 100 steps at the speed that I expected.

**The floor, again.** On 128 machines the step now takes 1.79 s, and that hour's floor was 2.01 s in two hops and 1.79 s direct. Much of
the move from 2.1 times to 1.0 is the floor's: the direct exchange alone has measured 0.86, 1.18 and 1.47 s on three sets of machines, the first with a sixth fewer bytes.

**`count_lag = 2`, again,** took 1.66 s against 1.79, but 1.78 against 1.74 over the first 40 steps: no clear gain. Its held-out loss was
again the lower, 2.325 against 2.420, with the same seed on a smaller sample.

**A bug that only unequal machines show.** Three machines had 12 GiB and the rest 4. The scheduler finds the fewest hosts that could hold a job, here the
large ones, and then asks that much memory of every host. So tide-128 ran on three. These runs set `min_hosts` to get round it. It is fixed since: see [scheduling.md](../scheduling/scheduling.md).

## An option for 1,000

With more hosts than experts, each run of about 128 hosts could borrow all experts and trade rows only among itself. By
arithmetic that adds 5 MB a host of weights and gradients, and saves the second hop's 50 MB. The plan already lends experts by
the block. I put it off because 299 machines were no slower than 128. 872 showed that to be wrong, and it is now built, with groups of about 32:
[zones.md](zones.md).
