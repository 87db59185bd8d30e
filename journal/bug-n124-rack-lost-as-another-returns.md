# N124: a job is lost with its rack during the first seconds after another rack has returned

**This is open.**

**How it shows.** One of two racks is away, so a job saves in the other alone. The first returns, and the second is destroyed. On real processes the job was lost when that
came 1 s or 2.2 s after the return, and survived when it came after 5 s.

**Cause.** The job saves in one rack until its next generation, which [waits for the returned hosts to settle](bug-d2-copies-in-one-rack.md). The repairer
[copies the newest steps meanwhile](bug-s14-l19-short-lived-in-one-rack.md), but a fast job has saved later ones by then.

**Why it is open.** The newest step is in one rack at the moment of the return, and copying takes time, so no change can close the window while jobs may save with one rack.
Only stopping every job while the other racks are away would. The wait could be shorter, but a host that comes and goes would then end one generation after another. Neither was built.

**Test.** `a_rack_may_be_lost_two_seconds_after_another_has_returned` is expected to fail.
