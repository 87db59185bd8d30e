# N111: in a pool with an archive, a job could not be deleted while its hosts were away

**How it showed.** The audit's scenario `orders_outlive_small_pool` cancels and deletes a job while the two hosts with its shards are down. The deletion was refused.

**Cause.** Since [D5](d5-delete-before-the-archive.md), `delete` archives the job first, and a job that cannot be read cannot be archived.

**Fix.** In that case the job gets the desired state `DeleteOnceArchived`. Clients see it as deleted, and the leader keeps its files as those of a cancelled job. The leader archives it once it can be read,
and then deletes it. `delete` says so, with `awaits_archive` under `--json`. Every other failure to archive still refuses the deletion. The scenario is unchanged.

**Test.** `a_job_that_is_deleted_while_its_hosts_are_away_is_archived_when_they_return`, which also loses the metadata store in between.

**Cost.** Submissions have a new desired state, which earlier versions cannot read. If the hosts never return, the job's other files stay, and only the server's log names it. `delete id:ID --force` frees them.
