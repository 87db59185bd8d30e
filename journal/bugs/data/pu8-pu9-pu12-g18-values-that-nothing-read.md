# PU8, PU9, PU12, G18: values that nothing read

**Found by** a model that tested `data prepare` with files in the shapes of other trainers.

**How it showed.** A list under `context` was dropped, and a completion that began with a tool's result lost its prompt (PU8). JSON text under `prompt` and `completion` was trained verbatim (PU9, which an earlier fix had closed but for a tool's result). `False` in a CSV column switched thinking on (PU12). A message's `mask`, a column `split`, a `label` of 0, `reasoning` beside Alpaca's keys, an unknown role and `tools` that no template printed all passed in silence (G18).

**Cause.** Only listed keys reached the dialogue, and each check knew one type of value.

**Fix.** The whole record reaches the dialogue, which takes from it what it uses. `unread.rs` judges the rest, and names in the source's account whatever it does not refuse. See [the decision](../../decisions/data/accounting-for-records.md).

**Cost.** One more rendering for each key of a message that only a template can know. Some harmless flags are refused, such as a `liked` that only one answer has.

**Tests.** `accounts.rs`, from `a_part_of_a_conversation_under_any_type_is_rendered_or_refused` to `a_cell_of_a_table_is_a_flag_or_an_image_as_in_json`, and `test_random_records.py`.
