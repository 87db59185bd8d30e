# WD6. A Slurm step of spot hosts keeps a stable host's room (open)

**Found by** an independent tester of the fixes of the pool, a model.

**How it showed.** With `--hosts-per-step 2`, the stable host still waited after 100 s.

**Cause.** The spot host leaves the machine, but its task keeps its cores until the whole step ends.

**Fix.** None yet. Giving the whole step its notice when one host yields is untried.

**Test.** None yet.

**Cost.** None was measured.
