# SP1. A pipeline passed its memory limit while it evaluated

**Found by** an independent tester of the step, a model.

**How it showed.** Seven hosts of 400 MiB trained a job, and failed it in an evaluation of a million tokens.

**Cause.** A host was done with a microbatch once it had sent the hidden states, so a fast stage filled the next one's inbox.

**Fix.** An empty message comes back where training has the gradient. An evaluation thus has the same window as training.

**Test.** `in_an_evaluation_no_stage_runs_far_ahead_of_the_next`. The tester's case holds.

**Cost.** One message for each cut and microbatch, under protocol 15. A pipeline with few microbatches in flight now idles in an evaluation as it does in training. That time was not measured.
