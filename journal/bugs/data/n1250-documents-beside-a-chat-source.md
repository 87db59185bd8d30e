# N1250: the fix of N1230 refused documents beside a source of conversations

**How it showed.** An independent tester prepared documents with `"messages": []` and a source of conversations, with `--chat-template`. The documents were refused, and the advice to use `--field` could not be followed,
since that flag holds for all sources. `70367e43` prepared them, and no release had this bug.

**Cause.** The fix of [N1230](n1230-messages-beside-a-text.md) took the flag to mean that each source with `messages` might be meant as conversations, even if another source used the template.

**Fix.** Such a source is refused only if no source has conversations.

**Test.** `test_documents_with_messages_may_be_prepared_beside_conversations` in `python/tests/test_data.py`.

**Cost.** Beside a source of conversations, records with both a real text and real messages are documents without a warning, as in `70367e43` and as `docs/guide/data.md` says.
