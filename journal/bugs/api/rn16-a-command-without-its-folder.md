# RN16. The command that `run` printed after a spike did not work

**Found by** an independent tester of runs, a model.

**How it showed.** `trimtab fork ID --step N` exited with 2, since it looked for `runs/ID`.

**Cause.** The server writes the command, and does not know the client's folder.

**Fix.** The client adds its `--dir` to a command in a warning, for `run`, `submit`, `fork` and `status`. Other suggested commands now quote that folder for the shell.

**Test.** `the_command_that_is_printed_after_a_spike_works`.

**Cost.** None.
