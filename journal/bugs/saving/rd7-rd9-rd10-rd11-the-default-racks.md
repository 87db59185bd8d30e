# RD7, RD9, RD10, RD11: drains, forks, new leaders and reasons each had their own count of racks

**How it showed.** An independent tester of the fixes to saving, a model, found them. A drain ignored the default of `save.min_racks` (RD7). A fork was confirmed in one rack (RD9). Forgetting one host of an absent rack dropped that rack (RD10). A job with full disks said that it lacked a rack (RD11).

**Cause.** Only generations used `State::min_racks`. A revision named one host of each rack. The count for the reason left out full disks.

**Fix.** Drains, forks and restores use `State::min_racks`, the last two as far as the pool has the racks. A revision names all hosts of its racks. Racks are the reason only if they are too few with the full disks.
A step that is adopted from the disks needs no second rack. Its generation had placed it in enough, and a client may have seen it.

**Test.** The last four tests of `crates/chaos/tests/racks.rs`.

**Cost.** A fork, a restore or a drain waits while only one rack of three is present. A revision grows by a rack's name for each stable host of up to eight racks.
