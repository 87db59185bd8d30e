# Silent data corruption

**The problem.** Every file is hashed, but the hash was taken from whatever was in memory. One bit flipped in a live expert through `/proc/PID/mem` was
saved as the truth: the job ended `done` with another digest. Nothing at all checked a host's arithmetic. A replica mismatch or a panic blamed nobody, and
one NaN failed the job, so one bad host could end every job that it touched. [The manual](../docs/integrity.md) says what is and is not caught now.

## Memory

| Option | Verdict |
|---|---|
| Verify the state before the update, and take new checksums after it | A flip between the two passes gets a valid checksum. |
| **Update through a scratch block, and take both checksums from that block** | The state is never unguarded. |
| Check the state alone | The snapshot that waits for the saver is a second copy, and a flip there got a valid hash. Its hashes are now taken from the state, which is verified afterwards. |

A flipped bit only sets its host aside for a few seconds. It was caught before it did harm, so it casts no doubt on any saved step, and one flip says little about a machine.

## Arithmetic

| Option | Verdict |
|---|---|
| Compute every unit twice | It catches every error in a unit, and halves goodput. It is used for one step at a time, after a divergence or a dispute. |
| Checksum rows in matrix products (ABFT) | Rounding needs a tolerance, and it covers neither activations nor an engine that we did not write. Not built. |
| Self-tests between steps | They test other instructions and data than the job's. Not built. |
| Repeat a sample on the same host | It needs no messages, but misses a fault that repeats exactly. |
| **Repeat a sample on the next rank, and let the one after decide** | Results are the same bits on every host, so the comparison is exact. Samples only ever go to the next rank. |

The sample takes one unit at a random place in each run of 64. A fixed stride could keep missing a periodic fault, and independent draws would make some steps
much longer than others. The second host also computes a disputed unit twice, which lets a job on two hosts convict one that errs at random.

## Confirming a divergence

The first plan was to run the step again without the host where the NaN began. But a NaN reaches every host within one exchange, and with no spare hosts it takes
at least three runs before every host has been left out of one. Instead the step runs again on the same hosts with every unit cross-checked. That needs no spare, and names the
culprit if there is one. Ranks are rotated for that attempt, because optimizer updates are not units.

## Marking jobs

To name the last step before a host joined, the leader could scan a job's records, which takes as long as the job is old, or keep a list in the job's metadata record, which is rewritten
at every step. The manifest already grows with the hosts, so it lists each contributor, with the step after which it joined and how often it had been quarantined by then. A job is marked
if that count has risen since. So nothing has to be written to any job when a host is found out, no clock is involved, and jobs that the host joins after its readmission stay clean.

## A wrong guess

The first test of a single NaN filled a result with `0xff` bytes, and the job ended with a wrong digest and no divergence. Rounding that particular NaN to bf16 carries out of the top bit and gives zero, so the test
had planted one finite error, which a sample usually misses. It now plants the quiet NaN that processors produce.
