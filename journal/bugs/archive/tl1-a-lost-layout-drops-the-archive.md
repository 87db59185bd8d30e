# TL1: a pool that had lost its layout deleted jobs without archiving them

**How it showed.** An independent tester of the operator's tools, a model, removed `control/layout.json`. `delete` then freed a job that the archive lacked.

**Cause.** Only the layout named the archive.

**Fix.** `control/identity.json` names it too, and `cluster.json` is read if that does not.

**Test.** `a_pool_that_has_lost_its_layout_still_archives_a_job_before_it_deletes_it`.

**Cost.** None.
