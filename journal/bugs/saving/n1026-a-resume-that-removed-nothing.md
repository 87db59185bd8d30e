# N1026: `resume` succeeded, and the job stayed stalled on the parts of its lost step

**How it showed.** The author saw `a_job_whose_id_has_parts_of_a_lost_step_goes_on_without_them_once_it_is_resumed` fail once on a busy machine. Just after the `resume`, the job said again that data was lost.

**Cause.** `resume` asked the hosts once to remove those parts, and took that for done. But a repair pass that lists a disk meanwhile fences the removal off, and nothing tried again.

**Fix.** The leader lists the files again, and repeats the removal until they are gone. After eight attempts that removed nothing, `resume` is refused.

**Test.** `a_resume_removes_every_part_of_a_lost_step_although_repair_passes_come_between`.

**Cost.** Such a `resume` takes at least one more inventory.
