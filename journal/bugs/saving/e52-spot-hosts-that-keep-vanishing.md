# E52: spot hosts that keep vanishing, and planned changes on narrow links (the second is not fixed)

**How it showed.** The project's records named both, and an independent tester of large states, a model, measured the second. In the simulator, a job on three stable and two spot hosts saved no step in 120 s while a spot host was replaced every 3 s.

**Cause.** Each replacement has a new name, so no backoff applied to it. The job took it at once, and lost it before the first save.

**Fix.** A job that has lost spot hosts three times, and has saved nothing for four of its usual intervals, takes no new spot host until its next saved step, if its other hosts are enough. Without a usual interval it waits five minutes for that.

**What failed.** The first fix counted only generations that ended before their experts had served. The job then stood still at a later step, since its hosts did serve, and were lost during the save.

**Test.** `a_job_whose_spot_hosts_vanish_before_they_have_loaded_saves_steps_without_them` in `crates/chaos/tests/needs.rs`, which fails without the fix.

**Cost.** Such a job takes one step on fewer hosts, and then tries the spot hosts again. One that cannot run without new spot hosts still needs them to last.

**What is left.** A successor's first update waits until its new owners have read their snapshots and logs, which a gradient log makes many times larger than a save. In `a_join_on_narrow_links_delays_no_save_by_more_than_a_step`, which is expected to fail, that gap is 7 s against a usual 2 s.
The remedy is to send the snapshots before the hand-over. That is a new stage of the protocol which gains only time, and it was not built.
