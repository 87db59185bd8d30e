# N440, N441 and N442: a step that had been given up came back

**How it showed.** In three ways, in the attack on the fix of [N320](n320-a-step-that-was-given-up.md) in the simulator.

- **N440.** The late commit landed a few milliseconds later than in N320, after the next leader had rebuilt the store. The job stalled for good with `data was lost`.
- **N441.** A leader died when only one witness had its commit, and the store was lost. The next leader gave that step up while that host was away, and died too. When the host returned, the job stalled for good with `data was lost`,
  whether or not the store had gone back again.
- **N442.** A leader fenced a step while it still lacked another job, and the store was lost again before the step's files were removed. The next leader adopted that step and took it back for ever, and the job had no status. The fix of N320 had caused this one.

**Cause.** A commit was taken back only while the store counted as rewound. A commit file counted as proof of its step, even if a later generation had fenced it. And the list of jobs stands still during a rebuild, so only the run had the fence:
the withdrawal read it there, and the adoption did not.

**Fix.** The fence alone decides. A fenced commit is taken back from any job that is not current yet, since a record whose generation is below the register's is itself proof of a loss. A commit file of a fenced generation neither raises the floor
nor prevents that. The leader that set the fence had heard enough witnesses, so its floor has every step that a client has seen. No step of a fenced generation is adopted.

**Tests.** `a_late_commit_of_a_step_that_was_given_up_may_land_in_a_store_that_has_been_rebuilt`, `a_commit_that_only_one_witness_took_does_not_bring_back_a_step_that_was_given_up` and
`a_step_that_was_fenced_during_a_rebuild_is_not_adopted_and_taken_back_for_ever`.

**Cost.** None inside the fault model. Outside it, a leader may give up a step that a client has seen, and that step's commit file no longer brings it back.

**A seed that failed, by the fault of its check.** Seed 5164 of `no_answer_goes_back_whatever_was_ordered_and_whichever_processes_live_on` reported a removal that left one copy. The repairer had made and checked a third copy at 96.99 s,
the script emptied a disk at 97.16 s, and the removal came at 97.34 s. The check of removals allowed for the copies that the nemesis destroys, but not for those that a script does. It has since been [replaced](../../decisions/project/tests-replaced.md#the-audit-of-27ee6b4).

**Attacked.** The fence did not yet decide alone: see [N560 to N563](n560-more-ways-back-for-a-step-that-was-given-up.md).
