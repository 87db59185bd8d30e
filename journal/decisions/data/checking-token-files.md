# Checking token files without reading them

**Problem.** A host whose copy of the data differs must be refused, or it would train on other
tokens and break "the same result on any hosts". But opening must be instant: every recovery opens
the data on every host, and a corpus may be larger than memory.

| Option | Cost | What it misses |
|---|---|---|
| Hash everything at open | 2.0 CPU-seconds for 2.6 GB in cache, on each host, at each start | Any change after opening |
| Hash a large chunk on first touch | Not built. A shuffled job would read a whole chunk for each 258-byte sequence | Any change after that touch; a cut file is SIGBUS |
| **Check each 4 KiB page on every read** | 0.7 ms to open 2.6 GB; 7.5 µs a sequence, all told | Nothing that happens by accident |

The figures are CPU time on 1.3 billion tokens. A sequence of the reference job takes milliseconds to
train on, so checking every time costs a fraction of a percent and needs no table of what has been
checked.

A list of page hashes inside the manifest would have made the manifest large, and a Merkle tree was
more than the job needs. Instead each page has an 8-byte checksum in a file beside it (0.2% more
disk), keyed by the hash of the whole file and by the page's number. Checksums from another data set
fail together with their tokens, which a test shows. `data verify` and `run` also check the whole hash.

**A wrong guess.** Pages were first copied out of a memory map. Nothing was allocated, but each fault
mapped up to 2 MiB of page cache, and every host's resident size grew by the whole corpus: 290 MB on
the reference job. Training reads now use `pread` (c8df6fb), which also turns a cut file into an
ordinary error. The map remains for the checksums, and for passes over whole files.

## What a batch is

Any host must find any sequence without a shared cursor, so the step number is the whole data position.

- **Mixtures are quotas.** Drawing each sequence's source at random would leave no way to know how
  far into a source step 100,000 is, short of replaying every draw. Rounding each source's share by
  itself can make a count go down, which repeats a sequence. Splitting the sources in halves, and
  each half again, keeps every count rising and is a closed form.
- **Sources are scattered through the batch.** In the quota's own pattern a 50/50 mixture alternates,
  and since slice = sequence mod slices, each slice would hold one source alone.
- **Shuffling** is a keyed permutation computed one index at a time, so it takes no memory.
- **The held-out twentieth** is stripes through the file, found by arithmetic. The last twentieth
  would have been a single directory of the kernel's source, or the dictionary's last letters.

## What a pool checks at submission

A pool reads a data set whole only up to 2^30 tokens. That is a courtesy, not the guard: a test binds a job, changes its data
unseen, and no step is saved. What a larger set can hide is a forgery, in which somebody who may write the data also recomputes its
page checksums. `trimtab data verify` finds that.
