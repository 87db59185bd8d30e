# CN1, CN17, RC1, RC2, RC16. Reservations that grew or were not met, and a cap that was passed

**Found by** two independent testers, which were models, in plain use.

| Ids | How it showed | Cause | Fix |
|---|---|---|---|
| CN1, RC1 | An owner raised `min_hosts` to 4, and two reserved hosts became the whole pool. | A reservation was rounded up to `min_hosts`. | A job that needs more than its reservation takes turns, and is charged only for the hosts beyond it. |
| CN17, RC2 | A job stayed on 2 of its 4 reserved hosts. Another had the large ones, and small ones were idle. Conversely, a reserved job on large hosts kept another waiting. | Shares treat hosts as equal, and only a job without hosts could take scarce ones, and only from jobs behind it. | Any settled job moves to idle hosts that suit it, if another deserves the ones that it has. A reservation also takes scarce hosts as it grows. |
| RC16 | A user had four hosts under a cap of two, while a job that a cap on disk had stopped was finishing its step. | Only the jobs that reached the scheduler counted. | The hosts of all the user's jobs count. |

A host that a job avoids for a fault is pressed on another job only if the first could not run at all. A job that waits because reservations hold all hosts of its size now says so.

The testers' random load then showed one more way, once in 2,600 reads: a user who was within a cap that had just been lowered to four went up to six. By reading, hosts that were on their way to one job arrived while another was still shrinking. A job now grows only if all its user's hosts stay within the cap.

**Tests.** `a_host_that_is_on_its_way_waits_for_the_job_that_is_still_above_a_lowered_cap`, `a_job_that_needs_more_than_its_reservation_takes_turns`, `a_job_moves_to_idle_hosts_that_suit_it_if_another_needs_its_large_ones`, `a_reservation_takes_large_hosts_from_a_job_that_has_no_others`, `a_reservation_is_met_and_all_comes_to_rest_on_hosts_of_two_sizes` and `the_hosts_of_a_job_that_is_being_stopped_count_toward_its_users_cap`.

**Cost.** A move costs the other job one hand-over, even if it has a reservation.
