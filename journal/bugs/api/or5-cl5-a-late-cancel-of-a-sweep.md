# OR5, CL5. A sweep's cancel that got 412 had cancelled jobs

**Found by** independent testers of orders and of clients, both models.

**How it showed.** An attempt that a pause of one job had overtaken got 412, and cancelled the others. A late one cancelled a job that had joined the sweep since. A pause that got 412 had made its job save.

**Cause.** The sequencer was checked job by job, joining a sweep was no order on a job's state, and a pause saved before its check.

**Fix.** The order claims its turn on all jobs first. If another overtakes it after that, it gets 503, which promises nothing. Joining or leaving a sweep counts as an order, and a pause checks first.

**Test.** `a_late_cancel_of_a_sweep_changes_nothing`. No test covers the pause.

**Cost.** None.
