# E11, E12, E13. A faulty processor got a wrong step saved

**Found by** a reader of the project's records, a model.

**How it showed.** Nine of 250 bits that were [flipped in vector registers](../../decisions/arithmetic/checked-products.md) outside the integer kernel saved a wrong step (E11).
Even `checks.one_in = 1` missed errors between the units, such as a bit that flips in a waiting row (E12). A bit that flipped in a packed factor passed the product's checksum if the other factor's sum was zero there (E13).

**Cause.** Only products of integers were checked every time.

**Fix.** No bit of any job changes. Step messages change, which protocol 15 allows.

| What | Its check |
|---|---|
| Packing, products of floats, norms, RoPE, softmax, activations, the sampled head, the loss, and encoding and adding rows | `twice` in `trimtab-numerics` runs the kernel again, and compares checksums of what it wrote. A kernel that works in place gets its input back first. |
| Choosing and rerouting experts, the gradient's norm, its mean and its scales | They are computed twice too. |
| Packed factors | After a product, each panel is added up again and compared with the sums that it was packed with. |
| Activations that wait between calls of the engine | A checksum, in `Waiting` |
| Rows, and gates on their way to the experts | A row's first byte, which named its token, now has the parity of the other bytes too. So rows are no larger. Gates have a CRC. |
| Integer gradient sums | Each unit rounds its values once for a weighted checksum and once for the sums. The checksum is linear, so it travels and adds up with them. |

Both runs of `twice` go through one pointer that the compiler cannot see through. They are thus the same instructions, and agree even on the payload of a NaN.
Damage to what has crossed between two hosts gets the step refused, and neither blamed.

**Tests.** `crates/engine-native/tests/wrong_instruction.rs` has the processor trap at each inexact instruction of a unit, and makes one of them round the wrong way. With the checks off, each of its four models passed over 100 wrong results in about 600 trials.
`errors_that_cancel_in_the_checksum_are_caught` and `checking_every_unit_finds_a_bit_that_flips_in_a_waiting_row` were expected failures, and now pass.
`a_flip_in_a_waiting_row_or_sum_gets_the_step_refused_and_no_host_blamed` damages each kind of message.

**Cost.** A scratch build of the dev profile could turn on each check alone. Short jobs with the models of `bench/step_cost.py` ran on one host, all variants at once on four overloaded cores of an AMD EPYC.
These are the extra user time of a whole job in three rounds, in percent. Two equal runs differed by up to 10%, so the small figures are mostly noise.

| Check | tide's widths | ocean's widths |
|---|---|---|
| Packing twice | 20, 27, 38 | 7, 11, 5 |
| Products of floats twice | 3, 11, 2 | 8, 19, 11 |
| Norms, activations, softmax and the rest of the engine twice | 24, 50, 25 | 5, 18, 10 |
| Adding up factors again | 3, 9, 8 | -1, 8, 10 |
| Waiting activations | 1, 24, 14 | 8, 17, 3 |
| Rows | 6, 12, 3 | 7, 9, -2 |
| Gradient sums | -3, 7, -1 | 1, 8, 1 |
| Routing | 3, 4, 14 | 4, 5, 0 |
| **All** | **62, 65, 74** | **36, 28, 41** |

Jobs with `bf16` or `f32` factors compute every product twice, which was not timed. A thread's working memory grew by a few percent, and is now up to 10% above the planner's figure in `tests/memory.rs`.
The two dearest checks are of arithmetic that rounds, so no exact checksum can replace them.

**Flipped bits.** The method and the job were those of the earlier 250: one bit of one vector register in each run, on three real hosts.

| The thread was in | Flips | Wrong step saved | Step repeated |
|---|---|---|---|
| Vector arithmetic outside the integer kernel | 260 | 0 | Not counted, since the script looked for an outdated line of the log |
| Any other code of a compute thread, such as copies | 164 | 0 | 3 |
| Anywhere in a compute thread | 77 | 0 | 20 |

So the rate of the first kind is below 1.2% with a confidence of 95%, where it was 3.6%. We flipped no general register, and tried no PyTorch model.

**Built later.** [Errors that repeat](e12-errors-that-repeat-outside-the-units.md) and [errors that cancel](e13-errors-that-cancel.md) have entries of their own.

**What failed on the way.**

- The first build hung at start. Choosing the instructions runs a trial product, whose new checksum waited for that choice.
- With the factors' sums checked inside the integer kernel, the crate took four minutes to compile. They are now checked after it.
- The test of messages found that gates had been left out.
- Four more bytes in a message moved the simulator's draws, and so broke a test of lots that had assumed one unsaved step at its loss. It now counts them.
