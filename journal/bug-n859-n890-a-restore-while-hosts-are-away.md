# N859, N890: a restore while the hosts with a lost job's newest step are away

**How it showed.** An independent tester of the fix of [N858](bug-n857-n858-kept-steps-and-a-restore-after-a-loss.md) restored a job that had lost its record, while the two holders of a shard of its newest step were down.

- **N859.** The store was then lost again. The newest step stayed fenced when its hosts returned, and `resume` removed it. The fix of N851 had caused that, before it was released.
- **N890.** While those hosts were down, the status said that no host had a copy of that step. A `resume` at that time gives the step up, and it is computed again. `27ee6b4` has this too.

**Cause.** An import raised the record's generation above the lost job's, and only the store knew that this was no fence (N859). A record that is made by an import counts as current, and its status does not ask whether hosts are away (N890).

**Fix of N859.** An import leaves the generation alone. The register's list keeps the lost job's number beside the new job's, and the first generation that runs begins above it.

**N890 is open.** No fix was tried, for lack of time. Such a job should be in doubt, as a running one is, until the absent hosts have returned or are forgotten.

**Tests.** `a_restored_job_takes_up_its_next_step_after_a_second_loss_of_the_store`. `the_next_step_of_a_restored_job_is_not_called_lost_while_its_hosts_are_away` is expected to fail.

**Cost.** One more optional field in the register's list. If a store from before the loss returns before the restored job has run, the job is at its lost step again, as in `27ee6b4`. The archive still has the step that was restored.
