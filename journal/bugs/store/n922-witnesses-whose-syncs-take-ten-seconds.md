# N922: a new leader never heard a witness whose syncs took 10 s

**How it showed.** The author found it by attacking the fix of [N803](../saving/n803-n804-syncs-of-ten-seconds-by-two-more-routes.md) in the simulator. Both hosts of a job had such syncs, and its third witness restarted together with the server.
The job saved nothing for the 120 s that were watched.

**Cause.** That witness could not vouch for its disk, so a second had to answer. A host that only names its files is no witness, and no inventory waited more than 8 s for a listing.

**Fix.** While jobs are unconfirmed, an inventory of all jobs waits 17 s for a host that is in backoff and has named its files. The first one, which N803's fix usually makes enough, still takes 8 s.
A disk that needs 18 s for a sync counts as hung, and a leader that needs its word waits as for an absent host.

**Test.** `a_new_leader_hears_witnesses_whose_syncs_take_ten_seconds_if_it_has_no_others` in `chaos/tests/liveness.rs` fails without the fix.

**Cost.** While a job is unconfirmed and such a host is connected, each pass of the repairer takes up to 15 s longer, and so may the news of a host that has returned.
