# PR1, PR2. A small side file took the place of the corpus

**Found by** an independent tester of the promises, a model.

**How it showed.** A sample of 3 KB of conversations made 1.2 MB of code a chat source (PR1). An index of lines made 8 KB of labels the tokens, in place of 1.3 MB of records (PR2). Both exited with 0 and a warning.

**Cause.** Two choices passed by the rule that the most bytes decide. A chat source was told by its first record alone, and any `.idx` counted as Megatron's.

**Fix.** Conversations that plain text outweighs are refused unless `--field` asks for them. An index counts only with its `.bin` or Megatron's header.

**Test.** `an_index_of_lines_does_not_make_a_stray_array_the_corpus` and `a_sample_of_conversations_does_not_take_the_place_of_a_corpus_of_text`.

**Cost.** A small chat corpus beside longer notes now needs the flag.

**On the way.** Reading the sample as one more document would have turned such a corpus into plain text in silence.

A lead of the same tester was true too: `a.jsonl-00000-of-00001` was read as plain text. A shard's number is no longer part of the extension.
