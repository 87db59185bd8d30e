# N402: healthy hosts were left out when a job stood still for disks that were slow alike

It came with [the fix of L13](l13-long-steps.md).

**How it showed.** In the simulator every host's syncs took 3 to 8 s. Hosts were left out because `its disk was busy for 100% of the time, and the others' for 0%`. In 300 s one job saved 120 steps
instead of 240, and in 200 s another saved none instead of 80.

**Cause.** A save ends with a few hosts writing the manifest, while the others wait with idle disks. That is a severe symptom and a standstill, for which a host now went after as little as 4 s.

**Fix.** The leader remembers for a minute the longest time for which each disk was busy without a break. A standstill for a disk must also exceed three times that of the median host. Both jobs save as many steps as before L13 was fixed.

**Test.** `a_job_that_stands_still_for_disks_that_are_slow_alike_keeps_its_hosts` in `chaos/tests/liveness.rs`. Both of its scripts lost hosts before.

**Cost.** Where healthy disks are busy for over 3 s with each save, a slow one is given up later than after 8 s, and at the latest when it was before the fix of L13.

**Attacked.** Its test fails with the fix switched off. No further history was tried.
