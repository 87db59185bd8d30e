# N866: with `save.every` over 128, a step in doubt was never computed again

**How it showed.** An independent tester suspected it, and the author reproduced it in the simulator. The store and one copy of the newest saved step were lost, and the other's host was away. The job waited for that host, though it goes on with a smaller `save.every`.

**Cause.** A step is computed again only if its witnesses have all the records with which it was shown. Rank 0 sent only the newest 128.

**Fix.** Rank 0 sends them all if they take at most 64 MiB, which is enough for 4,096 experts at the largest `save.every`. The leader still parses only the newest 128.
Beyond that size the job still waits for the holder, as it does whenever a step cannot be repeated as it was shown. The bound keeps the report well within the limit on a message.

**Test.** `a_step_in_doubt_is_computed_again_however_many_steps_it_has_saved`.

**Cost.** With `save.every` over 128, a commit's report and its witnesses' files are larger in proportion, up to eight times.
