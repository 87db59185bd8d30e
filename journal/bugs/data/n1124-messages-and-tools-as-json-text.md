# N1124: `data prepare` took tools and messages that were JSON text for other things

**How it showed.** An independent tester prepared conversations whose `tools` were JSON text, as those in Parquet often are. The template printed one tool for each character. `messages` that were JSON text became a document, with a loss on every token.

**Cause.** The template got `tools` of any type, and any text was a document.

**Fix.** As in transformers, tools that are not a list of objects are refused. So is a list of objects in JSON text, under a field whose name has `messages` or `conversation`.

**Test.** `test_messages_and_tools_that_are_json_text_are_refused` in `python/tests/test_data.py`.

**Cost.** Such records must be decoded first, unless [that makes no difference](n1231-tools-that-no-template-prints.md). Under any other name such text is still a document, since a corpus of code may have it.
