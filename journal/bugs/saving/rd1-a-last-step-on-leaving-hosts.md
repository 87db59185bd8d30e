# RD1: a step was committed on two hosts with a notice, too late to be handed over

**How it showed.** An independent tester of the fixes to saving, a model, found it. Two partners of a running job got SIGTERM, saved one more step, and left with both its copies. Their state took 8 s to send. On a narrower link the save cost the step before it its hand-over.

**Cause.** A running generation writes to its old holders, and its commit did not ask whether they stay. The save, the newest step and older steps also shared the link equally.

**Fix.** If all holders of some file may have a notice, the commit waits until the hand-over has put the whole step on hosts that stay. Otherwise the step is given up.
A host sends nothing less urgent beside the last copies of a newest step. If the saved step still has such copies after a quarter of the notice, the generation ends, and no later step is adopted until they are sent.

**What failed.** The first fix saved none of the simulated cases. A receiver asks a second holder when the first is late, so two narrow links each sent every file. One partner also took all of the newest step. A last copy now has one sender, and partners take turns.
The first draft of the test had sockets that buffered a whole shard, so a save that was given up still went over the link. They now buffer 8 KiB.

**Test.** `partners_that_leave_hand_their_last_step_over_before_its_commit` and `the_last_save_of_partners_that_leave_costs_them_no_hand_over` in `crates/chaos/tests/departures.rs`. In its draft, 12 of the latter's 15 cases lost the job before the fix.

**Cost.** Such a commit waits for one more copy of the step. Partners whose saved step takes over a quarter of the notice to send lose their unsaved steps, even if they only restart. A notice for a single host costs nothing more.
