# MD14, RN17. A table in `--set` did not mean what its dotted keys mean

**Found by** an independent tester of published models, and another of forks, each, a model.

**How it showed.** `optimizer={weight_decay=0.1}` raised a fork's rate 150 times, and a relative path within a table was not found.

**Cause.** The table replaced its section, and only dotted keys were made absolute.

**Fix.** Tables are merged, for new jobs too, and paths are found at any depth. `model.args`, `eval.sets` and `spikes` are still replaced, since nothing else can empty them.

**Test.** `a_table_in_a_setting_changes_only_the_keys_that_it_names`, which failed before the fix. `a_fork_finds_a_relative_path_within_a_table` was not run without it.

**Cost.** A command that relied on the reset must name those keys.
