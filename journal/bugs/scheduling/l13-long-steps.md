# L13: with steps of several seconds, a slow part or a dead link uses up the 30 s

**This is partly fixed.**

**How it showed.** Seeds with saved steps 7 to 13 s apart did not save two within 30 s of a fault. A host with hung reads was left out after 17 s, and with steps of 20 s that would have taken over 40.

**Cause.** A severe symptom was charged 40% of its time, and that had to exceed a whole saved step. A lossy host was blamed for a failed link only if its round trips had been slow at three looks in a row.

**Fix.** The time in which most of a job's hosts compute nothing while a host has a severe symptom now counts in full. The host goes once that exceeds a restart and a quarter of a step, or 8 s.
Failed links are blamed on a host that is an end of them all, if its round trips were severely slow at the latest look. The first version asked only that it be an end of one, and so left
another dead link for a second restart in seed 1500223 with `--dead-links --gradient-log`. Seeds 1200240, 1202938 and 1210317 with `--slow-parts --gradient-log` failed before and pass now.

**Tests.** `a_host_that_stops_a_job_with_long_steps_goes_within_30_s` and `a_link_that_fails_is_blamed_on_the_end_whose_round_trips_have_just_become_slow` in `coordinator/tests/unit/cost.rs`, and
`a_job_with_long_steps_does_not_stand_still_for_a_slow_disk` in `chaos/tests/liveness.rs`.

**Cost.** A job with long steps gives up its unsaved work for a stall of about 13 s that might have ended by itself. It did so already for a host that was silent for 4 s.

**Second look.** All three tests fail with their rules disabled. Disks that were slow alike now cost healthy hosts their place, which is [N402](n402-standing-still-for-disks-that-are-slow-alike.md). Links that were narrow alike did not,
and a real pool on busy cores kept its four hosts for 150 s. `two_dead_links_cost_one_restart_although_an_end_of_one_looks_slow` scripts seed 1500223, and the first version of the rule takes two restarts in it.
So did the second if only that end's link was reported, with a wait of 17 s, until [the other hosts were probed too](n782-n783-a-slow-host-hides-dead-links.md).

## Two later fixes

**Dead links.** Hosts report a dead link after 6 s, and the probes that find the others took 3 s more. A job with saves 3 s apart or more is now probed as soon as all its hosts have been idle for 1.5 s, which a frozen host never is.
The result is used only if a host then reports a link that it has too, so nobody is left out on less evidence than before. In `a_job_with_long_steps_has_probed_its_links_by_the_time_that_one_is_reported`, experts serve after 7.1 s
instead of 10.1 s, and seed 1208381 passes. The cost is a needless round of probes where long transfers keep all hosts idle. A generation waits 10 s before the second, and then twice as long each time.

**A host that stops only while it computes** is lost, rejoins, and kept the job waiting for another 9 to 11 s. It now goes as soon as its process has stopped severely, and for 2 s, in a generation soon after its loss.
The test is `a_host_that_stops_again_just_after_it_was_lost_goes_at_once_and_another_stays`. The cost is that two unrelated stops of a host within about 20 s keep it out until it has passed its tests.
Making every lost host wait for a second saved step was not built, since that would keep healthy hosts out and only put off the same loss.

Seed 1503292 led to three more: [N781](n781-hosts-stay-with-a-deposed-leader.md), and [N782 and N783](n782-n783-a-slow-host-hides-dead-links.md).

## A host returns just after a save

In seed 1207621 a host whose process stops only while it computes passed its tests 11 s after a save, with the next about 2 s away. Taking it back threw that work away, and the host was then lost again.
If a job's saves are 5 s apart or more, hosts that it left out now return just after its next save, or after 30 s if none comes. The test is `a_job_with_long_steps_takes_a_host_back_just_after_a_save` in `chaos/tests/simulator.rs`.
The cost is that such a host stays out for up to 30 s longer.

## What is open

A seed demands two saved steps in 30 s. Two steps of 9 s leave 12 s to find the fault and restart, and two of 13 s leave less than the timeout for a silent host. `jobs_with_long_steps_save_twice_within_30_s`
in `chaos/tests/simulator.rs` is expected to fail.

| Seed | What happens | Why it stays |
|---|---|---|
| 1003145, with `--gradient-log` | A dead link costs one restart, and experts serve after 9 s. On seven hosts a step takes 5 s, and the next save is four steps away, so none is saved within 30 s. | Saving the first step after a fault would break P60, by which only the multiples of `save.every` are saved. |
| 1303299 | Several dead links are found after 7.5 s, and two saved steps on the other hosts take over 22 s. | A shorter timeout for a link would end generations for passing delays. |
| 1503292, with `--slow-parts --dead-links` | Four dead links cost one restart, after 7.8 s, and a step is saved 16 s after the fault. The next save is four steps of about 4.3 s later. | Even a restart at the instant of the fault would leave only about 5 s to spare, which is less than the timeout for a link. |
| 1500076 | A slow disk is left out after 13 s, of which the job stands still for few. Experts serve 3 s later, and no step is saved in the next 13 s. | Leaving a host out while the job still computes would cost restarts for every passing delay. |

Of 29,500 fresh seeds on `f5a8bdf`, five miss the 30 s, as they do on `70367e4`. All are harsh and have combined flags. In each, experts serve again 4 to 8 s after a restart's fault, and no further step is saved in time.
They are 1860524 and 1870779 with `--slow-parts --dead-links`, 1864882 and 1874699 with `--slow-parts --gradient-log`, and 1868813 with `--dead-links --gradient-log --faulty-hardware`. Seed 1207717 with `--slow-parts --gradient-log` misses it too.

**Attacked.** An independent tester found that when several hosts stopped again together, only the first was left out, which cost a second restart. They now go together; `hosts_that_stop_again_together_go_together` shows it.
