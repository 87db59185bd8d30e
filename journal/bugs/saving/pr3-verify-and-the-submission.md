# PR3. `verify` never read a job's submission

**Found by** an independent tester of the promises, a model.

**How it showed.** Both copies were zeros, and the job was called sound.

**Cause.** It listed only what manifests name.

**Fix.** It also rereads the copies of the submission. It does not count them, since an order may be replacing it.

**Test.** `verify_finds_a_damaged_submission_which_is_then_repaired`.

**Cost.** None was measured.
