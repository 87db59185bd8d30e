# UB4. A repeated `readmit` ended a later quarantine

**Found by** an independent tester, a model.

**How it showed.** The answer to `readmit` was lost, the host was caught again, and the program's next attempt ended that quarantine too (4 of 5).

**Cause.** A finding is no order, so the new attempt's sequencer passed, and a readmission applied to whichever finding was the latest.

**Fix.** The list of hosts gives each one's number of `findings`. The program reads it once and sends it with every attempt, and the answer is 409 if it has risen.

**Test.** `a_repeated_readmission_ends_no_later_quarantine`.

**Cost.** One more request. A client that sends no number is treated as before.
