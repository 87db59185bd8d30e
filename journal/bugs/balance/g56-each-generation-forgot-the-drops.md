# G56. A pipeline that restarted every few steps was uneven

**Found by** the author of [the fix of SP3](sp3-cuts-ignored-drops.md), a model, who listed it.

**How it showed.** With a new generation for every step, the first of four hosts had 1.36 times the mean load over 100 steps.

**Cause.** The cuts follow what each layer keeps, and every generation began by taking nothing to be dropped.

**Fix.** A job's process remembers those shares, and rank 0 gives them to each new generation of a pipeline. The case now gives 1.19. No bit changes.

**Test.** `so_they_do_if_every_step_has_a_generation_of_its_own` in `crates/train/tests/step/level_hosts.rs`.

**Cost.** One small broadcast as such a generation begins. A rank 0 that is new to the job knows nothing, so its first step is as uneven as before.
