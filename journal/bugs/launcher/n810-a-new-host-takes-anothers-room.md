# N810: a new host took the room of a host that is bound to its machine

**How it showed.** It is what the fix of [N702](n702-n703-a-released-host.md) left. The author ran it on Slurm, where it needs no slow backend: a new host waited in the queue of a full partition, and another host was killed.
The new one got that room and was bound to the machine. The other then waited for good, with its copies.

**Cause.** The supervisor only chose when to submit a host. It has no say in the order in which the backend places those that wait.

**Fix.** The host itself decides once it has been placed. If it is bound to no machine, and a host that is bound to this one is not running, it exits before it is bound or has a folder. The backend gives the room to the other,
and the supervisor submits the new host again. The wait of 30 s stays, since it spares most of those attempts.

**Tests.** `a_new_host_that_waits_in_the_queue_does_not_take_the_room_of_one_that_is_restarted`, on Slurm, and `a_released_host_does_not_stay_on_a_machine_whose_own_host_has_yet_to_be_placed`.

**Cost.** No new host starts on a machine whose own host keeps failing, until that one is mended or forgotten. The new host's log says so. Under `--no-restart` it is tried again only by the next `cluster up`.
