# On whole layers the pass goes on, and the next generation finishes the step

## The problem

On whole layers any lost host cost the step so far. abyss has steps of about 800 s, and under the target's churn it loses a machine every 470 s, so a loss may cost about 45 s.
A restart that keeps the survivors' sums is modelled at 70% of the clean goodput, since the line drains and fills again. So the pass itself must go on. [Replay](../step/replay.md) does that within the pass.
This entry is about the rest: who says that a host is out, who takes over its checkpoint chunks, and how the step is updated, saved and committed without it.

On 128 machines a finished step of 1,114 s [was also lost](../step/where-the-time-goes.md#with-whole-layers) to one failed link before its commit. Nothing had malfunctioned. Any fault ended the generation, the next began from the last commit,
and whole layers kept no lots. The hosts still had the updated state, but `Resident` is believed only where it has a manifest's hash, and that step had no manifest. A reported link also always has one of its ends left out,
even if the probes pass, so that host's chunks would have been missing in any case. Why the link failed is still unknown.

## The options

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| Change the owners within the generation | Gradient trees, collectives, copysets, log holders, drop logs and the manifest's writer are all by rank, and each would need holes. The commit would need a second fence, for ranks. A hand-over would still have to follow, for the placement. |
| Prepare a successor, and hand over at the step's end | A successor inherits a step that its predecessor saves, and that one has lost owners and partners. |
| Commit the updated state from the survivors' memory | The lost host's update is gone, and needs the whole gradient of its chunks. |
| **Start the next generation at once, and let it wait for the old pass** | Chosen. |

It is how [lots](../step/lots.md) already outlive a generation, so it adds no tenth way of surviving a change, and no safety argument. The next generation is an ordinary one. Its number is the fence, its placement has the new owners
and any newcomer, and it loads the lost chunks with their logs while the pass runs. The saver, the manifest and the compare-and-swap are untouched, and no order or report was added.

**The price** is paid once in each step that loses a host, however many it loses. The sums leave only after the pass, where they would have overlapped its drain. The state is hashed again, and the next step sends whole weights in place of differences.
By calculation that is 20 to 30 s for abyss, mostly for 2.3 GB of sums on each link.

## Who is out

We first meant the leader's order to name the lost hosts. But a host can be lost between two generations, restart under its name, or give up its pass and stay alive, and a new leader knows nothing of an old pass.
So each generation *calls the roll* as it begins: every host says in which pass it is, whom it has put out, and which of its links have failed. That one gather covers all those cases, and a frozen host that wakes.
It costs the time until the next generation starts, which was 0.1 to 0.2 s on one machine. A link that fails while a generation waits is reported as that generation's fault, which brings the next roll call.

A wrong verdict costs only time, since the step is saved only if its lists have each microbatch once in each layer. A host that returns with a share which has been replaced is left out by the generations that each share names.

## The window before the commit

Every pass keeps its shares until the commit. A host that is lost then has taken its share along, and the pass is gone. The next generation runs a new one for what the other shares lack, with the old steward's routes.
That refills the line, and is the 150 s that the model assumed. Its hosts keep no optional activations, since the shares need that memory.

## Notices

The leader orders a hand-in only if the step cannot end and be saved in time for a hand-over, and only once the step before is committed, since the leaver closes its links. It takes those closed links as the sign that the leaver is done,
and not as a fault. The leaver's state is in the saved step, so nothing else moves.

## Measurements

**On 32 machines** with seven layers of abyss, 12 of them stable, one run of an early build had steps of about 200 s. The step in which a machine was destroyed took 251 s and ran 56 of 256 microbatches again, and its experts served after 12.2 s.
The step with a notice took 248 s. The first two digests were compared with the clean run's, and were equal. Nearly all of the cost was the short layer, whose remaining replicas were saturated to the end while all others idled.

**On one machine,** 32 hosts shared five crowded cores, with a development build, steps of 25 s and 256 microbatches, and one change a step. Every second leaver had a notice of 6 s.

```sh
bench/pool/churn.py --hosts 31 --spot --stable 2 --steward --memory-mib 512 --notice 6 --tokens 262144 --data DATA_OF_1K_WORDS \
    --set model.layers=7 --set model.experts=16 --set parallelism.microbatch_tokens=1024 --set parallelism.whole_layers=true \
    --set min_hosts=24 --set save.snapshot_every=4 --scenarios clean:0:3 mixed:1:12
```

| Changes | Share of the clean goodput | The same at equal speed | Microbatches that ran again in one step | Digests |
|---|---|---|---|---|
| 4, whose notices did nothing | 95% | 93% | At most 50 | 4 of 4 equal |
| 12 | 107% | **94%** | At most 68 | 5 of 5 equal |

No step began again. The machine got faster during the second run, so only the figure at equal speed means anything, and single steps varied by a tenth. **Hosts that share cores hide a short layer,** since its replicas get the
cores that the others leave. These figures show only the work that is wasted, and the machines above show the rest. The busiest host of a single step had up to 1.51 times the mean load.

**In the simulator,** `trimtab-chaos sim --losses-in-steps` ran 140 fresh seeds, 40 of them on an early build, where 5,000 were wanted. None had a wrong digest, a lost file or a hang. In them 136 passes were finished from their shares, and 299 ran again in part.
Seed 5013 broke the load promise, with 1.56 for one host. Its log shows that this host was in one saved step only, whose pass had lost one of six hosts. It was the host's sum that failed, so the doubt about [`equal_holders`](../step/causal-pieces.md#what-remains) is another matter.

**So the system is wrong, by the measure that we chose,** which holds a host to the means of its own steps. Against the means of the whole window it would pass, but that would be a weaker check.
A cure must either compute the step again or leave the short layer's last replicas idle, and both cost more than the promise is worth here. `a_host_that_leaves_right_after_it_has_made_up_for_a_lost_one_was_level` shows it with 1.46, as an expected failure.

**584 further seeds** ran on `0384014b`, from 610000, 620000, 630000 and 640000 on. The last 132 also had `--spot --gradient-log`. None had a wrong digest, a lost file, a hang or a late recovery. In them 554 passes were finished from their shares, and 1,185 ran again in part.
**14 broke the load promise,** and we read the records of each.

| Seeds | What the records show | Verdict |
|---|---|---|
| 620058, 620147, 630095, 630098, 640077 and 640131 | A host was in one to four saved steps, and had 1.30 to 1.84 times their mean. | It is the short stay again. |
| 610008, 610044, 620007, 630107, 640008, 640021, 640053 and 640056 | The job fell to two or three hosts for one or two steps, in which each host had rows in both layers. `equal_holders` judges single layers only in such steps, so its window is just those, and it found 1.33 to 1.66. Over its 18 to 24 steps, the same host had at most 1.22 in all layers together. | The check seems wrong, since the promise is about a window. It is **unchanged, and these seeds still fail.** Counting the other steps as level would weaken it. An equally strict one needs records that say whether a step was dealt. |

## What went wrong

- **A complete pass was taken for a failed link.** Hosts close their links once they have sealed their shares. Slower ones reported that, the leader took the second fault in a row for a dead link, and a sound host was left out with its share.
  A closed link now counts only if the steward's last word has not come 2 s later.
- **So was a pass that ended on some hosts only,** as when a second host died while the weights were sent. An independent check saw a sound host set aside for that. On whole layers closed links are now blamed only if they end two generations in a row.
- **A leader that was lost together with a host cost the step,** since the next one stopped what it could not adopt. It now interrupts that. A host therefore keeps its doubts about arithmetic through an order to stop, which may not have reached the others.
- **Steps were never timed** where each lost a host, since only two commits of one generation counted. Such a step's record now has the seconds of all its generations, and those set the usual time and the hosts' speeds.
- **The load promise.** A job went from five hosts to three within a step, one of those computed a whole layer, 1.5 times the mean, and it left before later steps could make up for that. A pass that has lost over a third of its hosts now begins again.
  After smaller losses a host that leaves at once can still end above 1.3. Lots are discarded for that, but here it would discard most steps that lose a host.
- **The benchmark's first notices did nothing.** Its hosts planned for 25 s and were killed after 6.

## What is missing

- A newcomer computes only from the next step on. The model gives 93% with and without a spare, so joining a running pass was not built. The machines disagree with the model:
  a newcomer or a neighbour that takes up the short layer within the step is the largest gain left.
- The loss of rank 0 or of a layer's only replica costs the step, and so does a loss while the weights are sent. Of a lone failed link with rank 0, the other end is left out. The planner does not insist on two replicas.
- The sums of a bucket could leave as soon as the new generation has started and its layer is complete. That would save most of the price above.
- Nothing was deleted. Wide stages and ocean still need lots and deliveries. One group without deliveries still loses its step to a fault before the commit.
- With `save.every` above 1, only the pass of the first unsaved step goes on.
