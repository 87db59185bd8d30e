# K7: two checks of the audit excused what they should find

**How it showed.** In the workload `seventh` a job saved nothing for 38.7 s, and `recovers` passed it. `step_in_doubt_for_long` passed steps that had got a second `saved_at`, and once crashed while it copied a host's folder.

**Cause.** `recovers` began its 30 s anew whenever a job was shown as paused or queued. The job `lossy` is paused every 21 s, so no stall of it could ever fail, in any workload.
The scenario had been written to allow the second `saved_at`, which is S10. Its copy began right after `SIGSTOP`, while the host could still be removing a file.

**Fix.** `recovers` now takes off only the time for which the job was shown as paused or queued. The stall in `seventh` is excused for its true reason, and only until the hung disk answers:
the job must have been on both the destroyed host and the one whose reads hung, and must have said that it had no good copy. The timetable notes those two moments, and is otherwise unchanged.
The scenario demands the same record, as its two neighbours do. The copy passes over a file that has gone.

**Test.** The self-test has a new lie, `stall_around_a_pause`: a job saves nothing for 40 s, of which it is paused for 4. The old `recovers` passes it, and the new one catches it.

**Cost.** None. Both checks are stricter than they were.
