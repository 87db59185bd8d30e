# WD1. A repeated fork undid its owner's settings

**Found by** an independent tester of recent fixes, a model.

**How it showed.** A fork had been given another `data.path` and `parallelism.recompute`. Its command, which names neither, put back the parent's.

**Cause.** Since [KP7 and KP8](kp7-kp8-a-repeated-fork.md), the command derived the fork from its parent again.

**Fix.** The same request starts from the fork itself, and takes the parent's path only if the fork's own no longer has its data.

**Test.** `a_forks_own_command_keeps_the_settings_that_it_does_not_name`.

**Cost.** The data is opened up to twice more. A request with other `--set` is no repetition, and still takes those keys from the parent.
