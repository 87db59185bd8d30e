# N603: The Python package threw away the program's warnings

**How it showed.** An independent tester of the clients and connectors saw `trimtab.prepare` skip nearly all of a source, and `Job.export` leave out the tokenizer, both in silence.

**Cause.** The package read the program's standard error only after a failure.

**Fix.** Each warning of a command or of its log becomes a `TrimtabWarning` at the caller's line. `Job.load` says why it has no tokenizer.

**Test.** `test_the_programs_warnings_are_python_warnings` in `python/tests/test_data.py`.

**Cost.** The lines about skipped files now begin with `warning:`. A `Cluster` without `data_roots` warns of that, as `cluster up` does.
