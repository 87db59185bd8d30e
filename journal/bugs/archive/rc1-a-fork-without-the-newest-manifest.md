# RC1: a kept step was not forked whole once the newest manifest was lost

**How it showed.** An independent tester of the operator's tools, a model, had such a fork refused. At other steps it was made, and lacked some records.

**Cause.** The lost step had merged those records into a file that only its manifest named.

**Fix.** A fork cuts them out of the later files on the disks and checks their hashes, with the code that a restore uses.

**Test.** `a_kept_step_is_forked_with_all_its_history_although_the_newest_manifest_is_lost`.

**Cost.** None while no history is lost.
