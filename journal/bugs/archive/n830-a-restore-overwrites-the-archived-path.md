# N830: a restore under other data roots overwrote the archived path of the job's data

**How it showed.** An independent tester of the fixes restored a job in a second pool, and then in its own. It had no tokenizer there, and could not train.

**Cause.** The fix of N815 gives a restored job a path under its new pool's roots. That pool's next check of the archive wrote the index again, with this guess.

**Fix.** Until a restored job has saved a step of its own, its index keeps the paths that it has.

**Test.** `a_restore_under_other_data_roots_leaves_the_archived_path_of_the_data_alone`.

**Cost.** One more read for each update of such a job. A path that its owner corrects reaches the archive only with the next step.
