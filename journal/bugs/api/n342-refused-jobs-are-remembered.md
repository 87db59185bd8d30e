# N342: refused submissions took the leader's memory without bound

**How it showed.** It was found by reading the fix of [N82](n82-a-late-attempt.md), which had caused it. Its size was not measured.

**Cause.** The leader noted a submission's sequencer under its id before it checked the user's share of the store and the hosts' disks, and kept that note for the whole term.
A user whose share was full could add two notes with each new id.

**Fix.** A new job passes both checks first, so the notes grow only with the jobs that the store has room for. An administrator can still add a note by revoking a user who does not exist, which is [N543](n543-notes-without-bound.md).

**Test.** `the_leader_remembers_no_sequencer_of_a_job_that_it_had_no_room_for`.

**Cost.** A new job's size is computed once more.
