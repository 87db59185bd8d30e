# Finding the corpus among a source's files

## The problem

A file's name alone decided how it was read, and every other file without a zero byte was a document. Trying other trainers' inputs showed that this gave wrong data with status 0. JSON lines in
`corpus.json` and CSV files were tokenized with their syntax, despite `--field`. In a datatrove folder the tokens were skipped, and their `.metadata` became the corpus. A Megatron pair lost to the
`.json` that it was made from. Files from `zstd --long=31`, a `NaN` in an unread field, UTF-16 and `TOKENS.NPY` were refused or skipped, and a byte order mark was tokenized.

## The options

| Option | What was wrong with it |
|---|---|
| Read every `.json` and `.csv` as records | A folder of source code has `package.json`, and would be refused. |
| Skip side files by name alone | A corpus of code wants its READMEs and scripts, and no list of names is complete. |
| Refuse a source with any file that is skipped | Most real folders have an image or a `.pyc`. |
| **Let the kind with the most bytes decide** | It was chosen. Names then only say which small files to leave out. |

Six real folders, among them Python's library and `/usr/include`, kept their digests. A source tree with two test archives that are larger than its text is now refused. Nothing
tells it from a packed corpus beside its scripts, and the message says what to move. The first version also refused any text among a hundred times as many binary bytes, which a
tree with a build folder has. That rule now applies only to 64 KiB of text or less.

## Reading

- A JSON record's values stay text until one is wanted, so nothing in an unread field can be at fault. A line that does not parse is tried again with `NaN` and `Infinity` replaced.
- The `csv` crate never refuses a file's quoting. A quote that is not closed would silently make one document of all later rows, so CSV has a strict reader of 60 lines.
- `encoding_rs_io` removes byte order marks and decodes UTF-16, for corpora, job files and `--chat-template`. It replaces malformed UTF-16 with U+FFFD.

About 350 rewritten forms of seven small samples then found five more faults. A header in upper case, Excel's `sep=` line, a zero byte in a cell and an array in a `.jsonl` file were refused, and are now
read. A role in other letter case was rendered as it is, so an answer by `Assistant` would silently get no loss. That is now refused. Title rows above a header, comments and lone carriage returns in JSONL are still refused, with their line.
The text itself is never normalised.

## What it costs

Both versions of the crate were built into one program, in the dev profile, and run alternately three times on two cores. The machine was busy, so these are seconds of processor time. The tokens were equal.

| Input | Before | After |
|---|---|---|
| 200 MB of text, as bytes | 1.00 to 1.45 | 0.95 to 1.15 |
| The same as JSONL, with a BPE | 2.64 to 3.67 | 2.62 to 3.02 |
| 4,000 conversations | 3.02 to 4.89 | 2.80 to 3.25 |

At first bytes took 2.0 to 2.1 s against 1.3 to 1.5, with the difference in the kernel. Storing tokens with one loop for each width made up for that.
