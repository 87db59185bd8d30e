# N1190, N1191: two ways to take a disk's whole reserve

**How it showed.** An independent tester found both on real processes, with no fault.

- **N1190.** A job with a gradient log waited for disk space, and its owner paused it. Within 14 s the disks had no byte left, and no order could be stored, not even the `cancel` that `delete` needs.
- **N1191.** A job that was refused with `save.keep_every = 1` was accepted without it, and then submitted again with it. It filled the disks, and another user's job stalled.

**Cause.** The whole forms of a paused step were stored with no limit (N1190). Admission did not check the disks for a job that had saved a step, and hosts let a job hold its estimate even in the reserve (N1191).

**Fix.** Whole forms stay out of the reserve, and are stored once there is room. A job that is submitted again to keep steps more often is refused if those that it has yet to keep do not fit the free space.

**Tests.** `the_whole_forms_of_a_paused_job_leave_the_reserve` and `a_job_cannot_keep_more_steps_than_fit_by_being_submitted_again`.

**Cost.** On nearly full disks a paused step keeps only its log, so a version with other arithmetic cannot read it until room has been made under this one. Such a second submission can now be refused.
