# N977: a tensor that shared a weight's memory kept its first values

**How it showed.** An independent tester kept `self.embedding.weight.detach()` as a tied head. The job ended 1.16 from plain PyTorch, and its export had twice its held-out loss.

**Cause.** A job moves each weight into the host's memory, and the view stays behind. The trial's updates are too small to show that.

**Fix.** The trial finds the attributes, buffers and global variables that share a trained weight's storage. It changes each, and refuses the job if the loss of the first or the last step depends on that.
It also refuses two parameters that overlap, which were seen only if they began at the same address.

**Tests.** `test_what_experts_updates_and_views_would_miss_is_stopped_if_it_matters` in `python/tests/test_what_a_job_gives.py`, in the cases of aliases.

**Cost.** The trial has four more passes for each such tensor. A job that was admitted earlier goes on as it was, and can be submitted again only under its id ([N985](../upgrades/n985-a-job-of-b61307be-is-submitted-again.md)).
