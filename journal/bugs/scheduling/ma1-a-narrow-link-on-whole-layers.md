# MA1, MA2: slow parts were left out late, and faults were dated late

**Found by** an independent tester, a model, on 128 machines. We repeated it with `75726842` and the leader's trace of symptoms.

## A narrow link

**How it showed.** One link was capped at 20 Mbit/s. The leader saw a severe symptom after 4 s, never left the host out, and the step took 113 s in place of 45.

**Cause.** A host goes once the job has stood still for it. On whole layers the others deal around a narrow link, so the job stands still only at the end, when it needs that host's sums.
But then the line drains, and all symptoms of links were dropped while a line fills or drains, since idle links are no measure for busy ones.

**Fix.** Once a test has shown what a sound link carries, full links are excused by that measure. On whole layers a severe symptom that remains then counts as a standstill, also while the line drains, and gets no time for congestion.
The host was then set aside after 8.5 s, and experts served after 18 s. In that run it also reported a silent link in the same moment, so the run does not show which rule came first.

**A wrong first form.** We first deleted the time for congestion altogether. A simulated host whose connections starve was then left out, since its link had carried too little for any test.

**Test.** `a_narrow_link_goes_before_the_job_has_to_wait_for_its_sums` tests the rule alone.

## A slow disk

**How it showed.** A disk that was capped at 5 MiB/s had a severe symptom for 58 s before its host went. The next step was computed for 40 of them.

**Cause.** The time that a sound disk may need for a save was counted from the standstill, although the save had begun a step earlier.

**Fix.** It counts from the symptom, which gains 7 s. The test is `a_disk_has_had_the_time_of_a_save_while_the_next_step_was_computed`.

**Still open.** The host stays for as long as the next step is computed. We did not make it go sooner: the stable disks of that job are busy for 10 s in a sound save, the allowance is 11 s, and a false verdict discards the pass that is under way.
The better fix is to send a late write to another stable disk, with no new generation.

## The date of a fault

**Cause.** A fault was dated by the last task of the host that had stopped first. Hosts compute around a dead link or a slow part, so that was up to 39 s late.

**Fix.** A dead link dates from the start of its silence, and a slow part from its severe symptom, but neither from before the last saved step. The test is `experts_serve_soon_after_a_link_has_died_and_the_job_says_how_soon`.
`a_job_with_long_steps_does_not_stand_still_for_a_slow_disk` had read its standstill from that figure, which became 16.3 s with no change in what the job did. It now takes the standstill from the clock, with the same 15 s.
A fault still counts only from when the job first met it. After a power cut of all machines the figure runs from the last saved step, since nobody has seen the fault.

## The end of a recovery

**Cause.** The leader waited for every host to say that its experts had processed tokens. On whole layers the few microbatches that run again reach only some replicas of a layer, and the others said so only when the pass ended.
In one run on machines that was 41 s after a cut. So this part of the figure was too high, and the experts had served long before.

**Fix.** After a fault the steward notes which layers have computed on any replica, and tells all hosts once that is all of them. A layer then counts as a whole, and not expert by expert. The test is `experts_serve_once_any_replica_of_theirs_does`.
