# N1234: a job on GLM's conversations stalled when its pool was upgraded

**How it showed.** An independent tester prepared conversations with the fix of N1127, trained on them in a pool of `70367e43`, and upgraded the pool. Every host then refused the unchanged data. No release had this bug.

**Cause.** The digest is the hash of the parsed manifest, and the earlier version drops the key `turn_openers`.

**Fix.** The digest leaves that key out. It follows from the template and the tokenizer, and the mask is in each source's hash. `data prepare` compares it separately before it keeps an existing data set.

**Test.** `a_version_that_ignores_turn_openers_computes_the_same_digest` in `crates/data/tests/prepare.rs`.

**Cost.** A change to that key by hand is not noticed. It affects only where an export stops generating.
Two data sets on S3 that differ only in that key share an entry of the cache, so an export can lack its stop tokens. That is [N1251](../models/n1251-a-cached-manifest-without-stop-tokens.md), which is open.
