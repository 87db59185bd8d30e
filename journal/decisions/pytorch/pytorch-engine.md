# The PyTorch engine

Researchers change the model, and the native engine has only one. We wanted an unchanged PyTorch model to train under the same step, with
the same commit protocol and the same recovery. The step calls an engine layer by layer, and stops at each MoE layer to route and to exchange
tokens. A PyTorch model wants to be called once. [The architecture](../../../docs/internals/architecture.md#the-pytorch-engine) describes the result.

Figures marked *prototype* come from a Python prototype with a stand-in for the runtime, on one busy Xeon core.

## Suspending a forward pass

| Option | Verdict |
|---|---|
| Cut the graph at the MoE layers | The residual stream bypasses every cut. Not tried. |
| transformers' registry of expert implementations | It is called after the choice, which is too late to steer. |
| Greenlets | They share PyTorch's thread-local state. In the prototype, autocast leaked between them, and suspending one backward pass switched off the next one's gradients. |
| **A thread for each pass, asleep inside a custom operator** | Autograd, autocast, activation checkpointing and `torch.compile` all work unchanged. |

Passes in one process still share the model's objects. Many MoE models keep a router's loss in an attribute, and read it when the pass ends. By then
another pass would have replaced it. A worker therefore saves and restores the modules' attributes around each call, and every pass begins with those
of the model as it was built. It cannot do that for a global variable, or for a list that is appended to. A model that passes values in those ways
gets different results on different hosts, which the cross-check is there to find.

## Using several cores

| Option | Verdict |
|---|---|
| One process with PyTorch's own threads | The bits depend on the number of threads (prototype, even with `MKL_CBWR=AUTO,STRICT`), so all hosts would need the same number. |
| One process that runs several passes at once | They would share the global random generator and the interpreter's lock. |
| One single-threaded worker for each compute thread | A pass can only go on in its own worker, so two threads often want the same one, and one of them idles. |
| **Up to three forked workers for each thread** | A pass usually has a worker to itself, and expert chunks go to any idle one. |

We reasoned our way to the last row, and did not time the one before it. Forking makes it cheap: on reef's shape, a worker that only ran experts had
80 to 150 MB of its own (PSS), and one that held a pass had 430 to 660 MB. A host of one thread has one worker.

We meant to compile once, before the fork. That failed: compiling traces a backward pass, and PyTorch refuses to run autograd in a fork of a process
that has run it. Each worker now compiles for itself, and they share only the cache on disk. A host that restarts compiles again, which takes a
minute or more, so `torch.compile` suits long jobs with few faults.

## Where the state lives

The host holds the weights and the optimizer's state as plain `f32` words, exactly as for the native model. Saving, resizing, forks and the checks for
flipped bits therefore needed no change, and a dead worker loses nothing.

- **The optimizer is built anew for each update.** One trial step finds the layout of its state. The price is copying the state twice, for
  each of the two times that an update is computed. That was 2% of a step of 32,768 tokens on reef's shape.
- **Gradient scales come from the host's own running mean square,** one value for 64 parameters. The native engine reads AdamW's second moment, which a
  user's optimizer may not have.
- **Workers cannot write to the weights,** because the memory is sealed. Otherwise a job could fail a host's checksums, and get the host blamed.
- **All dense parameters are in stage 0.** The step lets a gradient be added only until its stage has been passed, and a compiled graph yields its gradients
  at its end. We give up overlapping the dense weights' traffic with computing. Tracing each parameter's first use would bring that back for eager models.

## Describing a model without running it

The scheduler needs a model's sizes, and servers must not run users' code. Asking a host would have needed a new state for jobs that are
accepted and not yet understood. The client therefore builds the model, and the shapes travel in the job file, where they are checked against limits like any other key.
Each host compares them with what it builds. The user also gets a traceback from `submit` itself. The price is that the client needs PyTorch.

## Same bits

`python/tests/same_digests.py` trains each of the seven families and the hand-written example with dropout and drops. It runs each on 1 host of 4 threads, 3 hosts of 2 and
8 hosts of 1, and kills two hosts and two workers at random moments in each run. In all 24 runs, every saved step had the digest, the loss and the held-out loss of an undisturbed run on one thread
(records (`pytorch-engine-digests.jsonl`)). All runs dropped assignments, and those on 3 hosts also spilled.

## Speed

The first profile of reef's shape as a stock OLMoE had 68% of its samples in matrix products, 9% in the kernel, 5% in the Python interpreter and 2% in the host.
Small chunks are what would make it slow: the prototype reached 0.51 of plain PyTorch with 256 tokens and 64 rows in a call, and 0.84 to 0.89 with 1,024 and 512.
A job of this engine therefore has larger chunks than a small native job.

- An expert's backward pass repeats its forward pass, since any worker of any host may get it. For stock experts we apply the gate before the last
  projection, which saves a third of the repeated products.
- On AMD's processors PyTorch's MKL uses only AVX2. With `torch.kernels = "native"`, workers on those with AVX-512 give `mm` to oneDNN, which is also part of PyTorch. On one core
  of a busy Zen 5, reef's products ran at 104 to 187 GFLOP/s in place of 41 to 71. With oneDNN held to AVX2 it was 58 to 91, against 43 to 79. oneDNN generates code for each
  new shape, which cost about 15 ms for each new number of an expert's rows, so stock experts pad their rows to a multiple of 16.
- A restarted host spent 16 CPU seconds before it could train: 5.5 on imports, 2.7 on building and tracing the model, and 7.6 on two self-tests.
  The trace and the self-tests now use a sequence of 64 tokens, if the probe has found that the model accepts one.

[The results](../step/performance-of-the-streaming-step.md#the-pytorch-engine) are on the page about performance. We expected the compiled, expert-parallel peer to be the fastest plain PyTorch, as it is
among the native engine's peers. The stock model under DDP, which we added only for completeness, was faster. Giving the compiled peer our choice of
oneDNN made no visible difference on Zen 3.

We have no clean timing of `torch.compile` for this model. In one run on a busy machine, the first step was saved after 192 s.

## Against DDP

The aim was 0.9x of the same class under DDP, in the worst of three rounds. We reached 0.84x (`pytorch-engine-against-ddp.jsonl`), from 0.75x. [A later entry](pytorch-engine-speed.md) goes on from there.

| Change | Effect on Zen 3 |
|---|---|
| Compute the head in blocks of the vocabulary, and send only the embedding rows that a chunk used. Tensors of the vocabulary's size had cost fresh pages in every pass. | The dense layers went from 16.1–17.3 s of a step to 13.4–14.7 s, and tokens/s rose by 12%. |
| Leave products to MKL where there is no AVX-512 | 6%, 4% and 2% more tokens/s, side by side. The experts took 8 to 13% less time. |

**oneDNN on Zen 3 was a wrong guess.** We had chosen it from timings of bare products on Zen 5. To be fair to DDP we gave it the same choice, and it became slower: 1,308 to 1,364 tokens/s, against 1,386 to 1,581.
Each product then passes through Python, and oneDNN wants its left factor in rows, so every weight's gradient begins with a transposing copy. In a profile on Zen 5, copies were 13% of the experts' time.

What remains, as shares of a step:

| Part | Share | Why it stays |
|---|---|---|
| Threads wait | 7 to 8% | All dense parameters are in stage 0, so none of their traffic overlaps with computing. We have not measured how much of the wait that is. |
| Experts repeat their first projection in the backward pass | About 6%, from their 2 of 11 products | Any worker of any host may get that pass. Keeping the activations would tie it to one. |
| The optimizer | 3% | Its state is copied to a worker and back. |
| Sampled recomputation | 1 to 3% | It is what finds a faulty processor. |
| The last step's evaluation | 1.5% | It falls within our timed steps. |

We would next let an expert's backward pass prefer the worker that ran its forward pass, and keep the activations there.

`bench/records/pytorch-engine-against-ddp.jsonl` and `bench/records/pytorch-engine-digests.jsonl` have since been deleted. Commit `4a595146` still has them.
