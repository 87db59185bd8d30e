# E15. Mixing that needs many sequences, or rare data, was not seen (narrowed)

**Found by** the project's own tests.

**How it showed.** A model that mixed batches of eight or more sequences trained otherwise than in plain PyTorch, in silence, if it did so only on ASCII or only in step 5. So did one that mixed on rare data, and one that switched its experts within a compiled graph.

**Cause.** The trial's large batch has random tokens, and the guard's real one had two short sequences of one token chunk.

**Fix.** New jobs have three more checks. A step is *sampled* if it is a power of two or a multiple of 100.

- The guard cuts a step's number of short sequences from real text, and compares one of them with its own pass. It does so in every step. Leaving out models that had not asked for the step missed one that asks only in a large batch.
- In a sampled step, every token chunk of the real batch is run again with other tokens in half of its sequences, and the rest must not change. The shape and the seed stay the same, so dropout makes no difference.
- One compiled pass of a sampled step is run again uncompiled, under the guard. So is one of every step if the model asks for the step.

A difference must show in eight tries, so rounding stops nothing. A whole batch in plain PyTorch was rejected, since no host has all experts. The experts' part is tried by itself.

**What is left.** No check can be complete, since a model is any program. It may differ only on a batch that no host ever holds, such as a step's whole one, or keep state where Python cannot look, as in an iterator or a file. Three parts could be narrowed further, and were not:

- Rare data in the other steps. That would double the dense work of every step.
- Gradients that mix only in large or rare batches. The two checks for those run forward alone, in order to stay within a token chunk's memory.
- Mistakes of the compiler. A compiled pass draws other random values than an uncompiled one, so a difference does not show a mistake.

**Test.** The cases `sequences_mixed_in_large_batches_of_text` and `sequences_mixed_in_a_large_batch_of_one_step`, and the first four tests of `python/tests/test_real_passes.py`. `gradients_mixed_in_large_batches` was an expected failure until [a later fix](cn14-cn15-wrong-steps-in-silence.md).

**Cost.** A sampled step has four more dense forward passes for each token chunk. One host runs about one more in every step, beside that uncompiled pass. Only jobs whose passes run the user's code pay this. These are counts, and nothing was timed.
