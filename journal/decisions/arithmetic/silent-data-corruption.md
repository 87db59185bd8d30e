# Silent data corruption

**The problem.** Every file is hashed, but the hash was taken from whatever was in memory. One bit flipped in a live expert through `/proc/PID/mem` was
saved as the truth: the job ended `done` with another digest. Nothing at all checked a host's arithmetic. A replica mismatch or a panic blamed nobody, and
one NaN failed the job, so one bad host could end every job that it touched. [The manual](../../../docs/operations/integrity.md) says what is and is not caught now.

## Memory

| Option | Verdict |
|---|---|
| Verify the state before the update, and take new checksums after it | A flip between the two passes gets a valid checksum. |
| Update through a scratch block, and take both checksums from that block | It was built first. An engine updates whole chunks, so it did not survive the move to engines. |
| **Update the state and a verified copy, and compare them after the new checksum and hash have been taken** | The state is never unguarded. |

Reading the code for moments when a copy of the weights has no checksum yet found five. The snapshot that waits for the saver, and a chunk between being read and being restored, are now
guarded by their BLAKE3 hashes. Initial weights and working copies are made twice, and the checksum comes from the other copy. The fifth is still open: the engine's own layout of the weights
gets its checksum only once it is complete. Loading weights takes 2.2% of tide-8, so making that layout twice does not fit the budget of 3%.

A flipped bit only sets its host aside for a few seconds. It was caught before it did harm, so it casts no doubt on any saved step, and one flip says little about a machine.

## Arithmetic

| Option | Verdict |
|---|---|
| Compute every unit twice | It catches every error in a unit, and halves goodput. It is used for one step at a time, after a divergence or a dispute. |
| Checksum rows in matrix products (ABFT) | Rounding needs a tolerance, and it covers neither activations nor an engine that we did not write. Not built. |
| Self-tests between steps | They test other instructions and data than the job's. Not built. |
| Repeat a sample on the same host | It needs no messages, but misses a fault that repeats exactly. |
| **Repeat a sample on the next rank, and let the one after decide** | Results are the same bits on every host, so the comparison is exact. Samples only ever go to the next rank. |

The sample is every 64th unit of each kind from a random start, which all hosts share. With independent draws and only a few token chunks on each host, some host would be
computing an extra one in every step, and all would wait for it. A sample's gradient is compared by a checksum of its tiles, so it needs no buffer of its own. The second host
computes a disputed unit twice, which lets a job on two hosts convict one that errs at random.

## Confirming a divergence

The first plan was to run the step again without the host where the NaN began. But a NaN reaches every host within one exchange, and with no spare hosts it takes
at least three runs before every host has been left out of one. Instead the step runs again on the same hosts with every unit cross-checked. That needs no spare, and names the
culprit if there is one. Ranks are rotated for that attempt, because optimizer updates are not units.

## Marking jobs

To name the last step before a host joined, the leader could scan a job's records, which takes as long as the job is old, or keep a list in the job's metadata record, which is rewritten
at every step. The manifest already grows with the hosts, so it lists each contributor, with the step after which it joined and how often it had been quarantined by then. A job is marked
if that count has risen since. So nothing has to be written to any job when a host is found out, no clock is involved, and jobs that the host joins after its readmission stay clean.

## Measurements

All are from the dev profile, on one crowded machine.

**Flips.** This ran tide-8's model on 8 hosts, with an eighth of its batch, once with `--seed 4` and once with `--seed 5`:

```
bench/bit_flips.py bench/tide.toml --flips 50 --set steps=5 --set tokens_per_step=32768 --set eval.tokens=1024
```

Each of 259 runs with one flipped bit ended `done`, with the clean digest at every step. A checksum caught 100 flips: 35 in owned state, 64 in working copies and 1 in the engine's layout, of which the script
can find only the parts that are `f32`. The other 159 changed nothing. Before these checks, the fourth flip changed the digest.
We repeated this at `0697e83`, with the release build and seeds 14 and 15: of 242 flips, 100 were caught and none changed a digest.

**A host that spoils one unit in ten,** on tide-8 (the ignored test in `end_to_end/integrity.rs`). In nine of ten trials it was quarantined before any step was saved, and in the other after one.

**Cost,** as shares of the compute threads' processor time in two traced runs of 30 steps of tide-8.

| Part | Share |
|---|---|
| Computing samples again | 1.5% and 1.7% |
| Verifying the engine's weights after use | 0.3%; their first checksum is the same work again |
| The whole update, of which the second computation is at most half | 1.2% and 1.4% |
| All CRCs of the process, from `perf`; partly counted above | 0.4% |

That adds up to about 3%. The first two rows run only when a host has no other task, so we expected them to use time that it would otherwise spend waiting.

**Goodput** suffers more than that. We compared `dc63de9` with a build that takes no samples, lays out no weights twice, updates once and computes no CRC of
state or working copies. The two ran side by side on a Zen 3, and gave the same digests.

| | Pairs | Goodput lost ± standard error | Range |
|---|---|---|---|
| tide-8 | 9 | 6.0% ± 1.9 | 1.1 to 19.5%, median 4.8% |
| reef on one host of 8 threads | 3 | 3.7% ± 2.2 | −0.5 to 6.5% |

Of tide-8's mean step of 1,505 ms, checking took 22 ms, and the exchange and the optimizer took 10 ms more than without checks. That is 2.1%. Waiting grew by 24 ms,
presumably because the slowest host has no idle time to check in. The dense layers and experts took 35 ms more, which may be the checksums of sampled units, colder caches, or
only slower cores. Sampling one unit in 128 would save about 1%, but a bad host would last twice as long, so we left it.

**A large sample used to stop the pipeline.** reef's recording of a token chunk is 32 MB, and a host began no microbatch while 8 MB of samples were unsettled. A trace showed one
thread checking for 2.2 s of a 21 s step while seven waited. Now one token chunk alone does not reach that limit, a host with several threads checks it at once, and the
samples of expert chunks can pass it. A sample from a step's last microbatches still ends the step with that wait. Removing it took [sending the recording stage by stage](../step/hiding-the-exchange.md#the-cross-check-was-on-the-critical-path), which was built later.

A later build was timed on an idle Zen 3, at `73432c1`. The two builds ran side by side, swapped cores in each round, and had equal digests (records (`checks-zen3-73432c1.jsonl`)).

| Job | Pairs | Goodput lost, with its standard error | Single pairs |
|---|---|---|---|
| tide-8 | 10 | 1.0% ± 1.4 | −5.5 to 7.8% |
| ocean with one layer, on two hosts of 8 threads | 6 | 2.9% ± 1.1 | 1.4 to 8.2%, median 1.9% |

Both means are within the 3%, but ocean's by less than its error. Even an idle VM's speed drifted by half during those ten pairs.

## A flip that changed a saved step

The suite's run of `bench/bit_flips.py` once ended with a wrong digest, after a flip in "weights in use". We knew of one gap that could explain it: a bit that flips while
the engine lays weights out for its kernels, before that layout has a checksum. That was the wrong guess. We made the script flip only this form, and note whether the
saved block's other values lay around the place that it had hit. In 167 flips on a model like the suite's, all 6 wrong digests came from places that held a single row of the
embedding, and none from the 125 places that held a whole block. Such a row is the first layer's input: the script had flipped an activation, which has the same bytes as the weight.
With a vocabulary of 64, each row lies in memory hundreds of times.

| Option | Verdict |
|---|---|
| Check the looked-up rows against the table | It would cover one activation of many. The row is also added to in place, which leaves a moment without a copy to compare. Not built. |
| **Have the script flip the embedding only in its table** | Built. It takes the embedding from an export, and accepts a place only if the table's first rows lie where they should. Of 173 flips of this form, 72 then hit the table, and none changed a digest. |

We closed the real gap as well. The weights in use are now compared with a second layout of the same working copies, which replaces their first checksum.
It is made while a thread is idle, so the start of a step is shorter by one checksum, and the step longer by one layout.
`a_flip_while_any_weights_are_loaded_gets_the_step_refused` covers it.

## Wrong guesses

The first test of a single NaN filled a result with `0xff` bytes, and the job ended with a wrong digest and no divergence. Rounding that particular NaN to bf16 carries out of the top bit and gives zero, so the test
had planted one finite error, which a sample usually misses. It now plants the quiet NaN that processors produce.

We expected that no step of a host would be saved after its quarantine. But the step before the finding could be durable and not yet committed, and the next generation adopted it. A finding now fences that step off.

`bench/records/checks-zen3-73432c1.jsonl` has since been deleted. Commit `4a595146` still has it.
