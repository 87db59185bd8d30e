# ST2, ST3: second copies drifted onto the stable hosts, and the job stood for good

**How it showed.** An independent tester of spot fleets, a model, gave three stable hosts 1.15 to 1.5 times the room that admission asks for. After all spot hosts had vanished once, each stable disk went from 64 to 120 MiB of 124, and the job never saved again, although 16 empty spot hosts had joined. Replacing spot hosts one by one did the same after 34 replacements.

**Cause.** Admission counts one copy on the stable hosts, and nothing kept to that.

- Repair chose the target of a lost spot copy without regard to its kind. A copy on a spot host is placed again at that host's end, and one on a stable host stays, so every file ends with two stable copies.
- With no spot host left, the second copy must go to a stable host. Only closed history ever moved afterwards.
- A new generation chose the holders of frozen files by their order in its list. The copies that it did not choose stayed for as long as the job ran, since the repairer could not tell which ones a generation counts on. That was what remained of [SV8](sv8-frozen-weights-were-stored-again.md): the files kept their names, but ten replacements took the stable disks from 153 to 281 kB in the simulator.

**Options.** Only the last was built.

- Repair could leave room for the next save. That withholds the only second copy while no spot host exists, and safety comes first.
- Every spare stable copy could move back at once. That costs traffic and safety in pools whose stable disks are nearly empty, and piles everything on one spot host among a hundred stable ones.
- The room to keep could be each job's estimate. That is one more figure to get wrong, and jobs share disks.
- Chosen: the rules of `state/repair/disks.rs`, which repair, the mover and the planner of a generation share. A copy that need not be stable goes to a spot host if there is one for every two stable hosts. It leaves a stable disk that is more than half full, since admission asks for two steps, and so no save takes half a disk.

Such moves are exempt from the 128 MiB that a pass may move, which would take over half an hour for the 260 GB of a large job. The leader remembers the holders that it gave a generation, so other copies can go while that runs. Frozen files may also stay on a host that is left out as full. They would otherwise be copied to the other stable hosts, and fill those in turn.

**Result.** The tester's two cases hold. After three losses of all spot hosts the stable disks have 60, 60 and 72 MiB. The job with 40 replacements finishes with 612 MiB on them, where it took 898 MiB and more room before.

The tester's variant that trains all weights with a gradient log still stood, in 2 of 2 runs. That had [other causes](restarts-outgrew-the-admitted-room.md).

**Tests.** `second_copies_return_to_the_spot_hosts_and_leave_room_for_saves` and `frozen_weights_stay_in_their_files_and_once_on_the_stable_hosts_while_spot_hosts_are_replaced` in `crates/chaos/tests/stable_copies.rs`.

**Cost and limits.**

- A job whose stable disks are full waits until enough has moved.
- The spot hosts that return first get most of the copies: two of sixteen got all in the tester's case.
