# N1261: a healthy job was moved onto full disks that a third job held

**How it showed.** An independent tester of [N1197](n1197-a-full-disk-that-no-job-tries.md) filled both disks of one job, and a third, small job took those hosts. The first job then took the hosts of a healthy one, which was moved onto the full disks and stopped seven times in 55 s.
That fix had caused it, before it was released.

**Cause.** Only idle hosts were counted among those that the displaced job could get.

**Fix.** Every full disk that suits it counts, whoever holds it.

**Test.** `a_job_does_not_change_places_with_another_while_a_third_has_its_full_disks`.

**Cost.** In that scene the first job waits for room, as it does in `70367e4`.
