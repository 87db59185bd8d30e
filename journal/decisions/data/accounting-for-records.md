# Accounting for every record and value

**Problem.** Three rounds of testers each found a dozen ways in which `data prepare` trained on the wrong text or mask with status 0. Each fix had added a name to a list of keys that were read, and whatever no list had vanished.

## Values that nothing reads

| Option | Verdict |
|---|---|
| Refuse every unknown key | Nearly every published table has an id or a source. |
| Only name them | A mask under a new name would still be trained on. |
| Name all, and refuse those whose values could change the training | Chosen |

The dialogue takes from a record what it uses, so the rest is known without a list. Of that rest, these are refused:

- Beside token ids, a list that differs among the tokens with a loss, or that adds up or counts up to the row's length.
- In a message, a key without which the template gives the same text, if it has prose, a list of objects beside an answer, or a flag that not all answers share. Keys such as `source` are exempt, after [false refusals](../../bugs/data/fl1-fl10-what-the-new-method-got-wrong.md).
- Beside a conversation, a key that changes the text when the template gets it as a variable.
- A passage, or a part of a question, that the messages lack.

Values alone were not enough for a flag beside a whole record, since `verified: false` is ordinary metadata and `do_train: false` is not. There the key's words decide, such as `mask` and `skip`. Lists of names remain for the keys that are heeded, and for those of passages and last answers. A name that they lack is now printed as ignored.

Two things show only in a whole source: a `label` of only 0 and 1, and a column `split` with several. Those are refused after it has been read.

A wrong guess: an unknown mask first passed if it was constant over the tokens with a loss, in place or shifted by one. A test showed that `[0, 0, 1, 0, 0, 1]` passes so by chance, so a shifted one must now be on.

## Which tokens the assistant wrote

| Option | Verdict |
|---|---|
| Compare the whole text with its prefixes, as before | It fails when a template rewrites earlier turns, and matches by chance. |
| Track the origin of every text in the interpreter | Not built. It is exact, but every filter and method would have to carry it. |
| Record which message each pass of a loop prints | Not built. Gemma prints results in the pass of their call, and others print from a macro. |
| Put tracers around each text, such that the rendering without them is the real one | Chosen |

The generation prompt and the end of a turn are still found by rendering a part of the conversation, but only what follows its last tracer is compared. If the prompt is no prefix there, the answer begins where it parts from both the prompt and a plain answer, and never within a tag.

**Against published templates.** We prepared ten conversations under each of the 220 templates that TRL ships, as bytes, before and after. Of 2,200 results, 1,941 were the same, 53 that had been refused passed, and 61 got another mask. We read each distinct change that was not Gemma's own format, and all moved the start of an answer out of a tag or before a thought's opening. 144 were newly refused, nearly all because a template drops `tool_responses`, and the others for a doubled tag. No text of a user or a tool had a loss, and only a template's own `generation` blocks left any of the assistant's without one.

**Cost.** A conversation takes one more rendering, and each answer one fewer. The two sweeps took 22.6 s each, most of it to start the program.
