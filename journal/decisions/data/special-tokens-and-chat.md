# The end-of-text token, conversations and token files

**Problem.** lm-eval crashed on every export, because the tokenizer named no end-of-text token. `--separator '<|endoftext|>'` became seven ordinary tokens. There was
no way to fine-tune on conversations, or to use tokens that were prepared for Megatron.

## The end-of-text token

A trained BPE now spends one of its `--vocab` tokens on it, so that sizes such as 32,768 stay round. Bytes have no room for one, and data that is already prepared has
none, yet their exports should work in lm-eval too.

| What such an export names | Result |
|---|---|
| Nothing | lm-eval crashes. |
| The newline, which does separate the documents | transformers would treat it as special, and decoding would drop every newline. Not built. |
| A 257th token | The model has no embedding for it. |
| **The zero byte** | It works, at the cost of a context that the model has never seen before a document's first token. |

Byte-level tokenizers spell the zero byte `Ā`, which is also a letter. The export sets `split_special_tokens`, so that the letter is still tokenized as its two bytes.

Text is cut into pieces for tokenizing, at spaces where there are any. In text without spaces a cut could fall inside the separator, so cuts now move in front of it.

## Where the loss mask is stored

| Option | Cost |
|---|---|
| A second file | Its own checksums, and two more requests for each sequence on S3 |
| **`token + vocab` for a token with no loss** | Chat sources take four bytes a token from a vocabulary of 32,769, and not from 65,537 |

Chat data is small beside pretraining data, so the width does not matter. A data set that uses a mask or a special token has format 2, which older programs refuse.
Any other is still written as format 1, with the digest that it had before.

## Which tokens are the assistant's

transformers gives a mask only for templates with `{% generation %}` blocks, and most published ones have none. For those, the conversation is rendered up to each
turn, and the turn is the text that this adds. Qwen3's template breaks that rule, since it gives only the last turn a thinking block, so such a turn is rendered once
more with a user's turn after it.

Templates run in minijinja. The first version passed tests that I had written from memory of common templates. I then compared it with transformers 5.27 on the 220
templates that the `trl` package ships, with one conversation of four turns, and found three mistakes:

- In Python `None` is not iterable, and in minijinja it is. That broke Qwen3-Coder and Nemotron, which ask this of `tools`.
- Some templates print today's date if `strftime_now` exists, and others require it. It now exists and gives a fixed date, because the data must not depend on the day.
- Phi's templates close every conversation with the end-of-text token, so that no rendering was a prefix of the next.

| Of the 220 templates | |
|---|---|
| Same tokens as transformers | 215 |
| Of those, the ones with generation blocks, whose mask is the same too | all 101 that were compared |
| Refused, because the mask is unclear | 3 |
| Refused by transformers itself | 2 |

Masks that were worked out without generation blocks have no reference to compare with, except in the tests, which render one template both ways.

The mask needs each token's byte offsets, which only the [older tokenizer library](tokenizing.md) gives. Conversations are tokenized at 1.2 MB for each second of
processor time (19 MB, a vocabulary of 32,768, the dev profile). Tokenizing each turn apart would be far faster, but can give other tokens at the joins.

Conversations are packed and cut like documents. Starting each sequence at a conversation would need padding, or an index of where they start. That was not built.

## Token files are converted

Reading `.bin` files in place would save a copy, but they have no page checksums, and every promise about changed data rests on those. The conversion is one
sequential pass. Files written by megatron-core's own `IndexedDatasetBuilder`, as uint16 and int32, gave the same tokens.

A folder counts as tokenized only if its arrays outweigh its text. At first any `.npy` file was enough, which would have turned a corpus of code with one test
fixture into a source of a few tokens.
