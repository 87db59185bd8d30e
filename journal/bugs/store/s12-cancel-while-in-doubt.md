# S12: a job that was cancelled while it waited for a holder had no status for good

**How it showed.** The store went back, one holder's disk was old, and the other was away. The owner cancelled the stalled job. With every host back,
`status` still answered 503.

**Cause.** The order was let through because the job was blocked. It raised the generation, so the shown step could no longer be adopted.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). The committed manifest is adopted whatever the generation. `pause` and `cancel` also wait while a
committed step is out of reach, as docs/reference/api.md said, even if the job is blocked.

**Tests.** `a_job_that_is_cancelled_while_it_waits_for_a_holder_gets_its_steps_back`, in `crates/chaos/tests/forgotten/`, and
`a_job_that_was_shown_as_done_cannot_be_cancelled` in `witnessed.rs`.

**Cost.** Such a job cannot be paused or cancelled until the host returns or is forgotten. It can be deleted.
