# Busy disks. Sound hosts are left out when all disks slow down at once (open)

**Found by** a run of forty users' jobs on 66 hosts, which shared the disk of one overloaded machine.

**How it showed.** Hosts were set aside 24 times because their disks were busy. A minute with eight jobs on 18 hosts and six overloaded cores showed no such symptom, so a lack of cores alone is probably not the cause.

**Cause.** That run has not been traced. The simulator shows one way to the same verdict. If all disks slow down while only the holders of a manifest write, the other hosts wait for those.
Their disks are idle and their latest syncs were fast, so the few stand out.

**Fix.** None yet. The leader would have to test an idle disk before it leaves a host out for a busy one, without delaying the verdict on a disk that really hangs.

**Test.** `no_host_is_blamed_whenever_in_a_save_all_disks_slow_down` in `crates/chaos/tests/liveness.rs` is expected to fail.

**Cost.** None.
