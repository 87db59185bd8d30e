# N1187, N1188: a restored job's marks confused the hosts of two pools

**How it showed.** An independent tester restored a job in another pool, whose hosts had the same names, as those of every `cluster up` do.

- **N1187.** The first pool's h3 had been quarantined and readmitted before it joined the job. The second pool's h3 was then caught in this very job, which was not marked, and `verify` called it sound.
- **N1188.** The second pool's h3 had been quarantined earlier. The restored job, which it had never touched, was marked, and `verify` exited with 1.

**Cause.** A manifest names each contributor with the number of its quarantines when it joined. It does not name the pool that counted them.

**Fix (N1187).** When a host joins a job, a higher count under its name is lowered to its own. Within one pool, counts only rise, so nothing changes there.

**Test.** `a_restored_job_is_marked_when_a_host_of_its_new_pool_is_caught`.

**Cost.** Such a mark begins where the first pool's host joined, which is earlier than it need be.
Another tester found that the fix opens a second route to N1188. If the job then returns to the first pool, it is marked for the quarantine that came before it began. The fix stays, since a hidden finding is worse than a false alarm.

**What is open (N1188).** It is a false alarm, and hides nothing. No fix was built. One would put the pool into the manifest, which needs a new format of every saved step.
To drop the contributors at a restore would lose the marks of a job that returns to its own pool. `a_restored_job_is_not_marked_for_a_host_that_only_has_the_name_of_one_of_its_own` is expected to fail.
