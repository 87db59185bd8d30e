# G8, E1. Steps in one rack

**Found by** independent testers, which were models, on real processes.

**E1 again.** A step was confirmed within one rack of three, in 2 of 19 runs. The second rack went after a step's shards had their copies, and before its manifest had. The leader adopted that step, and gave it two copies without asking for two racks. Adoption now uses `save.min_racks` too. The test is `no_step_is_adopted_in_one_rack_whenever_in_its_save_the_second_goes`.

**G8.** A pool of two racks goes on in one while the other is away. When that returned, repair removed its old step before it had the new one, so a loss of the first rack in that time left nothing. It now keeps that step until the saved one spans both (`repair/spanning.rs`), and `export --step` reads it. The test is `a_rack_of_two_that_returns_keeps_its_last_step_until_it_has_a_newer_one`.

**Cost.** The returning rack holds one more step for a while, if it has the room.

**What remains.** The steps that were saved while a rack of two was away still go with the other. Only `save.min_racks = 2` prevents that, by stalling the job.
