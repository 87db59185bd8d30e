# N1230: `data prepare` dropped a conversation whose record had a null `text`

**How it showed.** An independent tester prepared 400 conversations, half with `"text": null`, as `datasets` writes mixed sets. The data set held 200. Beside a real text, `messages` were ignored even with `--chat-template`.

**Cause.** The field was chosen by its name alone, and a null was then skipped as empty.

**Fix.** Without `--field`, a list of objects under `messages` takes the place of a null or empty text. A source whose first record has both is refused if `--chat-template` is given, until `--field` chooses. Since [N1250](n1250-documents-beside-a-chat-source.md), that holds only if no source has conversations.
Without that flag it is still text, since such corpora must give the same data sets as before. `docs/guide/data.md` now says so.

**Test.** `test_messages_beside_a_text_are_not_dropped` in `python/tests/test_data.py`.

**Cost.** A source that mixes documents with such conversations is now refused, as other mixed sources are. `--field text` gives its earlier data set. A Parquet corpus's `messages` column is read too.
