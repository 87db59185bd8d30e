# The audits, and each promise's verdict

This was the page on promises up to `ab8e1761`, and is kept whole. The logs that it cites were in `audit/results/`, and
`git show ab8e1761:audit/results/repeated-on-COMMIT.txt` gives one. [Today's page](../../../docs/reference/promises.md) has no history.

An auditor who wrote none of the runtime listed 145 promises (`git show 4a595146:audit/promises-at-4fcd48e.md`) from the requirements, the README and `docs/` at `4fcd48e`. That list is frozen, and has each promise in full.
**A review of that commit found over a hundred bugs, many of them in promises that this page had called held.** Most have been fixed, and the rest are the README's [known issues](../../../docs/known-issues.md).
Other auditors, who wrote none of the fixes, then repeated [the audit](../../../audit/README.md). What the project's own tests show is in [testing.md](../../../docs/internals/testing.md), and is not counted here.

**The newest audit is of [large states and a real upgrade](#large-states-and-a-real-upgrade). It found no wrong answer or lost data, but several missed limits of time.** That of [tuning, steering and upgrades](#tuning-steering-and-upgrades) found three wrong answers, which are fixed. That of [changes within a step](#changes-within-a-step) found a hang and uneven loads, but no wrong step. An earlier one, of [the promises that are newer than that list](#newer-promises), found two wrong answers. The audit before it, of `f95ed55`, was cut short, and found that [no job with its own PyTorch model could start](#misses). That was [fixed](../../bugs/api/n1262-n1263-two-slips-in-the-last-fixes.md) before its release. The last whole audit is of `70367e4`.
Each verdict below names the commit on which its checks last held, and only 19 name `f95ed55`. **The verdicts from `70367e4` and earlier commits predate the newest fixes,** among them those of all bugs from N1100 on, and the change from protocol 12 to 13.
Of the 145 promises, 89 held, 27 held in the part that was checked, 22 have a known issue, and seven were [missed](#misses). Four of those that were missed also have a known issue.
Independent testers have also found dozens of bugs since `27ee6b4`, many in promises that had held here. Over a dozen of those were in `442b458`, among them lost kept steps after several faults, and [revoked tokens that came back](../../bugs/api/n546-room-that-is-never-freed.md).
Dozens more were in `70367e4`, among them [wrong steps under `torch.compile`](../../bugs/pytorch/n1102-the-compiled-step-changed-in-place.md) and [a `delete` that freed the last good copies](../../bugs/archive/n1148-the-archive-is-checked-in-the-page-cache.md).
The seeds, workloads and scenarios did not meet them. After the fixes of the audit of the newer promises, `quick.sh` ran again on `dd746dd`, and all of it held but P156.
"Held" means only that the named checks found nothing.

## Large states and a real upgrade

An auditor who wrote none of the runtime checked `1e2aad9c`, four builds after it, and then the release build of `84704597`. Two later changes to the judging of slow hosts have had no audit.
The machine had 32 cores and a load of 50 to 280. The last runs were ended early to free it, so **the audit fell short of 30 seeds of the orders and 30,000 of the simulator.**

| # | Promise | Verdict | Checks |
|---|---|---|---|
| P183 | A job with gigabytes of state on each host keeps its bits through faults | Held with 1.4 and 2.1 GB a host. Five runs had a clean run's 142 records and its export, which was taken with no spot disk. Only nine of those steps were on `84704597`. A sixth run, on that build, had 26 right records. | `large_states.py` |
| P184 | Its experts serve again within 30 s | **Missed** in 8 episodes, with 31.5 to 88.6 s, and now a known issue. Seven of them had two faults or a crash of every host. A single dead trainer took 8.0 to 26.5 s. Two runs saved nothing for 100 s, one because a newcomer was set aside for its busy disk, which now gets longer. None was timed on an idle machine. | `large_states.py` |
| P185 | A pool goes from protocol 14 to 15 under a running job | Held three times from `1e2aad9c`: twice with faults after every restart, once of those to `84704597`, and once with PyTorch | `rolling_upgrade.py` |
| P186 | Lent experts, relays and kept partners change no result | Held, also in a pipeline and with adapters | `midstep.py` with `balance.controller = "none"`, `spot.py`, `shared_files.py` |
| P187 | A restart on the survivors changes no result | Held in part. That path needs about 9 GB of state, so it ran in copies of two earlier builds whose `STATE_BYTES_PER_S` was 5,000. | `midstep.py` |

| Check on `84704597` | Result |
|---|---|
| `orders.py`, on fresh seeds from 88100 on | Of 29 that finished, 28 held. In 88116 no server led again, after a plain etcd had been killed 0.5 s into its first start. etcd alone then takes no write, which is N1301. |
| `repeat_audit.sh` | Its 49 scenarios, the power cuts and the idle host held. `sixth` and `seventh` held all but `recovers`: their PyTorch jobs saved nothing for 31.8 and 43.8 s, while faults and pauses interrupted their starts. The hostile user gave no verdict. |
| `midstep.py`, `spot.py` | All 29 rounds held, and so did 21 of the 22 episodes that finished. After the last, the jobs needed 100 s to go on, at a load of over 200. |
| `large_states.py` | One run held. In another, the audit's own simulators left each host a tenth of a core: it saved nothing for 100 s, and `verify` and `export` ran out of time. The server then said that no present host had a good copy, although repair went on to make all copies from those hosts. |
| The cases of the review of `4fcd48e` | See below. |
| The 26 planted bugs | Each is caught. The test of a hand-over before the commit first failed, since its client had not yet read the last step, and passes now that it waits. |
| The simulator | `fresh_seeds.py` ran 5,350 seeds, 1,450 of them harsh. These 14 failed, all as in L13: 600318, 600756, 601412, 602482, 5600263, 5600587, 5601002, 5601018, 5601025, 5601029, 5601031, 5601040, 5601043, 5601045. |

The simulator also ran 3,700 seeds on `0e349ca7` and 1,550 on `1e2aad9c`, of which 46 and two failed. A seed costs about 0.9 s of a busy core. **No seed on any build broke a promise other than `Recovers` or `Finishes`.** Each failure was replayed:

- All but two had saves at least 5 s apart. Those of the two later builds were traced, and were still computing when their time ran out. That is L13. Most come from `--deliveries`, whose saves can be 70 s apart without any fault.
- 500948, with `--rerouting --slow-parts --spot`, destroys two of four voters, the first by name among them. The pool then rightly answers 503, which the nemesis does not expect.
- In 5410703, with `--dead-links --equal-contents --slow-parts`, the job kept saving. Its one client gave no sign for 28 s, while a disk's reads hung.

**The review's scripts had aged.** Over 30 cases could not start, since they sent no sequencer or made no archive. They ran from a copy with those two changes, the indices' new names, and `data.packing = "wrapped"` for T1.
Then 137 held, and so did L1, X3, X12 and Y19 in the forms of `corrected_cases.py`. W1 expects an answer without one of two racks, which the majority rule refuses.
C2b, X1_code and X2 could not set their scenes, and G5 needs a build of `4fcd48e`.

Two of the audit's own checks were wrong, and were changed:

- The episode of a pause assumed that 6 s leave unsaved steps, but a late hand-over had just saved them all. It now also waits until the status shows such steps.
- `every_copy_of_a_log_entry_is_damaged` asked for the status with every host dead. Its hosts now vote without training for that question, and the job may stall at a later step that was already on the disks.

No fault test of `1e2aad9c` became weaker. One test of a stopped prune gave way to a stricter one, two tests gained a job, and five scenes now secure a state that they had assumed.
The new `a_change_of_hosts_costs_about_what_the_host_held` allows twice a host's share to move, where its first form allowed 1.5 times. The new test of a spot host's notice uses 15 s, and so does not cover a longer notice while every host looks stuck.

We lost much time by running everything at once. The simulator got almost nothing at idle priority, and starved the real pools at normal priority. Give the two separate cores.

## Tuning, steering and upgrades

An auditor who wrote none of these features checked four development builds up to `8f603ea7`, on a machine with two to six times as much work as cores.
No fault was put into a later build, so the default arithmetic of large jobs, the window in token chunks and the later probing of overdue steps are not covered.
In nine runs of `midstep.py`, with 61 rounds of faults, all 406 saved steps had a clean run's records and drop logs. Lost experts served within 18.0 s by the pool's own account.

| # | Promise | Verdict | Checks |
|---|---|---|---|
| P172 | Frozen weights outlive repair, forks, pruning, restores, a deleted parent and the loss of all spot hosts | Held. Their author found a fault in pruning a damaged job, which these checks do not reach. | `shared_files.py`, `spot.py --set lora.rank=2` |
| P173 | An adapter with its base is the merged model, and frozen tensors do not move | Broken on `f97fbcdd`: a fork with another `rope_theta` exported an adapter whose logits were off by 2.5. Held on `8f603ea7`. | By hand, with PEFT |
| P174 | A fork reads its parent's batches, less those that it skips | Broken on `f7a5d82d`: new skips replaced the parent's later ones. Held in 21 forks on `f97fbcdd`. | `fork_chains.py` |
| P175 | The step that a spike names can be exported and forked | Broken on `f7a5d82d` for a restored job. Held on `8f603ea7`. | `shared_files.py` |
| P176 | Ramps, `spikes.skip_above` and `eval.sets` give one result through faults | Held | `midstep.py` |
| P177 | The pool trims a sweep, also after kills of its server and hosts | Held in one sweep of six | By hand |
| P178 | Deliveries and short notices change no result | Held. One group recomputed 67 to 74 microbatches after each of three losses. With steps of 8 s and late counts it recomputed all. | `midstep.py` |
| P179 | A job keeps its bits while processes are upgraded in turn | Held, with the rehearsed protocol | `midstep.py --upgrade` |
| P180 | A pool of `14289529` opens whole, also after starts that were killed | Held in 179 checks. Three unfinished jobs went on with their digests. So did one on `c66f2bce` whose shape gives a new job other arithmetic: resumed, without its store, and forked. | `upgrade.py`, and by hand |
| P181 | A host that always computes wrongly is quarantined | Held with adapters, frozen layers and a pipeline. One that errs in a single expert was not tried. | By hand |
| P182 | `status` and `verify` work with 1 GB of state a host | Held through a wiped disk. They took about 1 s and 41 to 46 s. | By hand |

Two checks failed on time:

- In `spot.py` with seed 802, `verify` twice gave no answer in 150 s, while all jobs on the machine were several times slower than before. The cause was not traced.
  The same episodes held on `8f603ea7`, which does not show that anything was fixed.
  A third of that seed's episodes later ran with five times as much work as cores, and their 29 calls took 1 to 14 s. On one core beside up to six busy loops, `verify` took as long as five to nine of the job's steps. Neither showed a hang.
- In `midstep.py` with seed 821, 36 s passed without a save. Two starved hosts were set aside, and the next save needed two steps of 13 s. Experts had served after 2.9 s.

## Changes within a step

An auditor who wrote none of these features ran [`midstep.py`](../../../audit/midstep.py) 30 times, with 333 rounds of faults, on five development builds up to `6d4313a2`. Only three runs were on that last one.
All 1,739 saved steps had the records and drop logs of a clean run, and lost experts served within 12.1 s by the pool's own account. `quick.sh` held on `b13b3d2f` and `5629ca05`.
Of 2,336 fresh seeds of the simulator, 11 failed. [The journal](audit-of-faults-within-a-step.md) explains them, and the output (`audit/results/repeated-on-b13b3d2f.txt` at `ab8e1761`) has each run.

| # | Promise | Verdict | Checks |
|---|---|---|---|
| P164 | A new leader adopts a running generation | Held in 31 adoptions | `midstep.py` |
| P165 | A planned change is a hand-over, and the job restarts if that fails | Held, but for one simulated run, in which a successor's report of a fault was lost and the job hung. That is fixed, and the fix has not been audited. All 198 hand-overs on real processes held. | `midstep.py`, the simulator |
| P166 | Other groups' finished work outlives a loss, and changes no result | Held. Such a step can break P8, which is K15. | `midstep.py` |
| P167 | Pipelines keep the bits and the load promise | Held on `5629ca05`. Before its fix, one of several unequal hosts had 1.37x the mean over 100 steps. | `midstep.py` |
| P168 | Shared token chunks, the sampled head and products of bytes give the same bits on any hosts | Held in part: four instruction sets of one processor, and up to 12 threads | `midstep.py`, and runs by hand |
| P169 | A job that `1428952` began keeps its digests | Held for three built-in and two PyTorch jobs | Runs by hand, `upgrade.py` |
| P170 | `upcycle` does not change what a model computes | Held in part: four small random models, in transformers | Runs by hand |
| P171 | Messages leave by priority | Not checked. A job on links of 50 Mbit/s kept its results under faults. | `midstep.py` |

## Newer promises

An auditor who wrote none of these features checked them on `47c13f6`, and ran `quick.sh`, `keeping.py` and `tuning.py` again on `db5631f`. Both were optimised development builds, and the load was 80 to 200 on 32 cores.
The output (`audit/results/repeated-on-db5631f.txt` at `ab8e1761`) has each run. A name in `code` is an episode of [`spot.py`](../../../audit/spot.py), a scenario or a script. Every digest that `spot.py` saw was that of a clean run.
On `47c13f6`, 35 older scenarios of the store, forks and full disks held too.

| # | Promise | Verdict | Checks |
|---|---|---|---|
| P146 | Missing copies are replaced at once | Held in part: up to 75 MB of state, on links of 200 Mbit/s. There the newest step took up to 20.8 s, and experts served after up to 26.7 s. | `stable_disk_and_then_spot_hosts_vanish` |
| P147 | No saved step is lost when all spot hosts vanish | Held with two and three stable hosts, and with PyTorch, forks, kept steps, restores, a new leader and a lost store | `spot.py` |
| P148 | `status` says when copies are missing | Held on `dd746dd`. Before its fix it counted two spot hosts as two copies, and removing them then lost a job. | `status_counts_no_copy_that_is_missing` |
| P149 | SIGTERM is a notice | Held in part: not under Slurm, Ray, Kubernetes or systemd | `notices_come_during_repair`, `every_host_gets_a_notice` |
| P150 | A notice, drain, pause or preemption saves finished work | Held in part: not a preemption | `notice_drain_and_pause_save_finished_work` |
| P151 | Departed spot hosts are forgotten | Held | `spot.py` |
| P152 | Only a majority of the stable hosts confirms and answers | Held | `minority_of_stable_hosts_confirms_nothing`, `stable_hosts_are_replaced_in_turn`, orders |
| P153 | One host, or one rack of three, costs under 30 s | Held | `one_rack_stays_silent` |
| P154 | An order needs a sequencer | Held | `minority_of_stable_hosts_confirms_nothing`, orders |
| P155 | Servers only add to an archive, and only to one with a marker | Held in part: one pool, and not S3 | `archive_only_grows_until_it_is_pruned` |
| P156 | A pool may archive and restore during a prune | **Missed.** On `dd746dd` a restore did not finish in 150 s, while its job was archived without pause and pruned twenty times a second. It finished when that stopped. Nothing was lost. | `archive_is_pruned_beside_restores` |
| P157 | A job needs no new submission, and its uid is never used again | Held | `submissions_and_store_are_lost`, `lost_job_and_its_namesake_stay_apart` |
| P158 | Each job that a faulty host has touched is marked, as are its forks and restored copies | Held in part: a host that is always wrong | `marks_outlive_a_faulty_spot_host` |
| P159 | A cluster remembers its flags | Held in part: its archive and data roots | `flags_are_remembered` |
| P160 | Traffic is encrypted by default, and tokens go only over TLS | Held in part: not the move from an `http://` URL to TLS | `traffic_is_encrypted_without_a_flag` |
| P161 | An earlier release's pool and archive open whole | Held in part: those of `1428952` | `upgrade.py` |
| P162 | No answer is cut from its prompt | Held in part: the batches, and not the attention mask | `no_answer_is_cut_from_its_question` |
| P163 | An export of each new family has its job's loss, and its base's settings | Held in part: small random models in the built-in engine | `tuned_families_export_their_loss` |

## What ran

Every node was its own process, on a busy machine.

The audit of `f95ed55` ran for 12 minutes beside the project's own tests, on 32 cores with a load of 19 to 245, and 130 at the median.

| Check on `f95ed55` | Result |
|---|---|
| `orders.py` ("orders" below), on 17 fresh seeds of its six kinds of fault | All held. They had 52,672 requests and 4,681 confirmed orders, and lost or put back the store 59 times and a host's disk 39 times. |
| `upgrade.py`, from `70367e4` | All 137 checks held. It restarts the whole pool, as the change of protocol demands. |
| The workload `sixth` | Its PyTorch job could not be submitted. The other jobs ran, but their record had not been judged when the audit was stopped, so **the 30 s were not checked.** |
| 27 scenarios of `repeat_audit.sh`, and the four of `last_halves.py` | 26 held. **The other five failed, because [no PyTorch model could be submitted](#misses).** |
| `separate_kernels.py` | It could not submit its PyTorch job, and so judged no fault. |
| The cases of the review of `4fcd48e` | Of those that finished, 76 held as they are written, and X3, Y19 and L1 in the forms of `corrected_cases.py`. Another 36 and the corrected X12 could not start a PyTorch model. Y19 failed as it is written, since that case [is itself wrong](tests-replaced.md#tests-that-changed-with-the-fixes-of-y1-and-y19). |
| Not finished, or not begun | The other 13 seeds, the workload `seventh`, the power cuts, the idle host, the hostile user, and the remaining scenarios and cases gave no verdict. |

| Check on `70367e4` | Result |
|---|---|
| `orders.py`, on 30 fresh seeds of its six kinds of fault | All held. They had 119,908 requests and 8,030 confirmed orders, and lost or put back the store 114 times and a host's disk 71 times. |
| The workloads `sixth` and `seventh` | **In `sixth` one job [stalled for 35.1 s](#misses),** against a limit of 30 s. All else held. In `seventh` everything held. |
| The power cuts, the idle host, the hostile user and 49 scenarios of `repeat_audit.sh`, and 35 more of damage, forks and the store | All held. |
| Four new scenarios, in `last_halves.py` | **One found that [a fork ignores other code](#misses).** The others held. |
| `separate_kernels.py`, which is new | All 19 checks held, one after [a mistake of its own](tests-replaced.md#the-audit-of-70367e4) had been corrected. |
| `upgrade.py`, from the same build | All 137 checks held. That shows a restart, a lost store and a restore, and no upgrade. |
| The cases of the review of `4fcd48e` | Of 146, 141 held as they are written, and X3, X12, Y19 and L1 in the forms of `corrected_cases.py`. X2 [could not set its scene](#misses) in time. |

| Earlier commit | What ran | Result |
|---|---|---|
| `85df4a7` | 30 seeds, `upgrade.py`, `repeat_audit.sh`, 136 cases and 17 runs of seeds of the review of `4fcd48e`, four classes of `class_table.py`, and `equal_files.py` | One workload [stalled for 100.7 s](#misses), two seeds showed L13, and [the load defeated](#misses) four checks. All else held, one scenario, one class and four cases after [a mistake of their own](tests-replaced.md#the-audit-of-85df4a7) had been corrected. |
| `b61307b` | 30 seeds, `upgrade.py`, `repeat_audit.sh`, 83 other scenarios, the 146 cases and 17 runs of seeds of the review of `4fcd48e`, `class_table.py` and `equal_files.py` | One workload [stalled for 36.2 s](#misses), two seeds showed L13, and one scenario sealed only two of its three files in time. BailingHybrid met a near tie. All else held, six scenarios and three cases after [a mistake of their own](tests-replaced.md#the-audit-of-b61307b) had been corrected. |
| `442b458` | 30 seeds, `upgrade.py`, `repeat_audit.sh`, 40 other scenarios and two testers' cases | One scenario found N901, and the two cases showed N752 and N856. All else held. |
| `d4b8eae` | 33 seeds, `upgrade.py`, `repeat_audit.sh`, 46 other scenarios, the quickstart in a minimal Debian 12, and the 146 cases of the review of `4fcd48e` | One scenario found N900, and one workload [stalled for 31.1 s](#misses). Two of the review's cases can no longer set their scenes, and that of Y19 [is itself wrong](tests-replaced.md#tests-that-changed-with-the-fixes-of-y1-and-y19). All else held, two scenarios after [a mistake of their own](tests-replaced.md#the-audit-of-d4b8eae) had been corrected. |
| `15445f9` | 10 seeds of `orders.py`, `upgrade.py`, seven unfinished jobs of `27ee6b4` and four scenarios | All held. The cases of N482 and N483 showed both bugs. |
| `4cbee55` | 30 seeds, `upgrade.py`, those seven jobs and `repeat_audit.sh` | One seed found N483, and one workload N482. All else held. |
| `27ee6b4` | 15 seeds of `orders.py`, the hostile user, 14 new scenarios and a wheel | All held, six scenarios after [a mistake of their own](tests-replaced.md#the-audit-of-27ee6b4) had been corrected. One benchmark showed N480. |
| `8b0fd56` | 30 seeds, `upgrade.py`, `repeat_audit.sh` but for the hostile user, and 75 other scenarios | One seed found N460, and one workload N461. All else held. |
| `570433e` | 36 seeds of `orders.py`, `upgrade.py`, `repeat_audit.sh` and 85 other scenarios | One seed found N200. All else held, five scenarios after [a mistake of their own](tests-replaced.md#the-audit-of-570433e) had been corrected. |
| `c8d1541` | 26 seeds, `upgrade.py` and 19 scenarios | Three seeds found N201, and in one [an etcd member exited](#misses). All else held. |
| `19c6a7c` | 19 seeds | Seed 9006 met N201 again. The others held. |
| `b88f12a`, with the fix of N201 | Seed 9006, and three fresh ones with corrupt disks | All held. |

## Verdicts

A name in `code` is a function of [`promises.py`](../../../audit/promises.py), which judges the workloads' records, one of the [scenarios](../../../audit/scenarios), or a script of the audit. A check with a † was last run on `8b0fd56`, one with a ‡ on `d4b8eae`, and one with a § on `442b458`.
The known issues are those of today's README, whichever commit a row names.
Each bug in the last column has an entry in [the journal](../../README.md), which names the test of its fix. That it is fixed is the developers' claim, and the checks here do not repeat each bug's own case.

### The requirements

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P1 | A saved step is durable on two hosts | **Known issue:** K2 | `70367e4` | `enough_copies`, `power_cuts.py` | D1, D7, G1 |
| P2 | Nothing of an unsaved step is visible | Held | `70367e4` | `never_changes`, orders | K5, S10 |
| P3 | Each token is processed once, or logged as dropped | Held | `6d4313a2` | `midstep.py`, and on `70367e4` `tokens_add_up`, `torch_job_is_plain_pytorch_with_its_drop_log` | Y1 |
| P4 | The drop count is exact | Held | `6d4313a2` | `midstep.py`, and on `70367e4` `drops_match_log`, orders | Y1 |
| P5 | Training resumes from the last saved step | **Known issue:** N2, N3 | `70367e4` | `never_goes_back`, orders | A5, S6, S7, S9, S11, N320, N440 |
| P6 | The final state is that of a run without faults | Held | `6d4313a2` | `midstep.py`, and on `70367e4` `same_as_one_host`, orders | Y4 |
| P7 | No step is half applied | Held | `70367e4` | `same_as_one_host`, orders | |
| P8 | The busiest host has at most 1.3x the mean | **Known issue:** K15 | `70367e4` | `hosts_level`, orders | T2, N261, N420 |
| P9 | Lost experts are served within 30 s | **[Missed](#misses):** one stall of 35.1 s on `70367e4`. **Known issue:** L13 | `70367e4` | `recovers` | A7, A8, L7, L11, K6, N170, N461, N482 |
| P10 | Late counts cause no swings at 512 ranks | **Known issue:** T5 | | | |
| P11 | Drops at capacity 1.25 are few | Held in part: small jobs | `b61307b` | `drops_are_few_and_never_silent` | |
| P12 | A bias steers, and the loss has no balance term | Held in part: the loss with one routing round a step, and the balance with the default rounds | `27ee6b4` | `bias_steers_and_loss_has_no_balance_term` | |
| P13 | Balancing does not hurt accuracy | **Known issue:** K10 | | | |
| P14 | 512 experts, 128 hosts, forty users, for weeks | Held in part: forty users, and three steps of 512 tiny experts and 4,194,304 tokens, on five hosts | `27ee6b4` | `forty_users_share_the_pool` | X2, X3 |
| P15 | It scales to 1,000 machines | **Known issue:** L17 | | | |
| P16 | A fault never costs a right answer | **Known issue:** N2, N3 | `70367e4` | `same_as_one_host` | A1, A4, A5, N82, N5, N100, N103, N200, N460, N580 |
| P17 | An old or empty disk catches up before it votes | **Known issue:** K3, N2, N3 | `70367e4` | orders, `old_etcd_member`, `empty_etcd_member` | A2, A4, A5, N20, N100 |
| P18 | Confirmed data is never lost | **Known issue:** K2 | `70367e4` | `nothing_confirmed_is_lost`, orders | A1, A2, A3, A6, D1, D2, D3, D4, D5, D6, D7, D8, G1, K1, C1, C5, N124, N320, N323, N440, N560 to N563, N597, N819, N820, N823, N840, N849, N851 to N853, N855, N857, N858, N945, N954, N1020, N1021, N1024, N1027, N1140, N1147 to N1149, N1192, N1193 |
| P19 | Two commands do all the set-up | Held in part: the quickstart and one part of `./test.sh` | `d4b8eae` | a minimal Debian 12 | |

### What a client can rely on

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P20 | Any server may be asked | Held | `f95ed55` | orders | N1195, N1199 |
| P21 | No answer is stale | **Known issue:** N2, N3 | `70367e4` | `never_goes_back` | A1, A2, A4, A5, A10, N100, N200, N460, N583 |
| P22 | No step goes back | **Known issue:** N2, N3 | `70367e4` | orders, `step_in_doubt_on_two_hosts`, `old_store_and_one_witness` | A4, A5, A6, S6, S7, S9 |
| P23 | A record never changes | **Known issue:** N2, N3 | `f95ed55` | orders, `step_in_doubt_on_five_hosts`, `step_in_doubt_for_long` | A5, S10 |
| P24 | Steps are listed once, without a gap | Held | `70367e4` | `followers_see_each_step_once`, orders | C14 |
| P25 | Without the store there is no answer and no step | Held | `70367e4` | `etcd_has_no_majority` | |
| P26 | A job in doubt is not shown | Held | `70367e4` | orders, `one_job_is_unconfirmed` | A2, A4, S12, N483 |
| P27 | Every request may be sent again | Held | `70367e4` | `requests_repeat_safely`, orders | D4, X5, C15, N82 |
| P28 | No step is saved after `pause` or `cancel` | Held | `70367e4` | `pause_and_cancel_hold`, orders | A1, A4, A6, N81, N5 |
| P29 | A `pause` or `resume` holds | Held | `f95ed55` | orders | A1, N82, N100, N300, N360, N582 |
| P30 | `cancel` is for good | Held | `f95ed55` | orders | A1, A4, S5, N100 |
| P31 | A deleted job stays deleted, and is freed | **Known issue:** N546 | `70367e4` | orders, `deleted_job_is_archived_when_its_hosts_return` | A1, D18, N201 |
| P32 | No id is used twice | Held | `70367e4` | orders, `names_mean_the_same_after_a_lost_store` | A2 |
| P33 | A confirmed job is never lost | Held | `f95ed55` | orders | A1, A2, D3 |
| P34 | Submitting again changes just the † keys | Held | `b61307b` | orders, `bad_input` | A1, D17, N812, N813, N1200 |
| P35 | A ticket gives its task's result | Held | `b61307b` | orders, `tickets_give_their_own_results` | |
| P36 | Ids and names mean the right job | Held | `70367e4` | `names_mean_the_same_after_a_lost_store` | D4, X5, N340, N1123 |
| P37 | Errors, exit statuses and `--json` | Held | `b61307b` | `bad_input`, `bad_forks_are_refused`, `archive_on_s3_restores_the_job`, `every_command_reports_alike` | C19, N80, N609, N900 |
| P38 | The limits are enforced | Held in part: the budgets, headers, bodies, job files and pages, and not connections, code or the number of jobs | `b61307b` | `floods_are_answered`, `intruders`, `limits_of_the_api_are_enforced` | X4, X10, X11, X15, N342, N860 |
| P39 | No user delays another | Held | `70367e4` | `one_user_holds_nobody_up` | X1, X2, X3, X4, X9, X11, N341, N540 to N543, N1000, N1081 |
| P40 | Monitoring shows saved steps only | Held in part: `/metrics`, TensorBoard and MLflow | `b61307b` | `metrics_show_saved_steps`, `changed_data_is_never_trained_on`, `mlflow_has_each_saved_step_once`‡ | C6, C16, C20, N608, N730, N1126 |
| P41 | A job that waits says why | Held | `f95ed55` | orders | N1145 |
| P42 | Every job finishes, and `verify` is clean | Held | `70367e4` | `finishes`, orders | A2, G2, G3, G4, L2, L4, S14, N201, N440, N441, N442, N598, N664, N665, N845 |
| P43 | A job's log tells its history | Held | `b61307b` | `changed_data_is_never_trained_on`, `log_outlives_the_store_and_each_disk`, `log_keeps_its_newest_lines`, `log_without_a_copy_is_copied_again` | N629, N630, N856 |

### Routing, drops and balance

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P44 | Demand, loads and drops add up | Held | `70367e4` | `tokens_add_up`, orders | |
| P45 | `drops` lists each drop once | Held | `70367e4` | `drops_match_log`, orders | G1 |
| P46 | `rerouted` is exact | Held | `70367e4` | `rerouting_is_exact` | |
| P47 | An expert refuses just its excess | Held | `70367e4` | `tokens_add_up`, `rerouting_is_exact` | |
| P48 | The best expert with room takes it | Held | `b61307b` | `torch_job_is_plain_pytorch_with_its_drop_log`, `built_in_rerouting_is_plain_transformers` | |
| P49 | Gates leave out the bias | Held | `70367e4` | `job_and_fork_are_plain_transformers`, `sigmoid_job_is_plain_transformers` | |
| P50 | No token affects an earlier one | Held in part: drops and reroutings in one step | `70367e4` | `later_tokens_change_no_drop` | |
| P51 | Evaluation uses the saved bias alone | Held | `b61307b` | `job_and_fork_are_plain_transformers`, `held_out_sample_is_fixed` | |
| P52 | With the defaults nothing is dropped | Held in part: fifteen small shapes | `b61307b` | `drops_are_few_and_never_silent`, `random_shapes_drop_nothing` | |
| P53 | `status` warns of drops | Held | `b61307b` | `drops_are_few_and_never_silent`, `warnings_begin_at_their_thresholds`‡ | |
| P54 | Tokens stay in their group | Held | `8b0fd56` | `rows_stay_in_groups` | |
| P55 | Slower hosts get less work | Held in part: the shares of microbatches, and not of token chunks | `27ee6b4` | `slower_host_gets_less_work` | |

### The same result

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P56 | The result depends on the job and data alone | Held | `b61307b` | `same_as_one_host`, `same_bits`, `every_arithmetic`† | T4, Y4, Y15, N1202 |
| P57 | A job may be moved at any moment | Held | `f95ed55` | orders | D1 |
| P58 | Any process of `run` may be killed | Held | `b61307b` | `run_restarts`, the quickstart with eight kills | |
| P59 | `run` resumes and leaves no process | Held | `b61307b` | `same_bits`, `run_restarts`, `run_is_forked_in_its_folder` | C4, C19, N628, N821, N1121, N1200 |
| P60 | `save.every` changes no result | Held | `70367e4` | `only_due_steps_are_saved`, orders, `store_is_lost_between_saves` | G1, L2, N866 |
| P61 | Mixtures are quotas | Held | `70367e4` | `mixtures_are_quotas` | |
| P62 | The model and optimizers are PyTorch's | Held | `70367e4` | `job_and_fork_are_plain_transformers`, `sigmoid_job_is_plain_transformers`, `muon_job_is_plain_transformers` | T1, T3, T6, T8, N260, N265, N500, N641, N642 |
| P63 | An export loads, and has the job's loss | Held | `70367e4` | `job_and_fork_are_plain_transformers`, `sigmoid_job_is_plain_transformers` | T7, C11, N604, N722, N723, N724, N729, N1251 |
| P64 | `init.path` loads exactly, or refuses | Held | `b61307b` | `job_and_fork_are_plain_transformers`, `changed_weights_are_never_started_from`, `folders_of_transformers_load_exactly` | N601, N723, N725, N728, N1120 |
| P65 | A bad key is refused by name | Held | `b61307b` | `names_mean_the_same_after_a_lost_store`, `bad_input`, `refusals_name_their_keys` | |

### Saving and storage

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P66 | All of a step outlives a power cut | Held | `70367e4` | `enough_copies`, `power_cuts.py` | D1, D7, G1 |
| P67 | Any one disk may be lost | Held in part: small jobs | `70367e4` | `any_one_disk_may_go`, `power_cuts.py` | D1, D7 |
| P68 | Copies go to different racks | Held | `b61307b` | `rack_is_lost` | D2, S14, N124, N1260 |
| P69 | A bad disk gives no wrong answer, and is repaired | Held | `b61307b` | orders, `finishes`, `log_without_a_copy_is_copied_again` | D14, D15, N201, N848, N856, N1144, N1180, N1181 |
| P70 | A folder may be restored with any tool | **Known issue:** K2 | `70367e4` | `any_one_disk_may_go` | |
| P71 | Kept steps and records stay | Held | `f95ed55` | orders | D9, D10, G1, N584, N944 |
| P72 | A damaged log file costs nothing | Held | `f95ed55` | `log_is_harmed_under_a_running_job`, `log_is_harmed_while_hosts_are_off` | |
| P73 | With no good copy a job stalls | Held | `b61307b` | `every_copy_is_away`, `every_copy_of_a_log_entry_is_damaged` | S11 |
| P74 | A step between snapshots is whole | Held | `b61307b` | `paused_step_outlives_each_disk`, `fork_of_a_logged_step_outlives_its_parent`, `exports_are_right_under_faults`, `download_of_a_logged_step_goes_on` | D1, D9, N605, N610, N1185 |
| P75 | A survivor's memory is used only if it is right | Held in part: the result, and not the traffic | `f95ed55` | `recoveries_follow_each_other` | |
| P76 | Sealed records outlive any one disk | Held | `f95ed55` | `sealed_history_outlives_each_disk` | |
| P77 | A lost sealed file is reported | Held | `f95ed55` | `sealed_history_outlives_each_disk` | D13 |
| P78 | Millions of steps stay quick to read | Held in part: one million made-up records of four experts | `27ee6b4` | `long_history_is_quick_to_read_in_a_small_pool`, and on `4cbee55` with 20,000 | |
| P79 | `verify` checks everything | Held | `b61307b` | `newest_shard_is_damaged`, `kept_shard_is_damaged`, `newest_manifest_is_damaged`, `kept_manifest_is_damaged`, `records_are_damaged`, `drop_log_is_damaged`, `verify_finds_a_step_that_all_computed_wrongly` | D12, T4 |
| P80 | Lost data is reported, and nothing else is | Held | `70367e4` | orders, `every_copy_of_a_job_is_lost` | A6, A11, K4, S11, D14, N80, N664, N665, N751, N811, N824, N841, N847, N755, N1185 |

### Forks and the archive

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P81 | An unchanged fork has its parent's digests | Held | `70367e4` | orders, `fork_outlives_parent_and_store` | |
| P82 | A fork starts at the named step | Held | `f95ed55` | orders | D13, N816, N1183, N1184 |
| P83 | A fork outlives its parent, the store and a disk | Held | `70367e4` | orders, `fork_outlives_old_store`, `fork_is_made_while_a_copy_is_away` | K1, S1, S13, N591, N1183, N1184, N1196 |
| P84 | A changed fork has one result, and skips no sequence | Held | `70367e4` | `changed_forks_agree`, `job_and_fork_are_plain_transformers`, `new_mixtures_skip_no_sequence` | |
| P85 | Who may fork, and what may change | **[Missed](#misses)** on `70367e4`. The fix has not been audited | `70367e4` | `bad_forks_are_refused`, `forks_belong_to_their_makers`, `every_key_of_a_fork_is_as_documented` (on `b61307b`), and `every_key_of_a_torch_fork_is_as_documented` but for `model.code` | N942, N1125 |
| P86 | A fork carries a job over an upgrade | Held | `b61307b` | `upgrade.py`, `run_is_forked_in_its_folder` | C15, C17, N817, N1122 |
| P87 | Jobs are archived | Held | `b61307b` | orders, `deleted_job_is_archived_when_its_hosts_return`, `archive_on_s3_restores_the_job` | D5, D13, N589, N590, N822, N864, N940, N941, N952, N1020 to N1022, N1140, N1141, N1149, N1193, N1222 |
| P88 | `restore` brings a job back | Held | `b61307b` | orders, `drain_and_archive`, `damaged_archive_restores_nothing_wrong`, `archive_makes_up_for_every_copy` | A1, A9, D8, D11, D16, D17, N593, N594, N814, N815, N949, N951, N953, N1040, N1042, N1142, N1143, N1150, N1188, N1220, N1221, N1223 |
| P89 | The archive is mended, and never overwritten | Held in part: not the weekly check | `b61307b` | `archive_is_mended`, `new_leader_mends_the_archive`, `other_pool_leaves_the_archive_alone` | D6, N587, N588, N950, N1023, N1146 to N1148 |

### Faults and the pool

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P90 | Any process may be killed, at a cost of seconds | Held | `f95ed55` | orders | A7, L15, L16, N170, N461, N520 |
| P91 | A step is saved within 30 s of a fault | **[Missed](#misses):** one stall of 35.1 s on `70367e4`. **Known issue:** L13 | `70367e4` | `recovers` | A7, A8, L1, L7, L11, L12, K6, N170, N461, N521 to N523, N482, N547, N599, N781 to N783, N803, N804, N922, N1082, N1198 |
| P92 | Another leader takes over | Held | `f95ed55` | orders | A7, N170, N400, N401, N547, N566, N805, N806, N1160 |
| P93 | A deposed leader commits nothing | Held | `f95ed55` | orders | K1, S6, N5, N300, N360 |
| P94 | An old or empty store catches up | **Known issue:** N2, N3 | `70367e4` | orders, `old_server_returns_first`, `empty_server_returns_first` | A2, A4, N100 |
| P95 | An old etcd member has no vote | **Known issue:** K3 | `70367e4` | `old_etcd_member`, `empty_etcd_member`, `etcd_member_dies_while_another_catches_up` | N623, N624, N846, N865 |
| P96 | `recover-etcd` restores a majority | Held | `b61307b` | `two_etcd_disks_are_lost`, orders, `recover_etcd_leaves_a_majority_alone` | N863 |
| P97 | A lost store is rebuilt from the hosts | **Known issue:** N2, N3 | `70367e4` | orders, `store_is_lost`, `orders_outlive_old_store`, `orders_outlive_empty_etcd` | A1, A2, A3, A8, L7, N4, N100, N103, N842 |
| P98 | A leader without most hosts waits | Held | `70367e4` | `hosts_are_forgotten` | N100, N586 |
| P99 | Only a silent host is given up | **Known issue:** L17 | `70367e4` | `silence_is_noticed`, `healthy_hosts_stay_up` | N566, N862, N955 |
| P100 | A job goes on past a dead link | **Known issue:** L13 | `f95ed55` | orders | |
| P101 | A job goes on past a disk that hangs | Held | `b61307b` | `data_hangs`†, `disk_hangs`†, `reads_hang_while_the_job_recovers`, `reads_hang_on_every_disk` | N818 |
| P102 | A slow host is left out, and taken back | **Known issue:** L17, N322 | `70367e4` | `host_with_a_slow_disk_is_left_out`, `host_that_stutters_is_left_out`, `hosts_that_are_slow_alike_stay`, `idle_host.py` | L1, L9, L12, N12, L14, N402, N482, N599, N780, N803, N804, N920, N1080, N1082, N1198 |
| P103 | A host that flaps or has other data does no harm | Held | `8b0fd56` | `host_flaps`, `data_differs` | L8, L10 |
| P104 | A job's process is replaced | Held | `f95ed55` | `job_process_dies_and_freezes` | K9 |
| P105 | A job that hangs gets no host blamed | Held | `f95ed55` | `hang_follows_a_job` | |
| P106 | A drained host may leave | Held | `b61307b` | `drain_and_archive`, `many_hosts_leave` | A3, D8, N4, N103, N200, N300, N321, N460, N581, N585, N596 |
| P107 | A full disk fails no job | Held | `b61307b` | orders, `disk_limit`, `every_disk_is_full`, `deleting_a_job_makes_room`, `disks_run_out_of_inodes` | D15, N11, N71, N592, N626, N627, N663, N750, N854, N752, N753, N754, N901, N1143, N1186, N1190, N1191, N1194, N1197, N1261 |
| P108 | Memory is bounded | Held in part: not the cgroup | `8b0fd56` | `memory_limit`, `hostile_code_hoards_memory` | K9 |
| P109 | Shares are even, and no job starves | Held in part: minutes, and not hours | `8b0fd56` | `priority_is_private`, `nobody_starves` | L3, L4, L5, N1186, N1197 |
| P110 | A lost host is replaced at once | Held | `27ee6b4` | `hosts_are_replaced_and_taken_at_once` | L11 |
| P111 | `cluster up` and `cluster down` | Held in part: adding hosts, and `down` | `b61307b` | `up_restarts_only_for_new_flags` (on `570433e`), `bad_input` | C1, C7, N621, N622 |
| P112 | Slurm, Ray, Kubernetes, systemd and upgrades | Held in part: Slurm and Ray on one machine, a rolling restart and another protocol; not Kubernetes or systemd | `27ee6b4` | `slurm_runs_a_small_pool`, `ray_runs_a_small_pool`, `other_version_is_refused` | T4, N595, N620, N810, N843, N844, N1234, N1240 |
| P113 | All of it holds on separate machines | Held in part: six kernels with their own clocks and disks, on [one computer](#what-one-machine-cannot-check), and not the 30 s | `70367e4` | `separate_kernels.py` | |
| P114 | Nothing waits for its own log | Held in part: not the size of the logs | `b61307b` | `nothing_waits_for_its_log` | |

### Faulty hardware

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P115 | A bit that flips in memory is never saved | Held | `b61307b` | `weights_flip_in_memory`, `weights_flip_between_saves`, `weights_flip_while_the_job_waits`, `torch_weights_flip_in_memory`‡, `optimizer_state_flips_in_memory`, `muon_state_flips_in_memory`, `torch_optimizer_state_flips_in_memory` (on `70367e4`) | |
| P116 | A host that computes wrongly is quarantined | **Known issue:** K11 | `b61307b` | `quarantine_lasts`, for a host that is always wrong | N1187 |
| P117 | A quarantine lasts | Held | `b61307b` | `quarantine_lasts` | |
| P118 | A step that diverges is done again | Held in part: steps that diverge every time | `b61307b` | `diverged_step_is_never_saved`, `hostile_code_gives_nan`† | |

### Security

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P119 | Only owners read and control a job | Held | `70367e4` | `strangers_are_refused`, orders | D3, C2, X8, N110, N545 |
| P120 | A revocation is at once and for good | Held | `70367e4` | orders, `users_are_remembered` | A1, A10, X13, N100 |
| P121 | A confirmed user keeps a token | Held | `70367e4` | orders, `users_are_remembered` | A1, A2 |
| P122 | Jobs read only under the roots | Held | `b61307b` | `nothing_is_read_outside_the_roots`, `intruders` | X6, X14, N145, N544 |
| P123 | Secrets stay private | Held | `b61307b` | `bad_input`, `clients_keep_their_tokens`, `secret_of_the_pool_stays_private` (on `70367e4`) | C2 |
| P124 | Traffic is protected | Held | `b61307b` | `intruders`, `encryption_hides_the_traffic`, `clients_keep_their_tokens`, `altered_packets_change_nothing` (on `70367e4`) | |
| P125 | A job's code is confined | Held in part: ten ways out | `b61307b` | `hostile_code_is_confined` | |
| P126 | Others cannot read its code or traceback | Held | `b61307b` | `hostile_code_is_confined` | X8, X12 |
| P127 | Bad code fails only its own job | Held in part: seven kinds of bad code | `8b0fd56` | `hostile_code_hoards_memory`, `hostile_code_fills_tmp`, `hostile_code_forks`, `hostile_code_kills_itself`, `hostile_code_sends_noise`, `hostile_code_is_random`, `hostile_code_gives_nan` | X1 |
| P128 | Without a sandbox only an administrator's code runs | Held | `b61307b` | `without_a_sandbox_only_administrators_code_runs` | X7 |

### A user's own PyTorch model

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P129 | All holds as for the built-in model | **[Missed](#misses):** no such job started on `f95ed55` (N1262, since fixed). | `b61307b` | `same_as_one_host`, `torch_fork_outlives_parent_and_store` | L2, L6, Y1, Y4, N1202 |
| P130 | A dead worker costs only unsaved steps | Held | `b61307b` | `torch_workers_die_and_hang` | L10 |
| P131 | The code stays with the job | Held | `b61307b` | `torch_fork_outlives_parent_and_store`, `code_travels_with_the_archive` | Y5, N1103 |
| P132 | A job computes what PyTorch does | **[Missed](#misses):** no such job started on `f95ed55` (N1262, since fixed). **Known issue:** N241, N681, N987, N988, N1107 | `70367e4` | `torch_job_is_plain_pytorch_with_its_drop_log` | Y2, Y6, Y7, Y9, Y10, Y12, Y15, Y19, Y20, N155, N380, N383, N986, N989, N1101, N1102, N1104 to N1106, N1201, N1211 |
| P133 | Any other model is refused | **Known issue:** N241 | `70367e4` | `torch_mistakes_are_refused` | Y4, Y6, Y11, Y13, Y14, N60, N61, N62, N155, N381, N382, N564, N565, N684, N720, N734, N989, N1105, N1210 |
| P134 | A host that differs is left out | Held in part: other bits, and not another processor | `27ee6b4` | `host_that_differs_is_left_out` | |
| P135 | The listed classes train and export | **[Missed](#misses):** no such job started on `f95ed55` (N1262, since fixed). **Known issue:** N1107 | `b61307b` | `class_table.py`, with BailingHybrid on `85df4a7` in [its corrected form](tests-replaced.md#the-audit-of-85df4a7), and `listed_classes_train_in_a_small_pool` (on `27ee6b4`) | Y1, Y3, N1104, N1106, N1108 |

### Data, Python and the documents

| # | Promise | Verdict | Commit | Checks that held | Was broken by, since fixed |
|---|---|---|---|---|---|
| P136 | `data prepare` reads every format | Held | `b61307b` | `prepared_tokens_are_the_documents`, `megatron_files_give_their_tokens`, `data_on_s3_is_the_same_data` | C3, C8, C10, C18, N606, N1232, N1250 |
| P137 | Conversations have the template's tokens | Held | `70367e4` | `prepared_tokens_are_the_documents` | C9, C12, C13, N262, N263, N264, N421, N602, N727, N732, N979, N980, N1124, N1127, N1230, N1231, N1233 |
| P138 | Changed data is refused | Held | `b61307b` | `changed_data_is_never_trained_on`, `data_differs`†, `data_on_s3_is_the_same_data` | C19 |
| P139 | The Python package, and `Batches` | Held | `b61307b` | `job_and_fork_are_plain_transformers`, `new_mixtures_skip_no_sequence`, `package_does_what_the_commands_do` | Y18, N603, N607, N861, N731, N1241 |
| P140 | `steer`, `Router` and the adapters | Held in part: `Router` and two classes, and not torchtitan or Megatron-Core | `27ee6b4` | `own_loop_is_steered_in_a_small_pool` | Y8, Y16, Y17, N600, N726, N733 |
| P141 | The tutorials run as written | **[Missed](#misses):** the tutorial for your own model could not run on `f95ed55` (N1262, since fixed). The earlier check left out the lines that install it | `27ee6b4` | `blocks_run_as_written_in_a_small_pool` | |
| P142 | The wheel needs no Rust | Held in part: a wheel of the dev profile, for this machine's glibc | `27ee6b4` | `deploy/test-wheel.sh` | |
| P143 | `--dry-run` estimates well | Held in part: memory and disk, and not time | `27ee6b4` | `dry_run_estimates_memory_and_disk` | N70 |
| P144 | Every figure can be measured again | Held in part: one script, with 100 steps | `4cbee55` | `bench/pool/history.py` | N480 |
| P145 | No seed of the simulator fails | **Known issue:** L13 | `85df4a7` | 15 of the 17 runs of seeds that the review of `4fcd48e` names; [two fail](#misses) | S1, S14, L7, L12, N1260 |

### What one machine cannot check

| # | What is left | Why |
|---|---|---|
| P14 | 128 hosts, experts of real size, and weeks | They need [128 machines](#on-128-machines), and weeks. |
| P19 | The other parts of `./test.sh`, on a machine that lacks their packages | The audit had no time for them. Its minimal Debian was a `chroot`, with the kernel of the machine around it. |
| P78 | Several million records, and those of 512 experts | Two million of those take 65 GB. |
| P112 | Kubernetes and systemd | The audit had no Kubernetes cluster, and its machine does not run systemd. |
| P113 | Separate hardware, a real network, and the 30 s | `separate_kernels.py` gives each node its own kernel, clock and disk under User-Mode Linux, where a PyTorch job took 36 to 45 s to go on after a start. It judges answers and data alone. |
| P142 | `deploy/build-wheel.sh`, and a machine with an older glibc | The script makes a release build of its own. |
| P143 | The time of a step | It needs idle machines of a known speed, and this one was shared. |
| P144 | All but one script | The figures of speed need idle machines, up to 128 of them. Those of loss and drops need the reference corpus and many core-hours, 11 for the drops alone. One machine could repeat these, but the audit had no time to. |

## Misses

- **P129, P132, P135 and P141.** On `f95ed55`, no job with `model.code` could be submitted, since its worker ended with `No module named 'trimtab._folders'`. That was [N1262](../../bugs/api/n1262-n1263-two-slips-in-the-last-fixes.md), which has been fixed, and which no release had.
  The fix of [N1241](../../bugs/models/n1241-a-loaded-model-lost-its-folder.md) imported that new module in `trimtab/torch/_code.py`, but the program carries only the files under `trimtab/torch` for its workers.
  This audit therefore says nothing about training such a job, its sandbox, or the fixes of either. The checks that these rows name held on the earlier commits.
- **P85 (N1125).** On `70367e4`, `fork --set model.code=OTHER` succeeded without a word, trained the parent's code, and named the other folder in its job file.
  It has been [fixed](../../bugs/pytorch/n1125-a-fork-with-other-code.md) since, but its scenario needs a PyTorch job, and so could not confirm that on `f95ed55`.
- **P9 and P91 (N1189).** On `70367e4`, in the workload `sixth`, `recovers` counted 35.1 s without a saved step for a job of the built-in model, at a load of 112 to 117 on 32 cores.
  A slow leader gave way, and the next one did not know that a host had been set aside for its slow disk. Finding that host again cost 9 s. Then a link narrowed and a host lost power, before the job had saved a step.
  No answer was wrong and nothing was lost, and the run was not repeated. The PyTorch job's longest stall was 15.2 s, at a lower load than in the two misses below, so this does not show that those are gone.
  [N1189](../../bugs/scheduling/n1189-a-new-leader-forgets-slow-hosts.md) has been fixed since.
- **Case X2 on `70367e4`** reached 15,289 of its 20,000 steps in its four minutes, and so proves nothing. The pool answered throughout.
- **P9 and P91.** On `85df4a7`, in the workload `sixth`, `recovers` counted 100.7 s without a saved step for a PyTorch job, while the machine's load was over four times its cores.
  The job started nine times, nearly always with a host that had to load the model afresh. That takes 6 s of a processor, and took about 15 s under this load. A fault or its owner's pause ended each start but the last within 18 s.
  A start costs the same on `b61307b`. No answer was wrong and nothing was lost, and the run was not repeated. The README's known issues do not list this miss.
- **Checks that the load defeated on `85df4a7`.** In `sixth` the clients were still submitting their jobs at the first fault, so `silence_is_noticed` and `healthy_hosts_stay_up` had no list of hosts to judge. The server's log has that host lost after 3.4 s, and both checks held in `seventh`.
  `sealed_history_outlives_each_disk` sealed one of its three files in five minutes. That file outlived each disk, but the scenario's last part did not run. Case X2 reached 13,116 of its 20,000 steps, and `b61307b` was no faster side by side.
- **P9 and P91, earlier.** On `b61307b`, in the workload `sixth`, `recovers` counted 36.2 s without a saved step for a PyTorch job, while the machine's load was over four times its cores.
  Its first start was ended by an old disk and a killed leader, and its owner paused the second after 6 s. In the third a host was throttled and a sandbox killed, and its owner paused it after 9 s. The fourth saved a step after 6.7 s.
  No answer was wrong and nothing was lost. No bug was found in it, and the run was not repeated.
- **P145 (L13).** On `b61307b` and `85df4a7`, seed 1207621 with `--slow-parts --gradient-log` and seed 1003145 with `--gradient-log` save too few steps in the 30 s after a fault. In the second, experts serve after 9 s, and no step is shown in the next 19 s.
- **P107 (N901).** On `442b458`, five disks ran out of inodes one after another, and the server restarted. The stalled job then had no status and no export (503) until there was room. Nothing was lost.
  It had gone on with two hosts, so the newest revision of the register was on too few disks for a new leader to trust it. A case of its own failed in four runs of five, and on `27ee6b4` too. One run with disks that were full of bytes passed.
  It has been [fixed](../../bugs/saving/n901-disks-that-fill-up-one-after-another.md) since, and on `b61307b` the scenario held, and so did that case in three runs of three.
- **P107 (N752).** On `442b458`, a stopped cluster with `--store etcd` could not start on a full disk once its members had grown to 250 MiB. The fix of [N627](../../bugs/launcher/n626-n627-a-stopped-cluster-on-a-full-disk.md) had kept too little room for that. Nothing was lost.
  It has been [fixed](../../bugs/launcher/n752-n753-n754-the-ballast-of-a-grown-etcd.md) since, and its case held on `b61307b`.
- **P43 and P69 (N856).** On `442b458`, a finished job's log that had lost both copies was not copied again, and a later loss of the store took its lines. It has been [fixed](../../bugs/saving/n856-a-log-without-any-copy.md) since, and `log_without_a_copy_is_copied_again` held on `b61307b`.
- **On `d4b8eae` (N900),** while the archive's S3 server was down, `trimtab delete` had not ended after 400 s. It should be refused after a minute.
  Each attempt got 202 before it failed with 503, and each 202 started the program's minute again. It printed the cause, and nothing was lost. It has been [fixed](../../bugs/archive/n900-a-long-task-that-keeps-failing.md) since, and the case then held.
- **On `d4b8eae`,** in the workload `seventh`, `recovers` counted 31.1 s without a saved step for a PyTorch job, while the machine's load was four times its cores.
  Its first start took over 9 s and was ended by a killed worker and a frozen leader, its owner paused the second, and the third saved a step after 6 s.
  The checker takes off only the time between answers that show a pause. By the server's log the job was not paused for 28.6 s of those 42 s. No bug was found in it, and the run was not repeated. The same workload held on `442b458`.
- **On `4cbee55`,** in the workload `sixth`, a PyTorch job saved nothing for 36.3 s while one of its hosts had a tenth of a processor. `recovers` held for all else.
  A host was not left out while its worker loaded, although others were idle. In a case of its own, a start that takes 7.5 s took 81 s. No answer was wrong and nothing was lost. That is [N482](../../bugs/scheduling/n482-a-slow-host-while-a-model-loads.md), since fixed.
- **In seed 11029 of `orders.py`, on `4cbee55` (N483),** the queue showed a job as `stalled` whose submission no disk held, and did not show it once the store was lost.
  That submission had only got 503, and the job's reason said that it was not confirmed, so nothing confirmed was lost. It has been [fixed](../../bugs/store/n483-the-queue-lists-an-unconfirmed-job.md) since.
- **On `8b0fd56`,** `hosts` showed drained hosts as idle during a rebuild ([N460](../../bugs/store/n460-hosts-during-a-rebuild.md)), and a PyTorch job saved nothing for 30.8 s after two faults ([N461](../../bugs/scheduling/n461-two-faults-and-two-pauses.md)).
  On `27ee6b4` a benchmark waited for ever ([N480](../../bugs/project/n480-the-benchmark-of-a-long-history.md)). All three have been fixed, and none showed again.
- **On earlier commits,** a confirmed `drain --undo` was undone ([N200](../../bugs/store/n4-n200-drain-without-a-quorum.md)), and a pool refused its own damaged host ([N201](../../bugs/store/n201-own-damaged-folder-refused.md)). Both have been fixed.
- **In seed 7111, on `c8d1541`,** `trimtab etcd` exited with 1, because etcd could not fetch the list of members while it joined and another member was cut off. The judge counts any exit against P90.
  The systemd unit and a local cluster restart such a process, which this pool does not. That is [N520](../../bugs/launcher/n520-member-exits-while-it-joins.md), since fixed.

## Evidence from older commits

None of this was repeated after the fixes, which changed how every step is committed. `git show 4fcd48e:docs/promises.md` gives the earlier page, whose lines the frozen list cites by number.
Its verdicts are superseded, but the output (`audit/results` at `ab8e1761`) of its runs is kept.

### On 128 machines

On `92679a7`, the job of the requirements, with 512 experts, top-2, 4,194,304 tokens a step and [counts that are one or two steps late](../../../audit/jobs/tide-late/wide.toml), ran for 22 minutes on 128 one-core machines in 8 racks.
The output (`audit/results/machines.txt` at `ab8e1761`) lists every fault.

- All 598 digests equalled the clean run's, and every saved step was on two disks after all machines had lost power.
- The busiest host had at most 1.069x the mean, no expert swung between 3x and 0.2x, and nothing was dropped.
- A step was saved within 7.6 s of losing one host, and within 15.3 s of every fault.
- With one host killed each minute, goodput was 90.7% of the clean run's 2.77 million tokens/s, against a target of 90%. That was measured once, and the machines drift by more than the margin.

On the same commit, ten separate machines (`audit/results/eighth.txt` at `ab8e1761`) really lost power three times, and 370 rebuilds without one disk succeeded. The developers' runs at real size are on [the performance page](../step/performance-of-the-streaming-step.md#ocean-128).

### The simulator

The developers ran 100,000 seeds on `14242f3`, and eight failed. The auditor has not repeated that, and a seed takes another course after any fix.

| Seeds | Failure | Cause |
|---|---|---|
| 34651 | A confirmed `resume` was lost when the store went back. | [S1](../../bugs/store/s1-a1-orders-on-no-disk.md), since fixed |
| 1009062 | The finished job could not be verified. Step 22 had been saved in one rack while the other was away, and that rack's three disks were destroyed 6.5 s after the other had returned. The last step and the history survived, but `verify` needs step 22 to recompute it. | [S14](../../bugs/saving/s14-l19-short-lived-in-one-rack.md), since fixed. The repairer had left the copies in one rack, and the nemesis had not looked at racks. |
| 41018; 13198 and 1001149 with a gradient log | No step was saved after the store and a host were lost. | [L7](../../bugs/store/l7-wiped-host-has-no-vote.md), since fixed |
| 1004090; 1003145 with and without a gradient log | Too few long steps were saved in the 30 s after a fault. | L13, a [known issue](../../../docs/known-issues.md) |

They then ran 20,000 fresh seeds on `27ee6b40`, half of them harsh, with combined flags. Thirteen failed, each because fewer than two steps were saved within 30 s of a fault. None showed a wrong answer or a lost file.
The flags are `--slow-parts --dead-links` unless others are named.

| Seeds | Cause | Since then |
|---|---|---|
| 301580 with `--slow-parts --gradient-log --equal-contents` | The job kept choosing a host that did not list its files. | [N521](../../bugs/scheduling/n521-n522-listings-of-hosts-in-backoff.md) is fixed, and it passes. |
| 1302832 with `--gradient-log --equal-contents` | An early save set the pace, and a healthy host was left out. | [N523](../../bugs/scheduling/n523-an-early-save-set-the-pace.md) is fixed, and it passes. |
| 1305354, 1305393, 1307486, 1315384 | Finding several dead links took 10 s, and steps were long. | They pass, since links are [probed earlier](../../bugs/scheduling/l13-long-steps.md). |
| 1303299, 1319499 | The same. | L13. Experts serve after 9.8 s, and two saved steps take over 22 s. |
| 1309485 | A host that stops while it computes was lost, rejoined, and stopped the job again. | It passes, since such a host goes sooner. |
| 1301412, 1305422, 1315284 | The same. | L13. Experts serve within 8 s each time, but two restarts and two steps of about 8 s do not fit in 30 s. |
| 1310989 with `--gradient-log --equal-contents` | The store did not answer a commit, and another server took over. | L13. Experts serve after 9.8 s, and the next two saves take over 21 s. |

Another 20,000 ran on `0e947d7`, with the same flags, and nine failed. None showed a wrong answer or a lost file. Each was run again on `15445f9`.

| Seeds | What failed | On `15445f9` |
|---|---|---|
| 1407447, 1411294, 1413452 | Fewer than two steps in 30 s with a slow processor. They were not traced, and look like 1301412. | They still fail. |
| 1411251, 1411287, 1415300, 1419318 | The same with several dead links, like 1303299. | They still fail. |
| 1404296 with no flags | The same after the store and a host were lost. It was not traced. | It passes, with another trace. |
| 413019 with `--faulty-hardware --rerouting --gradient-log` | A file had all its copies, but in too few racks for 300 s. A host had been set aside seven times for a hung disk, which likely kept copies off it for ten minutes. | It passes, with another trace. Since N461 such a host returns once it answers. |

Seed 1503292 failed with two sets of flags, each time for the 30 s. With `--gradient-log --equal-contents` it met [N781](../../bugs/scheduling/n781-hosts-stay-with-a-deposed-leader.md), and now passes.
With `--slow-parts --dead-links` it met [N782](../../bugs/scheduling/n782-n783-a-slow-host-hides-dead-links.md), and still fails by L13: experts serve after 10.2 s, and two saves take over 20 s.

## What this evidence cannot show

- "Exactly once" is judged by counts, the drop log and equal bits with one host. That host runs the same program, so an error that it makes alike on any number of hosts would pass. Only two small models are held against other code.
- Copies are counted, and steps are rebuilt, at a few instants of each run, and not at every step.
- The 30 s are counted from a job's last saved step. They leave out outages, in which most machines are off or etcd has no majority, time for which the job was shown as queued or paused, and time for which no copy could be read.
  `orders.py` demands only that every job finishes.
- A power cut shuts down ext4 on a loop device without a flush, and `power_cuts_are_real` shows that each one lost an unsynced file. No write is torn by it, and no drive loses its cache. The disks of `orders.py` and of the scenarios are in memory.
- Each run is one timetable of faults, and a seed of `orders.py` fixes its draws but not its timing. Races that no run met may remain, as the review of `4fcd48e` showed.
- Changes to the audit's own checks are reviewed in [the journal](tests-replaced.md).

Another 5,500 fresh seeds then ran on `84704597` with `--spot`, about half of them with `--gradient-log`. None failed.
