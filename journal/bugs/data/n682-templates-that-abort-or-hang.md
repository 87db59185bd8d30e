# N682: some templates aborted `data prepare`, or took very long

**How it showed.** An independent tester of the new interpreter overflowed the stack with a list that a loop had nested 10,000 deep, and with `map` of `map` 3,000 times. Comparing a list that shares its halves did not end, and doubling a text ran out of memory.
`s[i]` in a loop over 100,000 characters, and `unique` of as many items, took over 10 s.

**Cause.** Only statements and expressions had a bound on their depth, and values had none on their depth or size. Each index counted a text's characters from its start, and `unique` compared all pairs.

**Fix.** Each value that a template makes is refused beyond 256 levels or 256 MiB, with shared parts counted each time. That bounds printing, comparing and dropping it. Namespaces, which can change, are emptied together at the end.
`map` takes at most 16 arguments. Indices, slices and `length` remember where the characters of the last eight long texts start, and `unique` hashes.

**Tests.** `test_a_value_that_would_exhaust_the_stack_or_the_memory_is_refused` and `test_long_texts_and_lists_are_rendered_as_in_python` in `python/tests/test_templates.py`.

**Cost.** Each new list or map is walked once, which was not timed. Python renders some of what is now refused. As in Python, a template can still loop for very long, or ask for too much memory in its output or in one `join` or `replace`.
A map is still searched from its start, so one of many thousand keys is slow.
