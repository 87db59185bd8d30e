# Sweeps

**The problem.** A sweep of twelve rates took a shell loop. Its diverged job ran to its end, `cancel` took one job, and `queue` showed only training loss.

## Where a sweep lives

| Option | Fault |
|---|---|
| In the client | Nothing is trimmed after Ctrl-C. |
| A record of its own in the store | It would need the register, the archive and a migration, to outlive a lost store. |
| A section of each job's file | A new leader reads the losses again. |

The third is built. The client makes the combinations, since only it can probe a model of the user's own.

## The rule

The guide's sweep has twelve rates and 300 steps.

| Rate | 0.001 | 0.003 | 0.01 | 0.03 | 0.1 |
|---|---|---|---|---|---|
| Above the best at step 25 | over 30% | 20% | 2% | 5% | best |
| At step 75 | 26% | 6% | 3% | best | 8% |
| At the end | stopped | best | 1% | 14% | stopped |

The winner was 20% behind at step 25, and the early leader was stopped later. So no job is behind in its first quarter, and the margin is 15%. A rule that keeps the better half would
stop jobs whose difference is only noise. Nine of the twelve were stopped, and the sweep took 1,595 of its 3,600 steps. One small sweep is all the evidence for these defaults.

## Its cost

Each figure is one run on an overloaded machine, with 213 MB of tokens.

| Jobs | Queueing | With the data read only once | Showing | Cancelling |
|---|---|---|---|---|
| 12 | 5.7 s | 0.9 s | 0.06 s | 0.2 s |
| 256 | over 100 s | 27 s | 0.1 to 0.4 s | 13 s |

Cancelling 16 jobs at once was meant to share revisions of the register. It took 16 s, and was taken out. One order for many jobs is the next thing to try.
