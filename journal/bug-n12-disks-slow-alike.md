# N12: when all disks were slow alike, the host with the most to write was set aside

**How it showed.** `nobody_is_blamed_when_all_hosts_are_slow_alike` failed on one random stream. Every sync took a second, and rank 0 was left out because
`its disk was busy for 100% of the time, and the others' for 26%`.

**Cause.** Disks were compared by their mean time for a call. Rank 0 synced one file after another. The others had one sync among several quick calls, so their
disks looked three times as fast.

**Fix.** A disk whose calls took 0.2 s or more in any one recent measurement counts with that figure when the usual time is worked out.

**Test.** `the_busiest_of_disks_that_sync_slowly_alike_has_no_symptom`. The test that first showed it is unchanged and passes, but other changes have
since given it another stream. Rank 0 still had the symptom for one look in that run, which is far too short to cost it its place.

**Cost.** Where most disks are that slow for moments, one must be slower still before it is suspected.
