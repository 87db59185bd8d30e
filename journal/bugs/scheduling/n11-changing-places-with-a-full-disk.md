# N11: a job that had filled its disks took another job's hosts, and that job was moved onto the full disks

**How it showed.** `a_job_that_outgrows_its_disks_waits_and_leaves_room_for_another` failed on some random streams. The greedy job filled its two disks,
changed places with the modest one, and filled the other two as well. The modest job then wrote into the reserve of the first two.

**Cause.** A job that only some hosts suit may take those from jobs behind it. Being left out of full disks counted as that.

**Fix.** It no longer counts. Such a job gets idle hosts, and those that others hold beyond their share, or else it stalls, as the documents say.

**Tests.** `a_job_that_has_filled_its_disks_does_not_change_places_with_another` fails without the fix, and so did the test that first showed it, which is unchanged.

**Cost.** A job with full disks may wait where it used to go on at another job's expense.
