# N855: another job took the id of a lost job while the hosts with its manifests were away

**How it showed.** An independent tester of the fix of [N849](n849-a-fork-takes-the-id-of-a-lost-job.md) stopped those two hosts for 15 s. A fork, or a submission, of another job got the id, and the lost job's steps were removed when the hosts returned.

**Cause.** The check looked only at the present hosts' manifests, and let a job pass if it could read none.

**Fix.** If the register lists saved steps under an id that has no record, any readable manifest decides. Without one the request gets 503 while a host is away, and names that host.

**Test.** `the_id_of_a_lost_job_is_not_given_away_while_the_hosts_with_its_manifests_are_away`.

**Cost.** To restore a lost job under its own id, or submit it again, the hosts that died with it must first be forgotten.
