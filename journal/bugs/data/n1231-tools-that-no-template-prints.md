# N1231: tools that were text were refused although the template printed none

**How it showed.** A developer, by reading the fix of N1124. Records with `"tools": "[]"` or `"null"` were refused, although `70367e43` prepared them rightly with a template that prints no tools. No release had this bug.

**Cause.** The refusal looked at the type of the tools, and not at their effect.

**Fix.** Such a record is accepted if it renders to the same text as with its tools decoded. If they cannot be decoded, the text must be the same as with no tool and with one.

**Test.** `test_tools_that_are_text_are_refused_only_if_they_change_the_conversation` in `python/tests/test_data.py`.

**Cost.** Such records are rendered two or three times.
