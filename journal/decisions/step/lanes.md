# Lanes: fewer and larger messages

## The problem

A group of ocean-128 has 64 hosts, and a microbatch has 64 token chunks. Each host held one chunk of every microbatch, and so sent 35 kB to each of 63 others, four times in
every layer. Those are 65,000 messages in a step, and one costs such a machine 0.37 ms. Each routing round also waited for the slowest of all 64.

## Options

| Option | Finding |
|---|---|
| The network layer merges what waits for one peer | Built earlier. Two microbatches [seldom have a message ready at once](priorities.md). |
| Four microbatches advance in step and share each message | Not built. Every message would need a second index, microbatches of one partition cannot be routed together, and a lot could no longer give up a single one. |
| Larger microbatches | They change the bits. |
| **Each microbatch goes to a quarter of the hosts** | Built. A host then has four chunks of one microbatch, in place of one chunk of four. |

The last needs no new message. The step already allowed any hosts to hold a microbatch's tokens, so only the deal changed. All hosts still compute the experts of every microbatch.

The hosts fill the lanes in order, each with its share of the tokens, so only one at each boundary is in two. The timed version paired fast hosts with slow ones instead, which split more of them. Each host's total is therefore what it was. The microbatches
in flight are now always consecutive, since otherwise a slow lane could collect all of them, and four times its memory.

## Measurements

These are mean seconds a step on the rig (`bench/rig.py`, which commit `4a595146` still has), with 8 hosts and a build of the dev profile. Each row is one run, in which the number of lanes changed from step to step.

| Job | A message with one lane | In flight | Steps each | 1 lane | 2 | 4 | 8 |
|---|---|---|---|---|---|---|---|
| pond with hidden size 128 and 16 microbatches, like ocean-128 | 35 kB | 4 | 5 | 7.05 | 6.52 | **5.81** | |
| pond, like ocean-128 | 140 kB | 2 | 4 | **12.9** | 13.0 | | |
| pond, like ocean-16, while other work took a seventh of the cores | 140 kB | 8 | 3 | **9.8** | 9.9 | 11.0 | 11.4 |
| tide-8 on one machine, with no limits | | | 12 | **0.89** | 0.94 | 0.96 | |

**With ocean-128's size of message, the step is 1.21 times as fast.** With larger messages narrow lanes lose. A host with only one or two microbatches has nothing to do while their tokens travel, and
one that is held up stops its whole lane, which then ends the step alone.

So a group gets as many lanes as keep a message under 256 KiB, and only if it spans machines and is no pipeline. That gives ocean-128 four and ocean-16 one. On 16 real machines, one step of
ocean-16 with four lanes took 27.2 s, between steps of 24.7 and 24.8 s with one. **ocean-128 itself has not run with lanes.** The planner's estimate of time does not count them yet.
With [overlapping microbatches](overlapping-microbatches.md), which are gone, the limit was 384 KiB.

## Wrong guesses

- Lanes were meant to shorten the routing rounds of ocean-16, which on the rig take half of the forward pass. With two holders a round did take half as long. But one link then had to carry half of a
  microbatch, and the first head began no sooner.
- A first run showed two lanes 10% ahead for pond like ocean-128. It had one step of the baseline, which was the slow second step.
