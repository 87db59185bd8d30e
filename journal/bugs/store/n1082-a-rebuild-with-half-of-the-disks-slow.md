# N1082: a store was not rebuilt while half of the hosts had syncs of 10 s

It broke P91 and P102.

**How it showed.** An independent tester made the syncs of three hosts of six take 10 s, and restarted the server with an old or empty store. The job's own two hosts were healthy.
For all of 110 s there was no step and no status, and all six hosts were `unconfirmed`. On `85df4a78` it showed in two runs of two with an old store, in one with an empty store, and twice in a random run,
where the job went on within 2 s of the disks' recovery. Nothing was lost. `b61307be` does the same.

The job went on after 31 s if the store was intact, after 13 s with two slow hosts, and after 36 s with syncs of 5 s.

**Cause.** A leader whose store has gone back needs the listings of more than half of the hosts, and on `85df4a78` no inventory waited more than 8 s for one. That commit does not have the fix of [N922](n922-witnesses-whose-syncs-take-ten-seconds.md),
which ended the endless wait. On `70367e43` the same scene took 35 to 45 s to the third new step, for two reasons:

- The first inventory gave the slow hosts up after 8 s, and the next began their listings afresh.
- Hosts that did not list their files were still chosen as witnesses. Each then failed a commit, which cost a revision, and a revision takes 5 s while half of the disks are slow.

**Fix.** If a listing shows that the store is behind, and no more than half of the hosts have answered after 8 s, the first inventory too waits up to 17 s for those that have named their files. They are then left out as if they had missed it.
A host that is left out until it lists its files is no witness of a job that it does not train, like one that is set aside as slow. What counts as a vote or as a witness's word has not changed.

**Test.** `a_store_is_rebuilt_while_half_of_the_hosts_have_syncs_of_ten_seconds` in `chaos/tests/liveness.rs` waits 52 s without the fix. It replaces a case with real processes, which allowed 110 s. That scene now takes 25 s to the third new step, with an old store or an empty one.
An independent tester measured 31 s with an old store, against 47 s on `70367e43`, and 24 s with an empty one. With four slow disks of six it took 34 to 41 s.

**Cost.** If the store is behind and the syncs of half of the hosts hang for good, the new leader serves its list of hosts up to 9 s later. It can confirm nothing then in any case.
