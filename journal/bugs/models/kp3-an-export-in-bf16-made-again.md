# KP3. A job refused the export that it began from, once that was made again

**Found by** an independent tester of upgrades, a model.

**How it showed.** A job had been tuned from an export in bf16 that `1e2aad9c` had made. It refused the folder once that was made again.

**Cause.** [Routers now stay in f32](md8-routers-in-a-bf16-export.md), so the folder had another digest. [Leaving out added biases of zeros](what-an-export-lost-of-its-base.md) would have had the same effect.

**What was tried first.** The changelog told users to keep the earlier folder. Simply accepting the new one is wrong, since the job was trained on the rounded routers.

**Fix.** A digest is the hash of a sum with a term for each value. If it does not match, the sum is corrected for zeros in the missing biases and for rounded routers, which takes reading only the routers.
If the sum with rounded routers matches, the hosts read their weights again and round those. The job so gets exactly the values that it began with, and other weights are refused as before.

Storing that reading with the job was rejected. It would need a new key, and a job that was never submitted again would lack it.

**Test.** `python/tests/test_exports_made_again.py`, for both engines.

**Cost.** Such a job reads its folder twice if it has to begin again. Its adapters belong to the rounded routers, of which `export --adapter` warns.
