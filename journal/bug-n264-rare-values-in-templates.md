# N264: a chat template still prints a few values otherwise than Python does

**This is open.** It is what the fix of [N262](bug-n262-text-in-templates.md) left: `range`, an undefined value or a map's method as text, unprintable characters in a list that the template itself has made, and the four digraphs that have a title case.

An attack added two: `is sequence` of a slice, a sum of lists or the result of `map`, and `+` on the result of `safe` after a filter such as `upper`, which forgets the mark.

**Cause.** minijinja follows Rust in these. No published template that we know of prints any of them.

**What is left to try.** Each could get Python's rule, or be refused, in `python_text.rs`. That has not been tried.

**Test.** `test_a_template_prints_a_range_and_a_digraph_as_python_does` is expected to fail.
