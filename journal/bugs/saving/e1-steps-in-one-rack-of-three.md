# E1. A pool of three racks confirmed steps in one rack alone

**Found by** the project's own records, and shown on real processes by an independent tester, a model.

**How it showed.** Two racks went down 10 s apart, the third saved on and was lost, and `export` said that data was lost.

**Cause.** `save.min_racks` was off by default.

**Fix.** It defaults to 2 where the stable hosts span three racks or more, counting absent hosts until they are draining or forgotten. A revision names one host of each of up to eight racks, so that a new leader knows of racks that it never saw. Earlier releases ignore that field, and no job's file or fingerprint changes.

**Test.** `crates/chaos/tests/racks.rs`.

**Cost.** Such a pool's jobs stall while only one rack is present, unless they set `save.min_racks = 1`. Just after an upgrade, a rack counts only once one of its hosts has been seen.
