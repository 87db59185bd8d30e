# N857, N858: the fix of N851 could cost a job a kept step, or its newest one

**How it showed.** An independent tester of the fixes of [N851 to N853](n851-n852-n853-a-lost-step-returns.md) found both on real processes, before they were released.

- **N857.** A lost step returned whole, but for a shard of a step that it kept. The job moved to it, and its own whole kept step was removed.
- **N858.** A job had lost its record and its submission, and was restored from the saved step before its newest. It stayed there, and `resume` removed the newest step.

**Cause.** Only the manifests of the kept steps were asked for (N857). An import had been made to begin above the lost job's generation, which fenced that job's next step (N858).

**Fix.** The state of every kept step must be there too. An import fences nothing; see [N859](../archive/n859-n890-a-restore-while-hosts-are-away.md) for the first attempt.

**Tests.** `a_whole_kept_step_is_not_exchanged_for_a_part_of_one_that_was_lost` and `a_lost_job_that_is_restored_takes_up_its_next_step`.

**Cost.** The leader reads the manifests of the kept steps before it takes up a lost step.
