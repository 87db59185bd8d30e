# N321: drains came back or were undone after the fixes of N4 and N103

**How it showed.** In three ways, in the simulator. A drain that was ended without a quorum came back while both hosts with that order's file were away, although the store had lost nothing. A host that was drained without a quorum and then
forgotten was drained again when it rejoined, and the file was never removed. And eight leaders in a row, whose revisions only one disk took, outranked a later drain in spite of the strides.

**Cause.** Only the files and the newest revision had an order's time. The store's list of hosts had none, older revisions were not consulted, and forgetting a host forgot its time.

**Fix.** The register keeps each host's latest order, and merges it from the store, the files and every revision, as it does the accounts. Forgetting a draining host counts as a later order that ends the drain.

**Tests.** `a_drain_that_was_ended_without_a_quorum_stays_ended_while_its_hosts_are_away`, `a_host_that_was_drained_without_a_quorum_and_forgotten_can_join_again` and
`revisions_of_many_leaders_that_only_one_disk_took_do_not_undo_a_later_drain`.

**Cost.** The store's list of hosts has a new form of entry, and the old forms are still read. A revision keeps a time for up to 1,024 forgotten hosts.

**Attacked.** Each of its three tests fails with its own part of the fix switched off. Somebody else has read the fix, and has scripted no further history.
