# N660 to N662: a job was lost to a step that had been passed over without a fence

**How it showed.** The first two are the histories that [N560](n560-more-ways-back-for-a-step-that-was-given-up.md) had left untried.

- **N660.** An independent tester of the fixes found it on real processes. The store went back to just before a commit that no witness had, and the host with that step's manifest was dead. The job was shown at the step before, and waited for hosts.
  That host was forgotten, and the store went back to just after the commit. The job stalled for good with `data was lost`.
- **N661.** The author showed it in the simulator. A leader was cut off from the store and from a job's two hosts. Another adopted the next step from those, which were too few for a revision. The store forgot that, and the first leader
  removed that step's files. The store then went back to the adoption, and the job stalled likewise.
- **N662.** The same tester saw a paused job say `data was lost` for 0.7 s, after such a commit had rightly been taken back.

**Cause.** Only the start of a generation published a fence (N660), and only until that term had committed a step of the job (N661). A repair pass counted the copies of the step that the record had when the pass began,
and dropped its count if the record had since moved forward, but not if it had moved back (N662).

**Fix.** `jobs/fence.rs` has the one rule. A term knows for each job whether another term's commit of a later step could still stand. It could until this term has published a fence or committed a step, and again after a lapse of the lease or a loss of the store.
Such a job gets a new generation in its record as soon as it is found current, if it was running or the disks have a later file. The revision that lets it be shown carries that fence, and its next generation takes that number.
No unsaved file is removed without the fence. A job that waits is not fenced while a later step may have been shown. One whose saved step could not be loaded was not fenced either, until [N664](n664-a-job-that-waits-for-its-saved-step-is-not-fenced.md).
A pass drops its count after any move of the record, and a step that is about to be taken back gives no reason for a stall.

**Tests.** In `chaos/tests/forgotten/steps.rs`: `a_job_that_waits_for_hosts_is_not_lost_to_a_step_that_was_passed_over`, `a_step_that_another_leader_adopted_during_a_lapse_is_fenced_before_it_is_given_up` and
`a_step_that_is_taken_back_is_never_called_lost`. Each fails without the fix. Two older tests and a function that several share [were changed](../../decisions/project/tests-replaced.md#the-tests-of-steps-that-were-given-up).

**Cost.** A new leader makes one more swap, and reads one more manifest, for each job that was running. The revision that a first generation used to wait for is saved. After a lapse the next recovery waits for one more revision,
and unsaved files stay while fewer than two disks take it. A job that waits computes an unseen step again, where it used to adopt it if the missing host came back first. Its generation may rise by one with each leader. No format or message has changed.
The fix also caused a stall, which has since been fixed: while fewer than two disks took a revision, a new leader gave no status and no export for a job with files of an unsaved step ([N663](../saving/n663-no-status-on-full-disks-after-a-restart.md)).

**After a lapse.** A job that was already shown and had no hosts was at first fenced by the next repair pass, and not hidden until then. It is now hidden from the end of the lapse until a pass that began its fences later has tried them.
The test is `after_a_lapse_a_job_without_hosts_is_hidden_until_a_later_pass_has_fenced_it`, on the state alone. Two scripts for the simulator passed without the fix too, so the loss itself has never been shown.
