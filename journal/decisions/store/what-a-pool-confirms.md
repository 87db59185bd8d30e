# What a pool confirms

A review of `e16754d` found five ways to a lost job or a wrong answer. Each now has a test that fails on that commit.

## A job that could not be read back

The limit of 256 KiB applied to the text that was *read*. A submitted text grows when it is stored, since lists gain spaces and every default is written out, and `fork --set` adds to it.
Such a job was confirmed, made its hosts disconnect, and was set aside at the next restart.

Raising the limit for stored text alone would have cured that instance. But any other difference between writing and reading, such as TOML's limit on nesting, would have had the same effect.
So `Job::bind`, which makes every job that a pool confirms, now writes the stored text, reads it back and compares. Stored text has no limit on reading, so jobs that the old version confirmed can be read too.
`confirmed_jobs.rs` offers generated jobs through `submit`, `fork` and the API, trains those that are confirmed, and restarts the pool.

## A job that went back in silence

`a_job_that_must_start_again_says_which_step_it_lost` failed once on a busy machine. We guessed at a race between answering and reading the register, and found none: a leader answers nothing until it has read the newest revision.
The gap was at the other end. A client was told that a job was done about 0.7 s before the repairer listed its last step in the register, and the test's wait is also satisfied by a file that is still being written.
We did not catch that very failure again, but stopping the pool right after the client's answer gave a status without the loss.

| Option | Why not, or why |
|---|---|
| List the step before its commit | If the commit then fails, the pool reports a loss that never happened. |
| Show the job as running until it is listed | Clients would see a running job with all of its steps saved. |
| List every step | That is a write to every host of the pool for every step of every job. |
| **Hold the answer until it is listed** | `Leader::confirm` already stands between every view and its client. It now publishes a revision if a job has saved its first step or has stopped. |

Looking for that gap showed a second one. A leader with an empty store and no hosts numbers its revisions from 1, and then ignored the job list of a returning disk whose revision had a lower number. Lists are now merged, as accounts are.

## The rest

- **Names.** The caller's own jobs come first, by id and then by name. Refusing an id that is another's name would not help when the id comes first.
- **`init.job`.** Checking the folder's owner leaves a race, because whoever can write to the data can swap the folder after the check. So the files are also created with mode 0600. The key was removed later, and the server now writes into no data folder.
- **The capacity** is computed in integers from the shortest decimal of the factor. It changes the bits of a few jobs, so `NUMERICS_VERSION` rose.
- **Control characters** are escaped where the server makes a status, and again in all that the program prints.
