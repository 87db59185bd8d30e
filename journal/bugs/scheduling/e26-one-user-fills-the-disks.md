# E26. One user's finished jobs left no room for another's

**Found by** the project's own notes.

**How it showed.** On three disks of 60 MiB, one user finished nine small jobs. Another user's first job then waited for hosts with room. Two disks had 8 MiB free, and the third was empty.

**Cause.** Limits are for each job, and nothing limits a user.

**Fix.** None, so it is a known issue. A quota on a user's share of the whole pool would have had to be below 58% to help here. A limit for each disk needs the leader to count each user's files on each host, which was not built.

**Test.** `one_users_finished_jobs_leave_room_for_anothers_first`, which is expected to fail.

**Cost.** None.
