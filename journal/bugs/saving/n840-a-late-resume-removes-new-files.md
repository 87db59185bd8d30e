# N840: a late `resume` removed the files of a running job

**How it showed.** The author found it by reading, and then in the simulator. A job had lost its step, and two attempts of `resume` overlapped. One gave that step up, and the job ran. The other, whose answer from the store was late,
then removed the shards of a step that was being saved. That step was committed with no copy. The code had not been released.

**Cause.** `give_up_lost_step` removed every file beyond the record's step without the job's turn, on the strength of a check from before it had waited for the store.

**Fix.** It takes the turn, and does nothing unless the step is still lost then.

**Test.** `a_late_resume_of_a_job_whose_step_was_lost_removes_nothing_of_its_new_steps` fails without the fix.

**Cost.** None.
