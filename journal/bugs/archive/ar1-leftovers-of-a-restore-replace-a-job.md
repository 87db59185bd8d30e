# AR1: the files of an unfinished restore replaced a job's confirmed steps

**How it showed.** An independent tester of the archive, a model, restored an earlier step after a failed restore, while a host was down. When that host returned, the job jumped to the leftovers' step or was blocked.

**Cause.** `reserve_id` asked the register only if a present host had such files.

**Fix.** The register notes the latest step of each id's unfinished restores, and an import of an earlier step waits until every host is swept. Refusing every second import would have stopped the retry of a fork while a host is down. A host that is forgotten and then returns with its disk was not tried.

**Test.** `an_earlier_step_is_not_restored_while_an_absent_host_may_have_files_of_a_later_one`. It fails on the program before the fix.

**Cost.** Such a restore needs the host, or another id. A revision has the new field `import_steps`. `1e2aad9c` ignores it, and an import that it has noted counts as one of any step. Both directions were tried on real pools.
