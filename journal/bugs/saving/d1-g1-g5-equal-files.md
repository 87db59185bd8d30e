# D1, G1, G5: a host removed both copies of a file that the saved step still needed

**How it showed.** With no fault at all, a job with a gradient log was paused, and on `resume` it stalled for good with `data was lost` (D1).
Its idle experts or unused embedding rows had gradients of zero. In another job, two steps of one save had the same drops, and a later
save lost those of the first (G1).

**Cause.** A file's name comes from its content. Two hosts that logged only zeros wrote the same file, and a drop log listed one name twice.
A host removed a file from all its holders as soon as its own chunks, or one of the two places in its log, were done with it.
The simulator's jobs had only varied contents, so no seed met this.

**Fix.** A host no longer decides that a file is garbage. It *releases* the file in its acknowledgement, and rank 0 sends back, with the commit
ack, those of the released files that the new manifest still names. The host keeps them, and asks again with the next save
([`retention.rs`](../../../crates/host/src/retention.rs)). One rule covers snapshots, gradients, drop logs and merged segments.

Both messages changed, so `PROTOCOL_VERSION` went from 9 to 10. A first draft of the fix had left it alone, and a pool with both
versions then ended every generation after one step (G5).

**Tests.**
- The simulator now checks every removal, in every test and seed: no node may take away a copy that the committed manifest, the previous
  one or a kept one needs, unless it is one too many ([`removals.rs`](../../../crates/chaos/src/sim/removals.rs)).
- `--equal-contents` gives its jobs gradients of zero, equal experts or equal drops. The earlier seeds keep their jobs.
- `a_file_that_two_hosts_wrote_stays_until_both_are_done_with_it` (D1) and `a_file_that_a_drop_log_has_twice_stays_when_one_of_the_two_is_merged` (G1)
  fail with the old rule, which is kept as the planted bug `RemovesOnOneHostsView`. `a_removal_on_one_hosts_view_is_caught` shows that the seeds find it too.
- The three cases that first showed these hold on real processes.

**Cost.** The protocol's version. Each acknowledgement has a few more names, and rank 0 goes through the manifest's names once more in each save.
No saved format changed.
