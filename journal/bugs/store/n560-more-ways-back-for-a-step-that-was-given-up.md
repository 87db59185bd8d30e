# N560 to N563: four more ways to lose a job to a step that had been given up

**How it showed.** In a second attack on the fixes of [N320](n320-a-step-that-was-given-up.md) and [N440 to N442](n440-a-step-that-was-given-up-comes-back.md). In each, a leader gave up a step, and the store later went back to
a moment when it had that step's commit. All four showed in the simulator. N560 and N563 also showed on real processes of `27ee6b40`, with a real backup of etcd.

- **N560.** The next generation had saved that step again, and the hosts with its manifests returned last. Meanwhile the repairer removed that step's new files. On real processes a kept step was lost.
- **N561.** One of those hosts was present and had lost the manifest. The job went on waiting for the files that had been given up, and stalled for good with `data was lost`, although the other host returned.
- **N562.** The leader that gave the step up died when a pause or a resume was on the disks and in no revision. The job stalled for good with `data was lost`.
- **N563.** The job had been paused and resumed, and the first host to return had only the pause. The job stalled likewise.

**Cause.** The repairer took every file up to the saved step for garbage unless the record's manifest named it, which is wrong if two generations have saved that step (N560). A job that should run counted as current
while its floor was out of reach, since it can compute that step again, but not if its record is at that same step (N561). A commit was taken back only if the record had exactly the listed order (N562, N563), and only if the record's
generation was still that of the commit, which the marker of a pause raises (N563).

**Fix.** While a record may be behind, nothing of its job is removed if the disks have files of a later generation than its saved step's. A record whose own step has been saved again is not current until it has taken
the new one, or every host has answered. The fence decides whatever the order is, unless the job was deleted, was stopped at that step, or began with it.

**Tests.** In `chaos/tests/forgotten/steps.rs`: `the_files_of_a_step_that_was_computed_again_are_not_taken_for_garbage`, `a_step_that_was_computed_again_is_not_forgotten_while_its_manifest_is_away`,
`an_order_that_was_never_confirmed_does_not_bring_back_a_step_that_was_given_up` and `a_pause_that_is_found_before_its_resume_does_not_bring_back_a_step_that_was_given_up`. Each fails without its fix.
The two cases on real processes were run again with the fix, and both jobs were sound.

**Cost.** A job that is not current, or is in doubt, may keep its garbage until that ends. A job whose step was saved twice has no status while only absent hosts have the later manifest, even if the earlier one is whole.

**Not tried.** Two histories were thought of and not run. A leader that has committed steps of a job publishes no fence, although another may have adopted a step while its lease had lapsed. And a job that waits for hosts
begins no generation, so nothing fences an unsaved step whose holders are then forgotten. Both were real: see [N660 to N662](n660-a-step-that-was-passed-over.md).
