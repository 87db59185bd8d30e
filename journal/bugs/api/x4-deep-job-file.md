# X4: a job file of 3 kB aborted the server

**How it showed.** An estimate, or a fork's `set`, with `model.args.x = {a.a.….a = {a.a.….a = …}}` overflowed the stack of the leader.

**Cause.** The TOML parser limits brackets and the parts of a dotted key to 80 each, but not their product. Everything that walks a value recurses.

**Fix.** A job file and each override are first parsed on a thread with a large stack, and refused if they nest more than 32 deep.
Saved jobs are read as before. The fuzzer of job files can now write such nesting in four characters; it was not run again.

**Test.** `a_value_that_nests_deeply_is_refused_before_anything_walks_it`.

**Cost.** A job file is parsed once more. `model.args` may no longer nest more than 30 deep.
