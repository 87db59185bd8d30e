# Running users' code without trusting it

Until jobs could bring a PyTorch model, a job file only described a model, and a host could believe whatever its step computed. Now a job is a program.
It runs on a machine that holds the pool's secret and other jobs' checkpoints, and it can make any host look faulty. [Security](../../../docs/operations/security.md#a-jobs-own-code)
describes the result. Figures here are from a 32-core machine that others kept at a load of 50 to 100, so they are upper bounds.

## Isolation

| Option | Verdict |
|---|---|
| Python inside the host | A crash would take the host down, and the code could read the secret from its own memory. |
| A container runtime, gVisor or a virtual machine | The last two are stronger, since they do not expose the kernel. All need a daemon or privileges that Slurm jobs and laptops lack. Not tried. |
| Landlock and seccomp alone | These work inside an unprivileged container, where namespaces do not. But they give no private `/tmp` or process list, and depend on a recent kernel. Not tried. |
| **bubblewrap, with a seccomp filter** | One small package, which needs no privileges. |

**We first meant to use a user namespace everywhere, and that is not enough under root.** Inside `bwrap --unshare-user --uid 65534 --cap-drop ALL`, started by root,
the process owned `/dev/null`, read `/proc/slabinfo`, which only root may, and started six processes under a limit of three. The namespace only renames root. So a host that is root
makes no user namespace, and the job becomes an unused user id. The tests of the sandbox passed both ways, as root and as `nobody`. `./test.sh` runs whichever way its user gives.

Three things that a namespace leaves open decided the filter: the kernel's keyrings are inherited, sockets to a hypervisor ignore network namespaces, and `memfd_create`
holds memory that counts toward no process.

The code never touches the host's disk. Bubblewrap copies each file from a descriptor into the sandbox's root, which it then makes read-only. A killed host therefore leaves no folder
behind, and there is no archive to unpack wrongly. The price is a limit of 256 files. The cache of `torch.compile` is in the sandbox's own `/tmp` for a similar reason: a cache on disk would need
a quota and a key that no job can forge. The price is that a host compiles again after its worker has died.

## Limits

| Option | Verdict |
|---|---|
| A control group | Exact, but an unprivileged host usually cannot make one. |
| `RLIMIT_AS` or `RLIMIT_DATA` | They count one process, and the engine forks. The first also counts the large sparse mapping of the weights. |
| **Reading `/proc` every 0.1 s** | It costs 0.7% of a core for a host of two threads (72 ms in 10 s, from the thread's `schedstat`). A job with a limit of 1.5 GiB that asked for 2 more was killed at 1.6. |

The poll adds up resident memory, and only if that passes the limit does it read the slower proportional figure, which counts once what forked workers share. It is not proof against
code that is written to hide memory, and the security page says so.

## Where the code is kept

The code must survive whatever the job's record survives, including the loss of the metadata store.

| Option | Verdict |
|---|---|
| A new kind of checkpoint file | It needs its own cases in repair, garbage collection, forks, the archive and the rebuilding of the store. It could also be lost while the job's record survives. |
| Inside the job's record | Right by construction, but that record is written for every step, and the code can be 1 MiB. |
| **Inside the submission, with a key of its own in the store** | The disks, the archive, forks and the rebuilding needed no change. Only reading and writing a record did. |

## Blame

The rules for the built-in model assume that the step is right, so a wrong result convicts a host. With them, a job that adds noise could get hosts quarantined, and one with a random optimizer
would look like flipped bits and get hosts set aside for ever longer. For a job with its own code, every such finding now counts against the job, and can at most cost that job a host.
The price is that a faulty host which only such jobs use is not quarantined.

We first meant a saved step to clear the evidence, as it does for other refusals. A model that leaks memory, or raises on its fiftieth call, would then restart for ever. So two failures
within an hour fail the job. That rule is only safe if a worker that was killed from outside never counts as a failure, and we found two ways in which it did:

- The cross-check took an engine's error for a result that differs. A job that was killed for its memory during a cross-check was reported as "not reproducible", and lost a healthy host.
- Each update is made twice. A worker that died between the two looked like damaged memory. We found this one by reading, after the first.

## The same bits on every host

Comparing the hosts of each generation with each other is not enough. A job that is paused, and resumed after all hosts were upgraded, would pass and yet go on with other bits. So the
first generation only runs self-tests, and the most common result is written into the submission, where it is as durable as the job. That extra generation took 35 to 50 ms,
because the workers stay warm.

Versions are compared as well as the self-test, since one pass does not reach every kernel. Only packages that the model imports count, or upgrading anything would strand every job. The first version
counted the installed `trimtab` package, which a worker never loads.

A host is tested when it joins, so an unsuitable one costs a running job two restarts. It is then left out until it restarts. Testing it beforehand would save those, but would need a way for
the scheduler to lend a host to a job that it has not joined.

## What is not tested

The simulator has no Python, so it has not learned these faults. The decisions are pure functions with unit tests, and `python/tests/test_sandbox.py` runs them on real processes.
All hosts there have one kind of processor, so a host of another kind has been imitated only by another version of PyTorch.
