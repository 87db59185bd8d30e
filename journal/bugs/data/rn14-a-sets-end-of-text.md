# RN14. A set was masked at the job's end-of-text token and not at its own

**Found by** an independent tester of data and forks, a model.

**How it showed.** The same weights scored 2.313 on it as a set, and 1.936 as `data.path`.

**Cause.** The job had one token for all that it read.

**Fix.** Each pass has the token of what it reads, unless the user has named another.

**Test.** `a_set_is_masked_at_its_own_end_of_text` in `crates/job/tests/fork_data.rs`.

**Cost.** Such a set's loss changes in jobs that are under way.

**The case.** The tester's case still finds 1.922 against 1.936, since its fork steers for one step before it is scored. With `balance.controller = "none"` the two are equal, and on `1e2aad9c` they are 2.308 and 1.933.

**The deeper cause.** The set should not have had another token at all. `--tokenizer DATA` read only that folder's `tokenizer.json`, and guessed the end-of-text token that `dataset.json` names. Conversations also lost `bos_token` so.
It now takes them from the manifest. Text takes only the end-of-text token, so a command whose guess was right keeps its digest. The test is `the_tokenizer_of_a_data_set_comes_with_its_special_tokens`.
