# CT3, CT4, CT5. Later forks still misread their phases

**Found by** an independent tester of clients, a model.

**How it showed.** After skipped batches an edited phase began too late. After two forks that skipped, an appended phase sent the job back to its first. A mixture that was reset to the default did not follow new data.

**Cause.** The fix of RN7 guessed a list's numbering from its unchanged phases, and ignored skips that were folded into a position. That of RN6 looked at past phases too.

**Fix.** A named list counts every skipped batch. Only one that has a later step of the parent's own list is taken to be numbered like that. Past phases do not count toward the default.

**Test.** Two tests at the end of `crates/job/tests/fork_data.rs`.

**Cost.** A wholly new list now begins its later phases earlier by the skipped batches, which the changelog says.
