# A fork took the id of a restore that a change of leader had cut short

**Found by** `a_fork_does_not_take_the_id_of_a_restore_that_is_under_way` under pauses of up to 7 s. It showed again in one of two further runs.

**How it showed.** The term ended while a restore of step 12 was running. A fork of step 16 under the same id then got 200, and the restore could not go on. Nothing confirmed was lost, but two jobs' files shared a name.

**Cause.** A reservation lasts one term. After that, the register refused only imports at an earlier step than the restore's, since only then could its files prove a wrong step.

**Options.** Refusing forks while the register lists the restore is not enough, since the new leader's first sweep removes the files and frees the id before the client asks again.
Keeping the id for good would spend it on every restore that fails.

**Fix.** A fork is refused while a restore is listed, as a submission is. A new leader treats listed restores as running for 10 s. They then also keep the files that they had written.

**Test.** `a_fork_leaves_its_id_to_a_restore_that_a_change_of_leader_has_cut_short`.

**Cost.** After a change of leader, an abandoned restore holds its id, and any drain of its hosts, for 10 s more. A client that takes longer to ask again can still lose the id, and is told so.
