# Readers that followed each other without a gap held all of a job's garbage

**How it showed.** A tester, a model, suspected from the code that an export which is repeated every two minutes keeps the files of earlier generations for good. A simulated job showed it: its readers overlapped, and no such file ever went.

**Cause.** The repairer removed nothing of a job while any step older than the saved one was pinned. Hosts remove only their own generation's files.

**Options.** The repairer could read the manifest of each pinned step, and those of the steps that it retains. That takes more reads in every pass, and a rule for those that fail. Chosen: it remembers the saved step at which it first found each file to be garbage. Only a reader of a step from the file's own up to that one can need it.

**Test.** `readers_that_follow_each_other_keep_only_what_their_steps_need` in `crates/chaos/tests/stable_copies.rs`.

**Cost.** One entry in memory for each file that a reader holds back.
