# What a host holds beside its pass is charged to the pass's budget

**Problem.** [Jobs passed their limit](../../bugs/step/lm4-rp1-rp2-memory-that-no-plan-had.md), because a plan on whole layers hands out 95% of a host and had no term for shares, stripes or loads. A share is 1.25 to 3.6 bytes for each weight of a host's layers, which is 1 to 3 GB for abyss, against a margin of 1.3 GB.

**Options.** Only the chosen one was built. The figures for the others are calculated.

| Option | For | Against |
|---|---|---|
| Plan for one or two shares | It is one line. | A replica grows from 6 bytes a weight to 7.25 or 8.5, and to 10 or 14 with Muon. Jobs near their fewest hosts lose whole layers. It still misses stripes and loads, and the shares that pile up over several losses. |
| Drop a share that does not fit | No pass ever waits. | A loss before the commit then costs the whole step, and a job under churn may never advance. |
| Ask the allocator | It knows the truth. | It does not know what the pass will yet take, and the simulator has none. |
| **Charge it, and let the pass give way** | Hosts with room pay nothing, and the least memory hardly moves. | Hosts without room no longer overlap a save with the next pass. |

**The design** is in `crates/train/src/charges.rs`. A charge beyond a sixty-fourth of the host's memory comes out of `Spare`, which gives up kept values, then stored activations, and then rooms. If not even one visit is left:

| What does not fit | What happens |
|---|---|
| The last step's share, and the buffers of its save | The host takes no visit until that step is committed. It still trades weights, since the other hosts begin their saves only then. |
| Shares of the same step, when a later generation runs the rest of it | They go to their owners first. Their work counts, but would not outlive a further loss. |
| A stripe, if it would take over half of the heir's rooms | The heir refuses. If all do, the leaver's microbatches run again. |
| A load, if it would take any room | It waits for the end of the pass. A replica group is called in. |
| A replica group's lot of the last step that is wider than planned | It is dropped. It cannot be waited for, since that step may never be saved. |

**Wrong guesses.** The wait was first put before the step, where the trainer already waits for its saver. That would deadlock, since the other hosts hand a step to their savers only once they have all weights.
We also meant to merge a host's earlier shares into its new sums. But the cuts move after a loss, so a host often has other layers by then.

**What it does not cover.** The gradients that a host owns, and those on their way to it, are still estimated and not counted. The margin and [a leaner plan](../../bugs/scheduling/a-breach-cost-a-day.md) stand behind that estimate.
