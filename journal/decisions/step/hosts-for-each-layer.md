# One step for pipelines, spot machines and a thousand hosts

## The problem

Three goals needed the same code to change.

- **Large models.** Every host held all dense weights, and activations of every layer. abyss needed 80 GiB a host on any number of hosts.
- **Spot machines.** Any change of hosts discarded the step on all of them.
- **Speed.** A host of a large group trades tokens with every other, in every layer, and its messages get small.

Three separate answers would have been three steps to keep equal to the bit. The structure below is the one that they share:
*a step has replica groups, each of which is dealt microbatches, and in a group each layer has its own hosts.*

## Which hosts compute a layer

| Option | Finding |
|---|---|
| Whole layers for each stage, as in Megatron | abyss costs as much as 30.2 of its MoE layers, since the head costs 2.2 and the dense layer one. On 32 hosts with one stage each, the head's host would have 2.3 times the mean work. On 45 hosts nothing divides at all, and a loss changes the count every time. This was calculated and not built. |
| A line, on which each host has an interval | It is level on any number of hosts, but cannot express today's placement, which is the best for small models. |
| **A line, on which each run of hosts has an interval** | One run is today's step, and one run for each host is the line. Wider stages are there for networks whose pairs are slow. |

With the third, the busiest host of abyss has at most 1.06 times the mean work on 16, 32, 33 and 64 hosts, which `at_scale.rs` checks. A stage's experts are
whole, and Mixtral has only eight, so its share of the token chunks makes up the difference. A cut within 3% of a layer's end moves there.

## What followed from it

**Spans.** The first sketch moved only those token chunks whose host changes, at every layer, and kept a stack of half-finished passes for each chunk.
It is far simpler to cut every pass at every cut of any group, even where a chunk stays on its host. Each span is then a future of its own, which meets the
others only through messages. A job without pipelines has one span, and so takes exactly the path that it took before.

**Hidden states travel as `f32`.** They are 10 kB a token in abyss, against 2.7 kB for a row to an expert. Rounding them would change the bits with the
cuts, unless every job rounded at every layer. That would be a new arithmetic, and would need a study of loss.

**Owners do not follow the cuts.** If they did, a moved cut would move 12 bytes a parameter with their logs and partners, and the head's hosts would own
nothing. Instead an owner joins its chunk's tree as a root without a replica. With G groups that costs G messages where G − 1 would do. For abyss on 64 hosts
it is about 0.6 GB a host in a step of several minutes.

**Moving a cut forgets all replicas.** Keeping them needs each edge of a tree to know whether the child has the last copy. A whole copy costs only about one
byte a parameter more than a difference, once, so that was not built.

**The cross-check needs the weights.** The next rank no longer has a token chunk's layers. Sending them with each sample would cost 650 MB for abyss's head.
Checking on the same host would miss a host that is always wrong. So each span has its own ring, and where fewer than three hosts have a span, its
neighbours on the line hold its dense weights too. With three groups or more that costs nothing.

**Routing leaders move with the microbatch.** A partition had one leader for each layer, in the group of its first microbatch, so every round of its other
microbatches crossed between hosts and often between groups. Now one of the microbatch's own token holders leads, and passes the partition's progress on
in one message. The first version left the pooled margins out of that message, in the belief that they were scratch memory. Every number of hosts still agreed
with every other, and only the stored digests showed the mistake.

**A preempting task met a borrowed buffer.** Passing hidden states on is urgent, so it runs inside a dense task of the same thread, and both added up the
experts' rows in one thread-local buffer. The test of random jobs found that in its first run.

## Changes of hosts

The study before this work proposed fixed *seats*, and numbered *views* of them within a generation. That would have been a second kind of membership, with
its own fence, under the saver, the witnesses, repair and the mesh. A generation already is a numbered set of hosts with a fence, so it became the view.
What made it costly was that nothing outlived it, and that it began only when the last had ended.

- A planned change is a hand-over between two generations that overlap.
- After a sudden loss, the groups' finished work outlives the generation; see [lots](lots.md).
- Both fall back to a plain restart, which is unchanged.

## A question for separate machines

On one machine a cut costs a copy. Between machines, the model expects a line of abyss to need 45 MB/s each way between neighbours, and slow pairs are what
it has been most wrong about. Does a chain of 8-core machines sustain that, or must stages be wider? The smallest cluster that tells has two groups with
about one host for each layer of abyss's width: 16 machines, with abyss cut to six layers.

**It does not.** Each of 16 Zen 5 VMs sent bare TCP to both of its neighbours for 6 s, once.

| Streams a pair | Slowest of 30 directions | Median | Fastest |
|---|---|---|---|
| 1 | 17 MB/s | 77 | 194 |
| 4 | 29 MB/s | 101 | 235 |

A line runs at its slowest pair. The job had 4.85 billion parameters, 32,768 words and 262,144 tokens a step, in two groups of eight, with `int16` arithmetic
and encrypted links. Each row is one run, and both gave the same first digest. The second also had [priorities on the wire](priorities.md), so the rows differ in two things.

| Stages | Step | Seconds | Dense | Experts | Other tasks | Kernel | Waiting | Fullest host, and its plan |
|---|---|---|---|---|---|---|---|---|
| 8, of one host | 1 | 209 | 26 | 31 | 12 | 14 | 127 | 18.2 and 20.6 GiB |
| 2, of four hosts | 1 | 174 | 26 | 32 | 15 | 16 | 85 | |
| The same | 2 | 145, and 164 between the saves | 25 | 31 | 7 | 13 | 70 | 19.9 and 19.9 GiB |

The planner now prices a pair at 20 MB/s, and so chooses wide stages. Arithmetic is still only 39% of that step, where abyss needs 65%. A host sent 6.8 GB a step,
where the line's plan had 4.6. Spill and the cross-check both send whole experts of 12 million weights, and are the likely cause; that was not traced.

The same machines then ran ocean-16, once for each row. These are the seconds between the saves of steps 2 to 6.

| Program | Steps | Mean | Waiting |
|---|---|---|---|
| `14289529`, not encrypted | 30.7, 23.4, 26.9, 26.2, 23.7 | 26.2 | 9.5 |
| `b13b3d2f`, with the same digests | 31.8, 31.2, 23.4, 28.4, 22.1 | 27.4 | 9.3 |
| That with the sampled head and `int7` backward | 27.5, 21.7, 22.7, 18.1, 20.0 | 22.0 | 7.6 |

So the structure and the priorities together gain nothing there yet. A host sends 160 MB to each of its 15 peers in a step, which takes the slowest pair about as long as the hosts wait.

## One quiet machine

Release builds of `14289529` and `ccee7ff6` took turns on 32 cores, as four hosts with 131,072 tokens a step, `int16` arithmetic and this repository's text. These are
seconds between saves in each of three rounds.

| Job | `14289529` | `ccee7ff6` |
|---|---|---|
| reef | 18.3, 16.6, 17.4 | 16.5, 17.6, 16.7 |
| ocean with two layers | 20.1, 15.9, 14.4 | 18.3, 14.8, 16.4 |

They do not differ beyond the noise. The script was poor: it cut each run off after 100 s and printed one late digest without its step. Nine of the twelve digests agree within
their job. The other three, two of them the old program's, are from the fastest or the slowest runs, and so probably of other steps. Its runs of tide and of the cheaper arithmetic gave no result.
