# SP3. A pipeline's cuts ignored what its layers dropped

**Found by** an independent tester of the step, a model.

**How it showed.** Four layers dropped 47 to 76%, and the first host had 1.5 times the mean load.

**Cause.** A stage's load was taken from the experts that it holds.

**Fix.** All hosts keep a running mean of each layer's kept share. If that puts a host 2% above its planned load, the cuts move until it is 4% below, and spill divides an expert's rows where a cut falls inside it.
That alone left the tester's case at 1.27, since the mean lags behind a router that collapses. So the hosts also add up the busiest one's excess, and plan for 1.1 until it is made up for. The case now gives 1.12.
We did not make the planner refuse pipelines to jobs that may drop, since some of those fit in no other way. No bit changes.

**Tests.** `the_cuts_follow_layers_that_drop_unequal_shares` and `a_pipelines_cuts_follow_what_its_layers_keep`, which replace the case `P3`.

**Cost.** Each move sends the weights once more, and cuts that make up for earlier steps are slower and may move in every step. Jobs that drop nothing are as before.

**What remains.** A stage grows only as far as the hosts' memory allows, or by 15%. If that is too little, the job goes on unevenly, which is a known issue. A job that restarted every few steps was uneven too, [until generations passed their counts on](g56-each-generation-forgot-the-drops.md).
