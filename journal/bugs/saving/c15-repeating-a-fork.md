# C15: once its parent had trained on, a fork's own command made a second fork

**How it showed.** In the folder of a `run`, repeating an interrupted `fork` paused the real fork, made another from the parent's last step, and reported that one done.

**Cause.** The fork's id is a hash of the request, which held the parent's newest step even if `--step` was not given.

**Fix.** Without `--step`, the command first looks for an unfinished fork whose id is that of the same parent and `--set` arguments at the fork's own step, and resumes it.

**Test.** `a_forks_own_command_finds_it_after_the_parent_has_trained_on`.

**Cost.** To make a second fork with the same keys while the first is unfinished, give `--step` or `--id`.
