# N12: when all disks were slow alike, the host with the most to write was set aside

**How it showed.** `nobody_is_blamed_when_all_hosts_are_slow_alike` failed on one random stream. Every sync took a second, and rank 0 was left out because
`its disk was busy for 100% of the time, and the others' for 26%`.

**Cause.** Disks were compared by their mean time for a call. Rank 0 synced one file after another. The others had one sync among several quick calls, so their
disks looked three times as fast.

**Fix.** A disk whose calls took 0.2 s or more in any one recent measurement counts with that figure when the usual time is worked out.

**Test.** `the_busiest_of_disks_that_sync_slowly_alike_has_no_symptom`. The test that first showed it is unchanged and passes, but other changes have
since given it another stream. Rank 0 still had the symptom for one look in that run, which is far too short to cost it its place.

**Cost.** Where most disks are that slow for moments, one must be slower still before it is suspected.

## On other random streams

The test was then run on 54 other streams, and failed on two. The unit test above was seen to fail without its fix.

1. A healthy host was left out because `a round trip to it took 15 ms, and 5 ms between the others`. A few round trips had met a busy process, and the slow disks' cost was charged to that symptom.
   A link now has a mild symptom only if most of its round trips are slow, or one took as long as a lost packet does. The test is `a_few_short_delays_are_no_symptom_of_a_link`, which fails without that rule.
   The cost is that a link which delays a few round trips by less than 0.2 s is not suspected.
2. **Not changed by [the fix of L17](l17-blamed-for-a-shared-slowdown.md).** The first hosts to meet the slow disks kept the others waiting for over five seconds, in which those did not use their own disks and so looked healthy. One host was left out, and came back after 28 s.
   The test's own stream later met this case, with four busy disks and four idle ones. Now the disks count as slowed if those of three or more machines are busy, and most of these sync slowly.
   The cost is that several mildly slow disks among idle ones are charged only once their symptoms are severe. With only two busy disks, the leader would still have to test another before it leaves one out.
