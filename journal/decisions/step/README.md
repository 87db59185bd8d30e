# The step: decisions

| Entry | Decision |
|---|---|
| [streaming-step](streaming-step.md) | A step is a pipeline of microbatches over named messages. |
| [placement](placement.md) | The expert-parallel groups are those with the least estimated step time. |
| [short-weights-and-gradients](short-weights-and-gradients.md) | Gradients are 32-bit integers with a scale for each block, taken from the optimizer's state. |
| [rows](rows.md) | Activations can travel in eight bits, which has since become the default. |
| [following-speed](following-speed.md) | Tokens and expert work follow each host's measured speed. |
| [hosts-for-each-layer](hosts-for-each-layer.md) | One step for every placement: groups, layers with their own hosts, and generations as views. |
| [dealing](dealing.md) | Any replica of a whole layer takes any microbatch, by its bid. Each host lists what is in its sums. |
| [replay](replay.md) | A pass goes on without a lost host. One steward says which microbatches run again, and where they add. |
| [lots](lots.md) | A lost host costs its own group's part of a step. The others' work is carried into the next generation. |
| [deliveries](deliveries.md) | A long step mirrors its sums on other hosts without draining its pipeline, so that one group too keeps its work. |
| [hiding-the-exchange](hiding-the-exchange.md) | Tasks that other hosts wait for preempt the long dense stages. |
| [sharing-a-token-chunk](sharing-a-token-chunk.md) | Idle threads take pieces of a task's loops, and every sum keeps its order. |
| [postponed-gradients](postponed-gradients.md) | In a pipeline, the gradients of weights wait for idle threads. |
| [causal-pieces](causal-pieces.md) | A sequence in pieces gained 3% in virtual time. It was given up, and is kept as two patches. |
| [filling-the-line](filling-the-line.md) | What each host does once adds up along a line. Postponed gradients borrow unused room, and the window is smaller. |
| [long-expert-chunks](long-expert-chunks.md) | Large experts get longer chunks in the small steps of new jobs. |
| [keeping-freed-memory](keeping-freed-memory.md) | A large job keeps freed memory while it is far from its limit. |
| [idle-time](idle-time.md) | Where cores still idle on separate machines, and which remedies were kept. |
| [priorities](priorities.md) | Messages leave by priority, and their queue forms in the host. |
| [where-ocean-waits](where-ocean-waits.md) | An account of a step on 16 machines, and what fifteen remedies would gain. |
| [lanes](lanes.md) | Where messages are small, only some of a group's hosts hold each microbatch's tokens. |
| [overlapping-the-update](overlapping-the-update.md) | The next forward pass begins while later layers are still being updated. |
| [overlapping-microbatches](overlapping-microbatches.md) | **Gone.** The next microbatch goes forward in the memory that an earlier one frees on its way back. |
| [floors](floors.md) | Each case's floor, where the rest of its step goes, and bounds on what was not built. |
| [the-worst-of-many](the-worst-of-many.md) | A mild symptom must lie beyond the spread of the pool's machines. |
| [a-thousand-hosts](a-thousand-hosts.md) | What 1,000 hosts and 100,000 seeds showed, and what to try next. |
| [planning-for-memory](planning-for-memory.md) | Plan for 95% of the memory limit, and fall back to the leanest plan. |
| [planning-pipelines](planning-pipelines.md) | One model of memory and time for groups and stages, and owners that are level in all layers together. |
| [whole-layers](whole-layers.md) | A host holds one or two layers with all their experts. Its memory and its load are limits of the cuts, and kept values borrow unused room. |
| [around-large-steps](around-large-steps.md) | Experts of gigabytes, `verify` on a team of hosts, and deadlines and progress for steps of ten minutes. |
| [exchange](exchange.md) | How hosts connect, add up and notice a dead link. **Partly gone:** the routes of the all-to-all. |
| [the-step](the-step.md) | **Gone.** The first step, a fixed sequence of collectives over the whole batch. |
| [waves](waves.md) | **Gone.** Running that step in two or three overlapping parts. |
| [zones](zones.md) | **Gone.** Keeping its tokens within groups of hosts. |
| [real-machines](real-machines.md) | **Gone.** What limited that step on up to 872 machines. |
| [crowding](crowding.md) | **Gone.** That step with 1,000 hosts on one machine. |
| [performance-of-the-first-step](performance-of-the-first-step.md) | **Gone.** Its performance page. |
| [large-experts-on-the-wire](large-experts-on-the-wire.md) | What a pipeline waits for on machines, and why it takes as many microbatches in flight as fit. |
| [dry-run](dry-run.md) | A dry run adds the host's own memory, the wait for the slowest machine and every source's records. |
| [memory-of-threads](memory-of-threads.md) | Admission counts every thread, and hosts learn their limits from cgroups, Slurm and Ray. |
| [loss-spikes](loss-spikes.md) | Rank 0 finds spikes, and saved steps are deleted late in case of one. Outliers are judged by the median. |
| [performance-of-the-streaming-step](performance-of-the-streaming-step.md) | Every timing before pipelines, by round and by commit. |
| [the-target-on-machines](the-target-on-machines.md) | abyss, ocean, spot machines and 1,000 hosts on VMs, and why the order of a pipeline's tasks matters little. |
| [where-the-time-goes](where-the-time-goes.md) | A step of abyss on 128 machines beside its limit, by phase and by what the hosts waited for. |
| [the-order-of-tasks](the-order-of-tasks.md) | Why a host of whole layers works strictly by age, and gives forward passes a lead. |
| [one-budget-for-memory](one-budget-for-memory.md) | Shares, stripes and loads are charged to the pass's budget, and the pass gives way or waits. |
