# C7: `cluster down` signalled the pids of another namespace

**How it showed.** A pool was started in a pid namespace that shared the machine's name and the folder. `cluster down` outside it killed unrelated processes, and left the pool running.

**The cause.** `Presence::is_here` compared only the machine's name.

**The fix.** A presence file also names the boot and the pid namespace, and no pid of another is signalled. The command says where to run it.

**Test.** `the_pids_of_another_namespace_are_never_signalled`.

**The cost.** None. Processes that an earlier version started name no namespace, and are treated as before until they restart.
