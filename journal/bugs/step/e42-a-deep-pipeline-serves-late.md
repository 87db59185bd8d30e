# E42. A deep pipeline's last experts serve more than 30 s after a loss

**This is open.**

**Found by** a run on 64 machines, in which it took 79 s.

**Cause.** A layer's experts get real tokens only when a microbatch has passed all earlier layers. That time is not a cost of the recovery.
In `all_experts_of_a_deep_pipeline_serve_within_30_s_of_a_loss` they serve after 163 s, and the same step takes 169 s with no fault. The simulator charges up to 3 s for each phase of each layer's forward pass, whatever its tokens.

**What was considered.** No change was built.

- The oldest microbatch already goes first, and its host's threads share its chunks.
- A shorter first microbatch would change the routing rounds, and so the bits.
- A few tokens that run ahead and are thrown away would not be the job's work, and would not reach every expert. They would also take as long in that test.
- Keeping hidden states at the cuts would help after a loss in the middle of a step. Just after an update, as in that test, no state exists for the new weights.

So the promise can hold only for jobs whose microbatch passes all layers in well under 30 s.
