# N1082: a store is not rebuilt while half of the hosts have syncs of 10 s

This bug is open. It breaks P91 and P102. It is also an exception to the account of [N922](bug-n922-witnesses-whose-syncs-take-ten-seconds.md), by which a leader waits as for an absent host only from 18 s a sync.

**How it showed.** An independent tester made the syncs of three hosts of six take 10 s, and restarted the server with an old or empty store. The job's own two hosts were healthy.
For all of 110 s there was no step and no status, and all six hosts were `unconfirmed`. On `85df4a78` it showed in two runs of two with an old store, in one with an empty store, and twice in a random run,
where the job went on within 2 s of the disks' recovery. Nothing was lost. `b61307be` does the same.

The job went on after 31 s if the store was intact, after 13 s with two slow hosts, and after 36 s with syncs of 5 s.

**Cause.** It is not established. The leader needs a listing from one slow host for its majority, and gets none. After 8 s it logs that each of the three is "left out until it lists its files", and never takes them back.

**Fix.** None has been tried yet, since it was found too late for this release. The tester proposed no fix, but gave a lead: the 17 s that N922 allows do not help while a store is being rebuilt, since the listing is what is missing.

**Test.** The case `N1082` in `audit/known_issues/slow_disks.py` has the tester's scene, with an old store, and is expected to fail. It is `racy`, since a busy machine may not set its scene.
