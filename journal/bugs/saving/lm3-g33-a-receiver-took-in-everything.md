# LM3, LM6, G33: a host took in all that it was sent, and one silent connection ended a save

**Seen.** A tester, a model, had 36 spot hosts save to three stable ones. A stable host's own process reached 583 to 743 MiB, which would be 17 GB in the fleet guide.
With 40 hosts on narrow links, one connection of many starved for 6 s, the save was given up, and a sound host was set aside.

**Cause.** The file service read every connection's whole file into memory. Nothing bounded their sum, or the number of transfers that shared its link. The client took one silence for a verdict.

**Fix.** A caller asks for a *turn* before it sends or reads a file of 256 KiB or more, and the service grants turns by bytes (`files/rooms.rs`). Copies and replays wait for theirs in the service.
While a request's connection carries nothing, the client asks the peer for echoes on another. If those come, the request is repeated when it times out, up to eight times. A dead peer is given up as soon as before.
The leader also blames nobody for the first reported link since a saved step if all probes pass. A fault that probes cannot see therefore costs one more restart.

**What was rejected, and what failed.**

- The service could simply not read a payload yet. But the sender then blocks in a write, hears no keepalive, and times out.
- One long wait for a turn, with keepalives. Keepalives to a machine that has vanished succeed, so each of hundreds of dead callers would have held its turn for a timeout. Callers therefore ask again each second.
- One room for everything. A load would wait behind a whole save, and a copy that holds room while it reads from another host could close a cycle.
- The first rooms were one queue for all jobs. A new tester, a model, showed that a job on a narrow link then held every turn, and another job saved or loaded nothing for over a minute (TE4, TE9). Each job now also has a corner of each room, with 16 MiB or one longer file. Within one job, a slow host can still delay the others' files, but not beyond its own, for which the step waits anyway.
- The first echoes had 10 KiB, and began whenever a request had lasted 2 s. They took enough of a narrow link to lose the job in six of the simulator's tests of notices. They now wait for silence, and have one packet.

**Tests.** `crates/checkpoint/tests/congestion.rs`, and `nobody_is_left_out_for_a_link_that_was_silent_for_a_while_and_passes_its_probes`.

**Cost.** One more round trip for each large file, and protocol 17. Callers of an earlier protocol ask for no turn, so their files are not bounded. Very large jobs keep their longer timeout, since 6 s has not been tried again on 128 machines.
