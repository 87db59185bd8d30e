# BK8: a save that could not succeed took the links that the saved step needed

**How it showed.** An independent tester of the fixes to hand-overs, a model, gave the default notice to two partners whose state took 18 s to send. A paused job survived, and a running one was lost.

**Cause.** The job shared the links for a quarter of the notice, however little the hand-over achieved. What its save had put into the sockets was sent even after that. Its next generation could also load from the leavers at once.

**Fix.** Receivers report the bytes of a copy five times a second. A host whose mean pace would not send its last copies of saved and kept steps within four fifths of the notice stops working for all jobs.
The pace is first judged after a twentieth of the notice, and at least a second. File connections are reset when they are dropped. A job does not restart while its saved step has last copies, for at most 25 s.

**What was not built.** The pace could be judged by whole files, but eight shards travel at once and arrive together at the end. The job could be stopped at once, but partners would then lose their unsaved steps at every restart.

**Test.** `a_running_job_whose_shards_fit_a_sockets_buffer_is_handed_over` and `a_running_job_hands_over_a_state_that_takes_nearly_all_of_the_notice` in `crates/chaos/tests/departures.rs`. Both fail without the fix.
The second was written with a state of 44 link-seconds, which is still lost, as it was for a paused job. It now has 40, and its old body stays as `a_running_job_hands_over_a_state_whose_bytes_alone_just_fit_the_notice`, which the last section is about.

| State, in seconds on one link | 38 | 40 | 42 | 43 | 44 |
|---|---|---|---|---|---|
| Seconds until a paused job is safe | 22.4 | 23.2 | lost | 24.8 | lost |
| The same for a running job | 23.0 | 23.7 | lost | lost | lost |

**Cost.** A running job still needs about half a second more of the notice than a paused one. Every job on a host that falls behind loses its unsaved steps, also if the slowness passes.

## Two further causes

A trace of every packet showed them.

- **An older step took the link of a copy that was about to arrive.** When one partner had finished, the other's last shard counted as lagging, with nine tenths of it sent. Before its repetition had begun, its sender started on an older step, which halved its pace.
  Repetitions now begin first. `a_new_leader_does_not_begin_half_sent_copies_again` showed it under the first version of the next change, and no test forces it.
- **Partners shared the files by turns, and not by bytes.** Whichever had room first could take up to eight more than the other. A host now leaves a file to a partner that has less to send.
  The test is `a_host_that_is_the_first_to_have_room_leaves_half_of_the_rest_to_its_partner`.
  The first version evened out any difference, and failed `a_running_job_hands_over_a_state_that_takes_nearly_all_of_the_notice`: it gave all small files to the partner from which the leader also reads. A lead now counts from 64 KiB. With 1 MiB, `the_whole_forms_of_a_paused_job_wait_for_the_only_copy_of_another` failed.

The table is from before these changes.

## The host no longer ends itself

The test with 44 link-seconds still failed after all that. Its step has 477,386 bytes, with shards of 240,000 and 229,286. A packet of 1,500 bytes takes 142 ms, and the simulator sends a sixteenth of all bytes again.

| Of the notice of 25 s | Seconds |
|---|---|
| The larger shard, on average over the draws, with a deviation of 0.3 s | 24.2 |
| Its host's heartbeats | 0.3 |
| The notice and one listing, which must reach the leader first | 0.3 |
| The manifest, the further listings and the job's save | about 1 |

So a hand-over that wasted nothing would need 24.8 s on average, and would still lose this job in about a quarter of the draws. Splitting the shards evenly would gain 0.1 s.
The last row could be saved only by stopping the job in the moment of the notice, which would discard unsaved steps at every restart of two partners, and by sending files before their order is known.
Any notice has a largest state that fits, and the present one is within about 5% of it.

But it was the host itself that gave up, at 25 s, with a second of sending left. Nothing had killed it, and nothing would have for a while: Slurm, Compute Engine and the chart kill after 30 s, and systemd after 90.
Exiting on time gains nothing that the killer does not enforce anyway. So `--notice` is now only the time that the leader plans with, and a host exits when the leader lets it go.
One that waits only for further copies is still let go before its notice ends. Three things had to follow.

- A host without a leader gave up after 10 s, however long its notice. It now waits until the notice ends, and for 10 s after the loss. It then exits, since it can send nothing, and a pool that is being stopped would otherwise never end.
- A copy that alone takes half of the time that is left is also sent by another route. With no time left that would be every copy, so the rule ends with the notice.
- Listings are awaited for a third of the time that is left, so a host with a slow disk would never have been let go.

**This does not make the hand-over faster.** A machine that really vanishes after 25 s still loses that test's job, as any link loses what it cannot carry.
So that no other test gained time by the change, they now use the simulator's `take_back`, which kills the host in the moment in which its notice ends.

That test does too, so it is still expected to fail, and the known issues state the limit.

**Tests.** `hosts_outstay_a_notice_that_is_far_too_short_and_send_nothing_twice`, `a_host_outstays_its_notice_until_another_has_room_for_its_last_copies` and
`a_server_that_is_away_for_most_of_a_notice_costs_no_hand_over`.

**Cost.** A host whose last copies fit nowhere, or whose disk hangs, stays until it is killed, also if it was only to restart. Its log says so. Hosts that are stopped after the last server take their whole notice.
