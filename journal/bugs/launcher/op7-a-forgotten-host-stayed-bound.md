# OP7. A host that was forgotten without `--dir` stayed bound to its dead machine

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The fleet guide's `drain HOST --forget` said that the host was forgotten, but Slurm kept waiting for the dead node beside an idle one.

**Cause.** The client cleared the host's presence file, and could do so only if it knew the pool's folder.

**Fix.** The server that forgets a host clears that file before it answers, whichever client has asked. It finds the folder by its `--register`, so it needs no new flag from a supervisor of an earlier release.
A client with `--dir` clears it only if it is still as it was before the order, as for a host that the pool never listed. Otherwise it could meet the host's new binding. The guide now gives `--dir`.

**Not chosen.** The supervisor could ask the pool for forgotten hosts. It holds no connections, and cannot tell such a host from one that has yet to join.

**Test.** `a_host_that_is_forgotten_through_the_api_alone_starts_on_another_machine`.

**Cost.** The order gets a 409 if the presence file is still locked, although the host is forgotten. The message says so.
