# An audit of faults within a step

**Problem.** Adopted generations, hand-overs and lots all carry memory from before a change into a step that is saved after it. The audit's quick jobs take
milliseconds for a step on four hosts, so its faults could seldom meet a lot or a pipeline.

| Option | Verdict |
|---|---|
| More episodes in `spot.py` | Its two jobs are fixed, and longer steps would slow every episode. |
| The simulator alone | It has no real threads, sockets or PyTorch workers. |
| A script that draws the job and the hosts too | **Chosen:** [`midstep.py`](../../../audit/midstep.py). A seed takes one to five minutes, so it is no part of `./test.sh`. |

It compares whole records and both logs of overflows with a clean run, because a lot carries accounts as well as gradients, and a digest covers only the state.
The output (`audit/results/repeated-on-b13b3d2f.txt` at `ab8e1761`) has each run, and [the promises](audits.md#changes-within-a-step) have the verdicts.

## What it found

- **A job hung after a hand-over,** in one of 2,336 fresh seeds (8501031, with `--spot --gradient-log`). The successor's links were reset before the leader had started it, and no host was lost.
  By the code, `report_failure` notes that it has reported, and then waits for the start. The trainer's own error drops that call, and the next call says nothing. The leader then waits for hosts that seem to be loading.
- **Pipelines broke the load promise on unequal hosts,** with 1.37 times the mean over 100 steps and no fault. On equal hosts the same job had at most 1.29 in a step.
  The plan was judged with equal speeds, while the cuts followed the real ones in whole experts. The first seed showed it, only because hosts draw their threads.
- **The simulator's check of load fails in 10 of those seeds,** with up to 2.1, and failed in none of 300 on `f784831b`. The four such runs that were read had wound up lots.
  Most likely the survivors' carried work counts toward their load in that step, and the simulator judges 24 steps, and hosts that took part in few of them.
  On real processes, 45 rounds of losses in 136 steps gave 1.19 in the worst 100.
- **Seed 8407025 took 20.6 s to find a link with a delay of 400 ms,** and so saved fewer than two steps in 30 s. That is of L13's kind.
- **The scenario of a fork's keys lacked six keys,** and so could not have begun. They have been added.

## Wrong guesses

- A job once saved nothing for 28 s. Its time for computing was unchanged, it saved every third step, and another pool was as slow in those minutes. The machine's load was 200.
- One job carried nothing over in 35 recoveries. No group wound up, so the planner had most likely made one group of it, as it does for a job that drops many tokens.
- Most drawn jobs that asked for stages got none. The later runs set their shape, and their records were checked for hosts without a part in the first layer.

## Changed tests

The auditor wrote none of these changes. All were accepted. Those that are not listed only follow a new name or signature, or assert more.

| Test | Why it is accepted |
|---|---|
| `any_one_member_may_freeze_or_die_but_a_minority_answers_nothing` | A member that has not stopped yet still makes a majority. The test now waits for the stop, and asserts the same. |
| `a_commit_without_fencing_is_caught` | A script catches the same plant by the same promise, and passes without it. **Random seeds no longer catch it,** so they say less about fencing than they did. |
| The plants of an old lease and of no fencing | Each now also skips a guard that had hidden it. No seed or assertion changed with them. |
| `a_second_loss_before_the_next_save_is_timed_and_named_by_itself` | Its faults and its 2 s are the same. Its client reads no drop log while it watches the clock. |
| `a_pause_that_is_found_before_its_resume_...` | Steps are slower while its pause is ordered, which only sets its scene. It still asserts that no step was saved. |
| `fewest_racks` in `copies.rs` | It leaves out only files of a generation before that of the step's manifest. |
| The check of load | A job that asks for stages is judged over all layers, as the promise is worded. Any other is still judged in each. |
| `test_notice.py` | It has a second spot host, for a hand-over. Its earlier form passed too on `b13b3d2f`. |
| The case of N1189 | It no longer showed its bug on `b13b3d2f`, and a simulated test replaces it. |
| The cases of L13 and L17 | Both are harsher, and L13's earlier seeds must now pass. |
| `ocean_fits_128_small_machines_...` | **It is looser:** three groups may have two microbatches in flight. That is as many in all as three in two groups. |
| `a_file_that_is_too_long_to_send_...` | It follows the new limit. |
| The tests of exports whose routers absorb the bias | They now demand equal logits of stock transformers. A frozen router and Gemma 4 keep the added tensor under test. |

Two tests of disks that fill up once saw step 87 where they expected 86. That was not reproduced. They expect the newest step that their client has seen, while the next may already be on the disks, so it looks like a race of the tests.
