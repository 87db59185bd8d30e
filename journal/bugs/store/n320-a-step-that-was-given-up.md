# N320: a job was lost to the commit of a step that had been given up

**How it showed.** In the simulator a leader died with a commit under way. The next could not adopt that step, began a generation, and removed the step's files. The store then went back, and the commit landed.
The job stalled for good with `data was lost`, although the step before was whole. A job that had been paused meanwhile was shown one step further, without weights.
No swap need be late: it is enough that the store is lost just after a commit, and later goes back to that moment.

**Cause.** [N5's fix](n5-late-commit.md) took a commit back only for a stopped job that a revision already listed at rest. Nothing on the disks said that a generation had been fenced when its files were removed.

**Fix.** A run in the register says below which generation nothing can be committed beyond its floor. A term publishes that before it removes unsaved files, until it has committed a step of that job itself.
After a loss, any job goes back one commit if the register shows that a later generation had fenced it, and no revision or later file knows of that step. One function writes that swap, and every other still may not lower a step.

**Tests.** `a_late_commit_of_a_step_that_was_given_up_costs_the_job_nothing` and `a_store_that_goes_back_to_a_step_that_was_given_up_costs_the_job_nothing`. Both fail without either half of the fix.
A first form removed the files even if no disk had taken the fence, and `a_step_is_not_given_up_while_no_disk_can_take_its_fence` then lost its job.

**Cost.** After a change of leader, a job with unsaved files waits for one more revision. Each run has one more number. While fewer than two disks take that revision, the files stay, even if removing them would make room.

**Attacked.** It held with a pause and a resume after the step was given up, and no history was found that takes back a step which a client has seen. A later commit, a commit file on one witness and a fence during a rebuild broke it: see [N440 to N442](n440-a-step-that-was-given-up-comes-back.md).

**Attacked again.** The test of the last change fails without it. A step that was saved again, and orders that the register lacks or has overtaken, broke the fix: see [N560 to N563](n560-more-ways-back-for-a-step-that-was-given-up.md).
