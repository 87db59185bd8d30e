# S10: a shown step was computed again and got another record

**How it showed.** The store was lost, one holder's disk was a step old, and the other was away for over 15 s. The step had the same bits and another
`saved_at`.

**Cause.** A step's record was only beside its manifest.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). The commit file holds the records, and a step that is computed again gets those bytes. The wait of
15 s is gone.

**Tests.** `a_step_that_was_shown_keeps_its_record`, in `crates/chaos/tests/forgotten/`, and the audit's `step_in_doubt_…` scenarios.

**Cost.** None beyond that of witnessed records.
