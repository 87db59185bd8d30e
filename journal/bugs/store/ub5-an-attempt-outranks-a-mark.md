# UB5, UB5b. An order that got 503 outranked what the pool had recorded since

**Found by** an independent tester, a model.

**How it showed.** A change of priority got 503 beside two full disks, and stayed on the third. The store was lost while that host was away, and the job was then marked or failed. Once the host was back, the mark was gone for good, and the failed job ran again (3 of 3 each).

**Cause.** Only a client's order gave a submission a new revision. An accusation, a failure and a job's reference raised the version and kept the old revision, so the attempt looked newer.

**Fix.** `records::write` dates every version that the pool itself raises. It leaves out a record that is not current, which would otherwise outrank a confirmed order that it lacks, and a submission that is taken from the disks. Such a submission also keeps the marks that the record has.

**Tests.** `an_order_that_one_disk_took_undoes_no_later_mark`, `an_order_that_one_disk_took_undoes_no_later_failure` and `a_submission_from_the_disks_takes_no_mark_away`. The simulator got a defect that repeats exactly, since its other ones never end in a dispute. No test covers a PyTorch job's reference.

**Cost.** A term that fails a job before it has confirmed a revision first tries to.
