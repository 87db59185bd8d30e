# RS5. A fork could not change the type of RoPE's scaling

**Found by** an independent tester of research use, a model.

**How it showed.** From a parent with YaRN, `--set 'model.rope_scaling={rope_type="linear", factor=4.0}'` was refused for a key that nobody had named. No fork could remove a scaling.

**Cause.** The table was merged with the parent's.

**Fix.** Another type takes over only the keys that all types with them share, and an empty table means no scaling. Replacing the whole table would have changed what a command that names only `factor` means.

**Test.** `a_fork_may_change_the_type_of_ropes_scaling_or_remove_it`.

**Cost.** None.
