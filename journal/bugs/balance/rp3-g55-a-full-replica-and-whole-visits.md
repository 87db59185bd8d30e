# RP3 and G55. On whole layers, hosts passed 1.3 times the mean load with no fault

**Found by** an independent tester of the step, a model (RP3), and by seed 2 of `pipelines_of_whole_layers_pass`.

**How it showed.** Beside one slow host, two fast ones had 1.33 to 1.36 times the mean over 100 steps. In the seed, a host had 1.3125 in its only step.

**Cause of RP3.** Any bid with room won over all without. While the slow replica was full, the rest of the window circulated through the others, in every step.

**Cause of the seed.** We took it for the same bug, and it is not. Its step has 16 visits on 7 hosts, so one host has three however they are dealt. The planner knew that, but compared this certain excess of 0.0125 with the worst cases of other plans, which count from 1.2.

**Fix.** A sender waits for a full replica that is nearer to its limit than any with room. Only the oldest run does not, so the pass cannot deadlock. A line that must pass the bound in every step is the planner's last choice among the plans that fit.

**Tests.** `the_fellows_of_a_full_replica_stop_at_the_load_limit_too` in `crates/train/tests/step/dealing.rs`, and that seed, whose excuse is gone. The simulator cannot show RP3, since a slow host there is as slow to bid as to compute.

**Cost.** A line with a very slow replica runs at the pace at which that does its least share, as the bound demands.

**What remains (LM7).** A layer that loses one of two replicas must run twice as much on the other, or the step must begin again. If that host then leaves, no later step makes up for it.
We tried limits of 1.25, 1.15 and 1.0 times the usual one for a pass that has lost a host. The expected failure's first bad seed had 1.36, 1.36 and 1.32, so we kept the fastest.
