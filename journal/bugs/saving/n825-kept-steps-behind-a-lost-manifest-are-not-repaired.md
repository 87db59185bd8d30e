# N825: the kept steps behind a lost manifest were never repaired

**How it showed.** An independent tester of the fixes destroyed both hosts of a job's newest step. Its kept steps were whole on two others. Those lost their disks a minute apart, and the steps were gone. A `drain` of such a host never ended.

**Cause.** The repairer found kept steps only through the newest manifest. Files that an unreadable manifest might name were neither removed nor copied. The same held for the files after the record's step, if the record could not be moved to them.

**Fix.** Such files get `save.copies` copies, by the mechanism of [N819](../store/n819-n820-steps-without-a-submission.md). A drain ends once they have them and no host is absent.
Files after the record's step are copied only while the job is blocked. An unproved manifest is copied only if its shards are there, since its copies count as evidence that it was committed.

**Test.** `kept_steps_behind_a_lost_manifest_are_copied_again_and_their_hosts_can_be_drained`, with and without the store.

**Cost.** Files that no step needs may be copied with the others, until the manifest returns or the job is deleted. A drain still waits for an unproved manifest that lacks both a shard and a copy.
