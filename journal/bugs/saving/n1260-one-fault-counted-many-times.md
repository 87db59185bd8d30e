# N1260: one fault of a disk kept its rack without copies for over five minutes

**How it showed.** Seed 862854 of the simulator ended with a step in too few racks, also on `70367e4`. A developer found it in a run of fresh seeds.

**Cause.** The only host of one rack had a disk that failed for 30 s. The job had no other host, so it tried that one seven more times in 4 s, and each try doubled the time for which the host was set aside. The repairer gives such a host no copy for the sake of a rack.

**Fix.** A failure of a host that is still set aside renews its penalty, and does not double it.

**Test.** `one_fault_of_a_disk_does_not_keep_its_rack_without_copies_for_minutes` runs that seed.

**Cost.** A host that has failed as a last resort is trusted again sooner, which can cost one more restart.
