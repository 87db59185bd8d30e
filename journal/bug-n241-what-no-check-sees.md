# N241: a model that mixes sequences only on certain data is still trained wrongly

**How it shows.** A model subtracts its batch's mean only if all tokens are those of plain text. It is accepted, and differs from plain PyTorch. The other cases are under "What neither can see" in docs/own-models.md.

**Cause.** The trial and the checks of [N155](bug-n155-what-the-trial-does-not-reach.md) use random tokens, and the guard sees only Python's own containers and the user's objects.

**What was tried.** N155 closed the cases in which the step decides. Running its short passes on a step's real tokens, and for every model, was not tried. It would catch this test's model, at the cost of one more
dense pass in every step of every job, but not the class. Code can mix sequences just when two in different token chunks have some property, and only a host that ran the whole batch would see that, which is what a job exists to avoid.
Likewise, code can keep state where no guard can look, as in a file or an extension module.

**Test.** `test_what_neither_the_trial_nor_the_guard_sees_matches_plain_pytorch` in `python/tests/test_research_late.py`, which is expected to fail.
