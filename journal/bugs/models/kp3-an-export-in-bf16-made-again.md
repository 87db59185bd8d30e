# KP3. A step's export in bf16 has other weights than `1e2aad9c` gave it

**Found by** an independent tester of upgrades, a model.

**How it showed.** A job that had been tuned from the earlier export refused the folder once it was made again. The changelog did not say so.

**Cause.** [Routers now stay in f32](md8-routers-in-a-bf16-export.md).

**Fix.** The changelog has the step. The refusal stays, since the job's adapters were trained on the rounded routers and would give another model with the new folder.

**Test.** None, since the program is unchanged.

**Cost.** Whoever has deleted such a folder must round its routers again, or use the merged export.
