# N241: a model that mixes sequences only where no check looks is still trained wrongly

**How it shows.** A model subtracts its batch's mean only if the batch has eight sequences or more. It is accepted, and differs from plain PyTorch. The other cases are under "What neither can see" in docs/guide/own-models.md.

**Cause.** The trial and the checks of [N155](n155-what-the-trial-does-not-reach.md) use two or three short sequences, and the guard sees only Python's own containers and the user's objects.

**What was tried.** N155 closed the cases in which the step decides. Its short passes now take their tokens from one token chunk of the step, and run for every model whose passes run any code of the user's.
That stops the model which first showed this bug, and which mixed sequences only on plain text, before step 1 is saved. A model that differs from itself is told that it is not reproducible, and not that it mixes sequences.

It does not close the class. Code can mix sequences just when two in different token chunks have some property, and only a host that ran the whole batch would see that, which is what a job exists to avoid.
A difference must also show in eight batches in a row, so rare data escapes. Likewise, code can keep state where no guard can look, as in a file or an extension module.

**Cost.** What N155 measured for a model that calls `current_step`, about the dense part of one more token chunk in each step or three under dropout, is now paid by all but the untouched classes of transformers.

**Tests.** `sequences_mixed_on_text` in `python/tests/test_research_late.py` shows the part that is fixed. `test_what_neither_the_trial_nor_the_guard_sees_matches_plain_pytorch` there is expected to fail.

**Attacked.** A model that mixes sequences only on text and only in an evaluation was stopped.

**Narrowed by one whole batch.** The trial now runs the plain model on as many short random sequences as a step has, within 65,536 tokens and its limits of time and memory, and compares the losses of the first and the last with those that they have alone.
That refuses the model at the top. Gradients are not compared, since among so many tokens one is likely to change its expert by rounding, and a sound model would be refused. The expected failure now mixes large batches only if they are text.
