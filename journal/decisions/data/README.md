# Data: decisions

| Entry | Decision |
|---|---|
| [tokenizing](tokenizing.md) | One version of the tokenizer library trains, and a faster one encodes. |
| [special-tokens-and-chat](special-tokens-and-chat.md) | Data has an end-of-text token, and may be conversations or Megatron's token files. **Partly gone:** conversations that are cut anywhere. |
| [checking-token-files](checking-token-files.md) | Each page of tokens is checked when it is read, and nothing when the data is opened. |
| [data-on-s3](data-on-s3.md) | A host fetches the sequences that it lacks, and copies the rest in the background. |
| [packing-conversations](packing-conversations.md) | Whole conversations are packed block by block, padded with text, and masked at their ends. |
| [finding-the-corpus](finding-the-corpus.md) | The kind of file with the most bytes decides what a source is, and side files never take its place. |
| [resuming-uploads](resuming-uploads.md) | A data set waits on disk until it is on S3, and claims its prefix without conditional writes. |
| [changing-a-runs-data](changing-a-runs-data.md) | A fork's job file holds each source's position, and a ramp's steps are cut as jobs of their sizes are. |
| [whole-conversations](whole-conversations.md) | Tracers show that all of a conversation reaches its rendering, and other spellings are tried before it is refused. |
| [other-layouts](other-layouts.md) | Alpaca, ShareGPT, completions and token ids are known by their keys, after `text` and `messages`. |
| [accounting-for-records](accounting-for-records.md) | Values choose a layout, what nothing reads is named or refused, and tracers find an answer's tokens. |
