# E22. Data that an earlier release prepared wrongly was trained on in silence

**Found by** the project's own notes.

**How it showed.** Only the changelog said which data sets to prepare again.

**Cause.** A data set keeps its tokens, and does not name its inputs.

**Fix.** Binding a new job looks at the start of each source of an earlier data set. It warns of a missing `bos_token`, an answer without a loss, a pointer of Git LFS, a byte order mark and JSON as text. A refusal was rejected, since a user may have meant most of those.

**Test.** `the_traces_of_mistakes_are_found_only_in_what_an_earlier_release_prepared` and `test_a_job_warns_of_records_that_an_earlier_release_took_for_text`.

**Cost.** `data.doubt` is a key of protocol 16, so a job that is submitted during a rolling upgrade goes without the warning. Refusing it would have kept out every job until then. The tokens cannot be repaired without their inputs, and the changelog's other cases leave no trace in them.

**Why the program cannot tell the rest.** Each such data set has the very bytes that a correct preparation of other inputs gives, and nothing in it names its inputs. Rows of `_temporary` or of a Delta table's removed files
are the same as rows in ordinary files. A time from Parquet is the same as that number or text in JSONL. A wrong class of tokenizer is the same as a folder that asks for those rules, and the usual template for tools is the same as a model with no other.
Text after a spelled end-of-text token is the same as a further document. We checked the first and the last: `1e2aad9c` gave the faulty input the digest that this release gives the sound one.
Repeating the command in the same folder does tell, since it is refused if the tokens differ.

**So every earlier source warns.** Each source now records its `preparer`, outside the digest, and `--from` carries it along. A new job names the faults that its kind of source may have, unless a trace says more.
Preparing it again in place records the new preparer if the tokens are the same. A version for the whole data set would have cleared old sources that `--from` took over. A refusal would stop the many sets that are sound.
The tests are `a_job_warns_of_rows_that_an_earlier_release_took_from_a_working_folder` and `a_source_is_in_doubt_until_it_has_been_prepared_again`.

**`eval.sets` gave no warning at first.** `data.doubt` now has a line for each data set, which spares a second key. The test is `a_job_warns_of_an_evaluation_set_that_an_earlier_release_prepared`.

**A false warning.** An independent tester of inputs, a model, saw `|model|` in a prompt taken for a role. Only one character on each side had to match the template's. Now the whole tag must, as
`a_word_is_taken_for_a_role_only_if_it_is_written_as_the_template_writes_roles` shows.
