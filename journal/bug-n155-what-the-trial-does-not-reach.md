# N155: what begins after the trial's steps, or hides from the guard, is still trained wrongly

**How it shows.** Four models are accepted and differ from plain PyTorch: one mixes sequences in steps 4 to 6 of 8, one sets a closure's variable in step 4, one has a weight that no token of a step
uses, and one has an optimizer that divides by the norm of all gradients from step 4 on. The closure's job is sometimes stopped later, as not reproducible. They are cases of "What neither can see" in docs/own-models.md.

**Cause.** The trial runs the first three steps and the last two. The guard sees attributes, buffers and global variables, and no computation. An update cannot tell a gradient of zero from none.

**What was tried.** The trial and the guard of Y4, Y10 and Y13 closed the cases beside these. No trial of a few steps can show what arbitrary code does in all the others.
The unused weight has a fix that was not tried: the hosts would tell a chunk's owner which tensors got any gradient. Skipping every gradient of zero is no fix, since PyTorch updates those, as at the start of LoRA.

**Test.** `test_what_the_trial_does_not_reach_matches_plain_pytorch` in `python/tests/test_research_optimizers.py`, which is expected to fail.
