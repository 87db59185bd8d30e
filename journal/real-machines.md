# Real machines

**The problem.** On loopback a step is nearly all arithmetic. On one-core VMs it is a fifth arithmetic. Every figure
here is the median step of one run of 14 to 160 steps, on machines whose runs differ by about a tenth for no reason, so
only large differences mean anything. The runs are in `bench/records/machines/`.

## First guess: bytes

The bare exchange of a step took 1.18 s on 128 machines, of which 0.32 s is there with no rows at all. So bytes looked
like the thing to cut.

| Option | Result | Kept |
|---|---|---|
| Shrink bf16 rows without loss: one exponent a block, three bits a value | 27% fewer bytes; 2.10 → 1.95 s on 31 machines, for 0.08 s more arithmetic | Yes, between machines; `TRIMTAB_SHRINK` overrides |
| 8-bit rows | Not built: half the bytes, but other bits and an accuracy study | |
| CUBIC in place of BBR | 1.77 s, against 1.70 and 1.91 for BBR | No |
| Arithmetic at the lowest priority, so that the tunnel runs first | 2.06 s against 1.95 | No |
| Two hops on 125 machines | 2.30 s against 2.51 direct, with 1.7 times the bytes | The switch stays at 160 until more runs agree |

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
works on one while it waits for the other. It doubles the messages, which is why it should come with two hops. **Not built.**

## Three hundred machines, and links that really fail

Above 256 machines this network opens a path on first use, and a few took longer than the 6 s that a link is given.

- **Returning hosts starved the job.** A host with a bad link sat out 20 s, came back, ended the running epoch by being
  added, and then failed the next. The first step took 11 epochs and over a minute. Now a job grows only after its epoch has saved
  a step, and the wait is 2 s for each host of the job, since a retry costs them all and one host adds little. In the one run
  since, no link failed at the start, so the gain is not measured.
- **Losing one machine changes everybody's peers.** Ranks are the sorted list of hosts, so one gap shifts the whole grid,
  and each attempt opens thousands of new paths. Recovery took 31 s, and over 37 s. Ranks should keep their seats, with the last
  one moved into a gap, and a link that has never been up should get longer while both ends still answer the leader. **Not
  built**, and the reason that 1,000 machines have not been tried.

## An option for 1,000

With more hosts than experts, each run of about 128 hosts could borrow all experts and trade rows only among itself. By
arithmetic that adds 5 MB a host of weights and gradients, and saves the second hop's 50 MB. The plan already lends experts by
the block. Since 299 machines were no slower than 128, it has not yet been needed.
