# IN9. A cached template whose end its user had deleted was overwritten

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** The edit was silently gone after the next command.

**Cause.** Any beginning of the hub's file counted as a download that was cut short.

**Fix.** A file is marked when it is fetched, and a marked text is never judged. An earlier release's text stays if it ends with a whole line, and is otherwise kept aside and fetched again. Both give a warning.

**Test.** `test_a_template_whose_end_was_deleted_is_never_lost`. The two tests of earlier caches now remove the marks.

**Cost.** An earlier download that stopped exactly at a line's end stays, after one warning. Its bytes cannot be told from an edit.
