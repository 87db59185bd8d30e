# Two versions of one tokenizer library

**Problem.** The first `data prepare` of the reference corpus (298 MB, a BPE of 1,024) took 343
CPU-seconds, against 2.5 for bytes. At that rate 100 GB would take 32 CPU-hours.

| Encoder | One core, 12 MB of four sources | Whole corpus, 12 threads | Digest |
|---|---|---|---|
| tokenizers 0.23 (bf0b3fe) | 1.3 MB/s | 39.7 s, 343 CPU-s | faa7fbe6 |
| tokenizers 1.0 | 54.5 MB/s | 13.2 s, 36 CPU-s | faa7fbe6 |

Version 1 cannot train. Its companion, tk-train 0.1.0-rc.3, did not compile against it, and a BPE
trainer is not ours to write. So 0.23 trains, on a sample of at most 24 MB, and 1.0 encodes. The price
is a longer build, which the `prepare` feature keeps away from every crate but the program. Drop 0.23
when a trainer for version 1 is released.

**Are the tokens the same?** Text is cut into 64 KiB pieces, before a space, so that it can be
encoded in parallel and streamed. On 2 MB of English and Japanese, the tokens equal those of Python's
tokenizers 0.23 on the uncut text for WordPiece, character BPE and SentencePiece BPE; a test holds
byte-level BPE to the same. For Unigram the count was equal (620,923) but some tokens differed. We
did not find out why; equally good splits, chosen differently, would explain it.

**Larger than memory.** One file of 2.1 GB was prepared with the process's data limited to 1 GB, in
44 CPU-seconds.

**What damaged files showed.** Of 200 Parquet files with three bytes changed, two made the Parquet
library panic. That is now caught, and reported with the file's name.
