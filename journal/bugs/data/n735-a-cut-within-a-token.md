# N735: `data prepare` could cut a long document within a token

**How it showed.** An independent tester of the fix of [N732](n727-n732-tokens-unlike-those-of-transformers.md) had a tokenizer that joins a Chinese word with its stop. The new cut before a stop split that token, which the release before had not.

**Cause.** No rule about characters suits every tokenizer. Even the cut before a space is wrong for one whose tokens span words.

**Fix.** A cut is checked by tokenizing the 256 bytes on each side of it, together and apart. If the tokens differ, the next place is tried. This replaces the rule about stops.

**Test.** `test_a_long_document_is_not_cut_within_a_token` in `python/tests/test_tokenizer_folders.py`.

**Cost.** The thread that reads the text also tokenizes about 1 KiB for each 64 KiB, which was not timed. If none of the 96 places that are tried is good, the first is taken.
