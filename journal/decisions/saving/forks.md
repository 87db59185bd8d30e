# Forks

Trying trimtab as a new user would, we could not extend a job or lower its rate after a spike. `run` refused the changed job file, and `init`
keeps only the weights: it resets the moments, warms up again and rereads the data from the start. Any change of arithmetic also stranded every unfinished job.

## A new job, and not an edit

Editing a job in place would break the rule that a job's digests follow from its job file. It could not go back to a step before a spike either, since a
saved step never changes. So a fork is a new job. Its job file names the parent and the step, and both are part of its fingerprint.

## Where the fork's first step comes from

The measurements are of a model with 76 million parameters (0.9 GB of state) on three hosts of one machine. The machine was heavily loaded, so they are rough.

| Option | Time | More disk | Verdict |
|---|---|---|---|
| The fork's manifest names the parent's files | not built | none | Garbage collection, deletion, archiving and rebuilding a lost store all rely on a file belonging to one job. Each would need reference counts. |
| Export and `init`, as before | 2.3 s | the weights | It moves a third of the bytes, since the optimizer's state stays behind, and needs a shared folder. |
| Copy through the server, as `restore` does | 13.3 s | 1,745 MB | It grows with the model. We keep it only for state that must be cut into other chunks. |
| **Each holder makes a hard link** | 0.25, 0.52 and 0.63 s | 1 MB for all three | Chosen. Files are immutable, so a link is as good as a copy. A file system without links gets a local copy. |

The rest is the path that `restore` already had: the files are written first, the record last, and the repairer sweeps away an interrupted attempt.

The fork also gets the parent's history. Without it, every reader of records and drops would need to know that a job may begin at some other step than 1.
A kept step's own history files have long been merged, so we cut the newest ones at that step. The kept manifest's hash chain then checks the cut, in `verify`.

## What the existing recovery would have done

Reading the rules for a lost metadata store showed two problems before any test did.

- A file of step n proves the commit of the step saved before it. Under the parent's names, the fork's shards would prove a step that the fork
  never had, and a rebuilt record would wait for it for ever. Inherited files are therefore named as a first saved step would be.
- A record that is rebuilt from a submission starts at step 0. If the manifest's hosts were away, the fork would have started from random weights.
  The submission now holds the step that the job arrived with. Restored jobs get the same protection.

## A leader that freezes in a fork

A swap that creates a record expects no value, so nothing fenced it. A leader that froze just before that swap could make it after its successor had swept the files away, and the fork
then stalled for good. The simulator's random faults had not met this in 600 seeds, since its client retries before the sweep. It can now hold back one swap and the client's retries.

| Option | Verdict |
|---|---|
| Link the missing files again when the request is repeated | A running parent has dropped that step by then. |
| Make every swap conditional on the lease too | The store's interface would need transactions over two keys, for one caller. |
| **The sweep first writes a marker under the job's key** | Built. The late swap fails. If it came first, the sweep's swap fails, and the next term finds the record with its files. |

The opposite race was worse. A leader that froze in the sweep removed, on waking, the files of a later attempt that had been confirmed, because attempts use the same names. It now
checks its own lease each time that the removal is polled. Giving each attempt its own names would be exact, but the only free part of a name is the generation, and leftovers with a higher
one than the job's would look like a later generation to recovery.

Two narrow cases remain. The marker is lost if the store is lost while the leader is still frozen; that fork stalls, and is never confirmed. And a removal that has passed the check but is held up for a whole change
of leader, in the network or by a freeze at that instruction, still takes effect; the fork then reports what it lost. The parent is unharmed in both.

## The position in the data

The position was "the step number", which is only enough while the batch and the mixture stay as they were.

| Option | Verdict |
|---|---|
| Save each source's count in the checkpoint | A new kind of chunk, which old steps lack. Quotas are rounded from the start of a phase, so starting again from counts would also change the batches of a fork that changed nothing. |
| **Keep the past in the fork's mixture** | The parent's phases stay, each with the batch that it had, and the new ones follow. The counts remain a closed form, and a new mixture gives the batches of a job that had planned it. |

## What we checked

- The simulator strikes each fork while it is made: it kills, freezes or cuts the power of the leader, a host, all hosts or everything, and erases the store one time in three.
  In 600 seeds, 1,477 of 1,800 forks needed more than one attempt, and all reached their parent's digests. With the step taken out of the submission, the
  suite's 24 seeds still passed, so that rule has a unit test of its own.
- Commit ea8e7e9 trained a model for 60 steps, and today's version went on from its step 40. In f32, with no controller and no drops, the two losses agreed within 3e-8
  at each of the six later steps that we compared, up to step 60. So the moments and the data position carry over, and not only the weights. With the default `steer` and that
  commit's rounding they differed by 0.025 at step 41 and 0.001 at step 60. We first suspected the conversion, which is why we made the run without a controller.
- The test that tries every route as a stranger caught the new one answering 400 for a bad body before 403. It now checks the owner first.
