# SV8: frozen weights were stored again after changes of hosts

**How it showed.** An independent tester of saving, a model, replaced twelve spot hosts of a job with adapters and kept steps. Two copies of its frozen weights are 25 MiB, and its shards took up to 135 MiB.

**Cause.** An owner wrote a frozen chunk again, under a new name, if a holder lay outside the new copysets or its repair was late. Kept steps held on to every version.

**Fix.** A frozen file may stay on any host that could keep the job's copies. Missing holders are chosen from the file's present ones, so all its chunks get the same. Before a save, the owner has a holder that lacks the file copy it under its old name. The chunk is written again only if that fails.

**Test.** `frozen_weights_keep_their_first_files_through_changes_of_hosts` in `crates/chaos/tests/gradient_log.rs`, which fails at its first change without the fix.

**Cost.** A generation may depend on more hosts, and the loss of each ends it. The owner's copy can travel beside the repairer's.
