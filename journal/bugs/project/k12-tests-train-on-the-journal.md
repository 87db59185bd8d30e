# K12: nine Python tests trained on the journal, so each new entry changed their workload

**How it showed.** By reading. Eight files of tests and `same_digests.py` prepared their data from `journal/`, and two also from `README.md` or `CONTRIBUTING.md`.
A commit that changed only a document therefore gave them other tokens, another tokenizer and other routes, and could make one fail.

**Cause.** The documents were the nearest prose at hand.

**Fix.** `python/tests/fixed_text.tar.xz` is a packed copy of those files at `4fcd48e`, and the tests read it through `fixed_text()`. Their workload is what it was at that commit.
The quickstart still trains on the checkout's own text, as it says, and no test depends on its result.

**Test.** `test_the_text_that_tests_train_on_never_changes` in `python/tests/test_fixed_text.py` pins the text's hash, and `test_no_test_trains_on_a_living_document` fails on the nine files as they were.

**Cost.** 150 kB in the repository.
