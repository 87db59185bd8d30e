# CN7. `--from` ignored `--chat-template` when it added text

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** The new data set had the old one's template.

**Cause.** The old special tokens replaced all new ones.

**Fix.** A template that is given stays.

**Test.** `a_template_that_is_given_with_more_text_is_kept`.

**Cost.** None.
