# E10. A job that was restored on one host kept one copy after others had joined

**Found by** the project's own records, and shown on real processes by an independent tester, a model.

**How it showed.** It saved some 380 steps on one disk of three, whose loss lost it.

**Cause.** A restore lowers `save.copies` to what the pool has, and nothing raised it again.

**Fix.** The leader's server raises any job of one copy to two as soon as two hosts can take them. Only a pool of one host admits such a job, so none has chosen one copy over two.

**Test.** `a_job_of_one_copy_gets_a_second_when_a_host_joins`.

**Cost.** The job restarts once, from a step that it has just saved, and from then on needs two hosts for its copies.
