# N859, N890: a restore while the hosts with a lost job's newest step are away

**How it showed.** An independent tester of the fix of [N858](../saving/n857-n858-kept-steps-and-a-restore-after-a-loss.md) restored a job that had lost its record, while the two holders of a shard of its newest step were down.

- **N859.** The store was then lost again. The newest step stayed fenced when its hosts returned, and `resume` removed it. The fix of N851 had caused that, before it was released.
- **N890.** While those hosts were down, the status said that no host had a copy of that step. A `resume` at that time gives the step up, and it is computed again. `27ee6b4` has this too.
- The first fix of N859 fenced nothing. If a store from before the loss returned before the restored job had run, the job was at its lost step again. The author found that by reading.

**Cause.** An import raised the record's generation above the lost job's, and only the store knew that this was no fence (N859). A record that is made by an import counts as current, and its status does not ask whether hosts are away (N890).

**Fix.** An import leaves the generation alone, and the register's list keeps the lost job's number beside the new job's. A job that is restored, forked or submitted in the place of a lost one
has a `sought_step` in its submission: the step at which the lost job had come to rest, or no bound if it was running. Since that is on the hosts' disks, it outlasts the leader and the store.
Until the record reaches that step, or one inventory of every host shows nothing more to adopt, the job has no status, does not run, and takes no order but `delete --force`. The error names the hosts that it waits for.
Only then are the lost job's generations fenced, so that a store from before the loss gives way. A step that returns even later is still adopted while the job is at rest.

**Tests.** In `chaos/tests/forgotten/steps.rs`: `a_restored_job_takes_up_its_next_step_after_a_second_loss_of_the_store`, `a_restore_is_not_undone_by_a_store_from_before_the_loss`,
`the_next_step_of_a_restored_job_is_not_called_lost_while_its_hosts_are_away`, `no_order_gives_up_the_next_step_of_a_restored_job_while_its_hosts_are_away` and `a_restored_job_waits_for_no_host_that_is_forgotten`.

**Cost.** One more optional field in the register's list, and one in a submission. A job that takes a lost one's place waits for every absent host to return or be forgotten, unless it has the step at which the lost job rested.
With every host present it waits for one pass of the repairer, which takes about a second.
