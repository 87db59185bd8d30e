# N1120: `init.path` took a hand-written model's weights although an argument named another token

**How it showed.** A developer, by reading. The export of a model with `reset_token_id = 10` in `model.args` started a job that gave it 32.

**Cause.** Arguments were compared as the keys of a `config.json` are, where a name with `_token_id` only steers generation, or marks other input than text.

**Fix.** Among a hand-written model's arguments, such a name counts.

**Test.** `test_weights_are_refused_for_a_hand_written_model_with_another_token_id` in `python/tests/test_own_models.py`.

**Cost.** A new job is refused even if its model does not compute with that token, and the message says how to go on. Jobs that were admitted are not judged again.
As with every other argument, it is also refused if only one of the two jobs sets the argument, even to its default. Leave it out of both, or add it to the export's `config.json`.
Exports do not record defaults, and recording them in the probe would change the fingerprints of jobs that are submitted again. To accept such a pair unseen would bring the bug back.

**What is not compared.** The folder's tokenizer must give each token the number that the data's does, but its merges and its rules for splitting are not compared. The weights then still mean the same tokens,
and the export carries the data's tokenizer. Converters write different merges for one published vocabulary, so comparing them would refuse sound folders.
