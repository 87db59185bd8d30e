# RN1, RN2, MD16. A data set forgot the names of tokens that it did not use

**Found by** an independent tester of data, and another of published models, each, a model.

**How it showed.** Conversations that `--from` added had no BOS token, and ended their turns with the separator. An export had no padding token.

**Cause.** The manifest kept only the names that its own template used, and `--from` and exports rebuilt the tokenizer from those.

**Fix.** The manifest records every name, outside the digest. An earlier data set is refused if a template needs a name that it may have lost.

**Test.** `conversations_that_are_added_later_have_the_tokens_of_a_single_command` and the one after it, which failed before the fix. The export's padding token has only the tester's case.

**Cost.** `dataset.json` has an optional field. Some earlier data sets must be prepared again before conversations are added, and their exports still lack the padding token.
