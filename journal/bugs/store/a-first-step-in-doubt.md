# A first step that an absent host had was called lost

**Found by** a developer, a model, with the case of [E41](e41-records-of-a-step-in-doubt.md).

**How it showed.** After the loss of the store, a job's reason began with `data was lost`, and went on to say that an absent host can have the step.

**Cause.** The register lists a running job with step 1 at least, and a record at step 0 was behind that.

**Fix.** A step that is in doubt is not reported as lost.

**Test.** `a_first_step_that_an_absent_host_may_have_is_not_called_lost`.

**Cost.** None.
