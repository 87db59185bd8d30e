# N582, N583: `delete`, `pause` and `cancel` were judged on a view of the job

**How it showed.** An independent tester of the core found both. A failed job was resumed, and deleted 3 ms later. Both orders were confirmed, and the job was gone, in 12 of 12 tries (N582).
While a store that had gone back waited for its hosts, `delete` and `cancel` were refused with 409 for a state that a confirmed order had since changed (N583).

**Cause.** The routes checked the job's state on a view, outside its record's lock, and without asking whether that view was current.

**Fix.** The leader judges these orders while the record is locked, which it does only for a current record. A deletion also needs the saved step to be the one that was archived.
The route still looks first, so that it does not archive a running job, but refuses with 409 only on a current view. So does the refusal of an ambiguous name.

**Tests.** `a_failed_job_is_not_deleted_once_its_resume_is_under_way` and `a_store_that_has_gone_back_refuses_no_order_for_the_state_that_a_job_once_had`.

**Cost.** None.
