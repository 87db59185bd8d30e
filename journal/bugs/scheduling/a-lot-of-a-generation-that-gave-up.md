# A job stood still for 60 s, waiting for a generation that had given up

**Found by** `audit/overlaps.py --earlier` on `dfe92f69`, in two of the four runs that came to their end. Both jobs had replica groups, steps of 0.2 s, and a host that died at a step's turn.

**How it showed.** The next generation never began a step, until the rule against deadlocks ended it after 60 s. No step was lost, and every digest was right. In both logs one host gave up its generation, and began another step of it within a millisecond.
The status showed that step as being computed throughout.

**Cause,** from those logs and the code. A trainer that is dropped runs until its next await, and so it opened the next step's lot. The leader's interruption came in that moment, and the process kept the generation to wind that lot up.
But its task had given up, and was only waiting to be aborted. The next generation waited for that task to end. The simulator cannot show this, since its trainers have no thread of their own.

**Fix.** A generation says that its trainer has been dropped as soon as that is so. Such a generation is not wound up, and nothing waits for it.

**Test.** None forces the race. The same load then ran six times, twice with the seeds that had stalled, for 165 rounds. Experts always served within 19 s.
