# DH1 to DH7. The dashboard's costs of changes were wrong (DH3, DH4 and part of DH7 are open)

**Found by** an independent tester of the dashboard, a model, in a browser.

| Id | How it showed | Cause |
|---|---|---|
| DH1 | A fault that cost 0.8 s was shown with 4.5 s. | The resumed step's own record gave the usual time, and it lacks the work that was kept. |
| DH2 | With `save.every = 10`, the row had step 231 and 3.6 s, and `status` had 240 and 6.4 s. | The row had the first finished step, under headings that speak of saves. |
| DH5 | A zoom changed a row's step, cost and hosts. | The zoom's summary lacked the step before, and costs came from the plot's points. |
| DH6 | After an unplanned save, 2.2 s were shown as 0.4 s. | A fault too short to show in the records was taken to follow a multiple of `save.every`. |
| DH7 | A pause counted as a cost of changes. | The total took every row. |

**Fix.** `timeline/changes.rs` fixes a row once, when its step is summarised. The usual time is the median of the last three steps that followed no change. The row follows its save to the last step, and the new field `first_step` has the first.
The start of each of the last 16 saves is kept, and becomes a row if the leader lists a recovery for it. A zoom takes its rows from the whole job's summary. The page counts stops with no change of hosts and no fault on record apart.

**Tests.** Those of `timeline/changes.rs`, `test_a_pause_is_no_cost_of_changes`, and the comparisons with `status` and with a zoom in `test_a_notice_and_a_loss_each_have_a_row_with_their_cost_and_stay_among_the_departures`.
That test computed the repeated steps from `step`, and now does so from `first_step`, which has the former value. The tester's steps were not repeated against a clock.

**Cost.** In `GET jobs/{job}/timeline`, a row's `step` and `gap_seconds` are now those of the save, as their descriptions said. A zoom also extends the whole job's summary, which keeps 2,000 rows.

**What remains.** The design that was wanted is one record of each change, written by the leader with its cause and its cost, for `status`, the log and the pages. It changes the job's stored record and its quota, and there was no time to run the simulator's tests on that. It was not begun.

- **DH3, DH4.** Several changes between two saves are one row. It has the first fault's cause and repeated steps, and appears only with the next save. Its time is that of all. `test_two_faults_between_two_saves_are_both_on_record` is expected to fail.
- **DH7.** A new leader is not told which spot hosts had a notice, and the job's log names none. A pause after which the job has other hosts still counts as a change.
- Where a long job's summary is rebuilt from sealed files, costs come from the mean step of each part, and DH6 can recur. A zoom has its own rows until the whole summary has come so far, and always for a model of over 32,768 experts in all.
