# gpt-oss, Qwen3.5 and Gemma 4 in the built-in engine

## The problem

Three of the most downloaded models with experts ran only in the PyTorch engine. That has no pipeline and no adapters, and every host holds all dense weights: about 85 GiB for gpt-oss-20b, by the planner.
Unlike [the earlier families](families.md), these need new arithmetic, and their layers differ from each other.

## Layers that differ

Attention read its sizes from the one `ModelConfig` in dozens of places. We could have passed a layer's sizes to all of those. Instead `ModelConfig::of_type` gives the model in which every layer has one type,
and the engine keeps a `Model` for each type, to which attention switches at its three entries. The heads' code did not change, and the planner's sums became sums over such configurations.

- **A window** is only another first key for each query, like the document mask's, so masked tiles were skipped already.
- **A sink** only adds to a softmax's total. The other logits' backward pass is then unchanged, and the sink's gradient is its probability times the product of the result with its gradient.
- **Linear attention** poses as heads whose queries are all that is projected for one key head. So it shares the storage, the output projection, recomputing and the checksums.

## gpt-oss's experts

They are published transposed, with gate and up values in turns. Keeping that order would have made import a copy, and needed a second form of the loader, the weights' gradients, adapters and Muon.
We keep the usual order, and permute one expert at a time on the way in and out. The digest is taken in the published order. Only the `B` of an adapter needed the same.
An export reads each expert four times, once for each of its stacked tensors.

## The delta rule

Kernels for GPUs take 64 tokens at a time, to turn the rule into matrix products. Counted for heads of 128 by 128, that is about 300,000 multiply-adds a token forward and backward, in products so small that packing them would dominate.
Token by token it is 330,000 operations with recomputing, all in a strip of 32 KB that stays in the first-level cache. It is also exactly causal, and stops at a document with a decay of zero. We built only that one.

The backward pass stores no state for each token. The gradient of the state goes back by itself, and the sums along its rows take the same kernel on transposes.
The gradient of a decay's logarithm is the product of the state with its gradient, which changes from one token to the next by two dot products. It is taken exactly at each tile, so rounding adds up over 128 tokens at most.

| One head and tile, on Ice Lake | Microseconds | Over the time of its multiply-adds at the peak |
|---|---|---|
| Forward | 149 | 1.58 |
| The state's gradient | 154 | 1.64 |
| The queries' and keys' gradients | 299 | 1.59 |

These are the best of 300 runs of each kernel alone with AVX-512. With AVX2 they took 244, 223 and 381. Like all arithmetic in floats, each runs twice in a job.
Two savings were counted and not built. Keeping the errors and outputs would save a fifth, for 16 KB more a token in Qwen3.6. Folding the decay into a scalar would save a quarter of the operations, but no stores.

## Gemma's layer

The experts' output passes two norms before it is added, so its gradient is not the hidden states'. The step asks for that gradient in a call that has no weights.
We did not change the engine's interface. A pass keeps three small vectors and both outputs, and computes the gradient when it is asked. The backward pass computes it again, which also checks it.

The cap on the logits needed no backward pass. The exponentials that wait for it are multiplied by the cap's slope, and a sample of those stays unbiased.
`layer_scalar` is a buffer in transformers, so the optimizer skips it. From random weights `router.scale` starts at the root of the width, and not at 1, so that the router has the inputs of any other family's.
A published scale may be anything, so a steered job [fits the absorbed bias](../../bugs/pytorch/e16-a-bias-that-transformers-skips.md#how-it-was-built) to the router's inputs, as the PyTorch engine does.

## Checking it

The families joined the tests of the earlier ones: ten steps beside transformers on three hosts, adapters beside PEFT, slopes of the loss, every instruction set, shared loops, causal pieces, and wrong instructions.
No published weights could be downloaded, and the published files' keys were written from memory.

All of gpt-oss agreed at once. The random Qwen models missed the tolerance of 1e-4 from their second to sixth step. We suspected the decay's gradient, which is a running difference. A control in transformers alone showed otherwise.
These are the distances of its logits in float32 from those in float64:

| Model | Step 1 | Step 4 | Step 10 |
|---|---|---|---|
| One Qwen3.5 with `A_log` near 0 | 2.9e-6 | 3.0e-4 | 4.2e-2 |
| The same with `A_log` near -2 and an epsilon of 1e-3 | 6.6e-7 | 1.3e-6 | 9.7e-7 |

A head that forgets at once outputs its own value times one dot product, and the norm of that is nearly a sign. The random models now have the second form, and the tolerances are as they were. We changed both things together.
Seeds 2 and 3, which CI does not take, still stray by 5.5e-5 and 2e-4 from themselves.

**The gap of the first models is rounding.** The gentler ones left no gradient compared under a fast decay, the usual epsilon or Gemma's sharp scores, whose `q_norm` had been made smaller too.
So the first models are back in a test of their own, in which transformers starts each of ten steps from our weights. It computes in float64 throughout, since its own casts to float32 are widened too.
These are the relative errors of every tensor's gradient in every step, on four seeds. They leave out gradients below 1e-7.

| Family | Our median | That of transformers in float32 | Our worst | Its worst |
|---|---|---|---|---|
| Qwen3-Next | 1.6e-6 to 2.5e-6 | 1.5e-6 to 2.7e-6 | 6.5e-5 | 4.5e-5 |
| Qwen3.5 | 1.2e-6 to 6.8e-6 | 1.1e-6 to 6.0e-6 | 6.8e-4 | 3.4e-4 |
| Gemma 4 | 2.4e-6 to 4.5e-6 | 2.3e-6 to 4.3e-6 | 1.2e-1 | 5.1e-2 |

Gemma's worst are gradients of about 1e-7, of a `per_expert_scale`. Of Qwen3.5's 1,770 gradients, 10 of ours and 15 of transformers' are off by over 1e-4.
Our first suspicion was partly right: where `A_log` is our worst tensor, it has 2 to 8 times the error of transformers' in that step. A pass sums it from running differences. That is 4e-7 in absolute terms in the worst case.

The comparisons with transformers use floats. With the default arithmetic, a model 256 wide had these held-out losses after 30 steps from random weights, on one seed. That rules out a gross error, and is no study of loss.

| Family | Default | In f32 |
|---|---|---|
| gpt-oss | 6.4227 | 6.4225 |
| Qwen3.5 | 6.1242 | 6.1260 |
| Gemma 4 | 6.6829 | 6.7201 |

Three things in transformers are easy to miss. Gemma's whole class cannot run without a `pad_token_id`. Qwen's cache cannot if no layer has keys, so a new model's last layer has full attention.
And PEFT does not translate names between a whole class and its language model: it warns, and leaves the adapters at zero. We read either form, and export full paths, on which PEFT fails for the wrong class.

## At their real sizes

`--dry-run` for 128 hosts of 8 threads and 25 GiB, with 4,194,304 tokens a step in sequences of 4,096, took under half a second each. All three get whole layers. The figures are the planner's, and no such job was run.

| Model | Parameters | Memory of a host |
|---|---|---|
| gpt-oss-20b | 20,914,757,184 | 24.4 GiB |
| Qwen3.6-35B-A3B | 34,660,610,688 | 23.9 GiB |
| Gemma 4 26B-A4B | 25,233,141,790 | 23.9 GiB |

**With a folder as `init.path`, none of the three had ended after 40 s on three crowded cores.** A dry run bound the job as `run` does, and so read every weight for the digest. It now reads one value of each tensor, which checks names, shapes and types, and took 0.7 to 1.3 s.
It no longer finds a value that is not finite, or a tied head that differs from its embedding. A pool's estimate still reads everything, since it promises a submission's checks. `test_real_sizes.py` has the three folders as sparse files.

## Against transformers

`bench/against_transformers.py --f32 --tokens 4096 --rounds 2`, on one core of a crowded Ice Lake for each family, with the dev profile. The models are 768 wide, with two or four layers. These are seconds a step by the wall clock, and both sides took turns.

| Family | Ours | transformers | Ratio |
|---|---|---|---|
| gpt-oss | 10.0 and 8.7 | 34.8 and 26.7 | 3.5 and 3.1 |
| Qwen3.5 | 18.6 and 18.4 | 43.0 and 38.0 | 2.3 and 2.1 |
| Gemma 4 | 12.2 and 11.3 | 45.5 and 36.1 | 3.7 and 3.2 |

That processor has no instructions for bfloat16, so transformers ran in float32. Where it has them the ratios will be lower, as the next table shows. Ours has its default arithmetic of integers and a sampled head.

These are on one core of a Zen 5, where transformers has bfloat16, with `--cpu-time` in place of `--f32`. About ten other processes shared each core, so the figures are processor seconds and vary widely. They leave out any wait for the disk.

| Family | Ours | transformers | Ratio |
|---|---|---|---|
| gpt-oss | 4.5 and 7.1 | 13.3 and 14.7 | 3.0 and 2.1 |
| Qwen3.5 | 9.5 and 9.3 | 19.1 and 18.9 | 2.0 and 2.0 |
| Qwen3-Next, in one round | 10.5 | 18.2 | 1.7 |
| Gemma 4 | 4.5 and 6.9 | 13.3 and 14.9 | 3.0 and 2.2 |
