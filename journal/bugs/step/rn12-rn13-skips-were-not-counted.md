# RN12, RN13. Skipped updates advanced AdamW, and could last 33 steps

**Found by** an independent tester of runs, a model.

**How it showed.** The update after 12 skipped ones was 1.145 times too large. A rise that began mildly stopped the updates for one step more than promised.

**Cause.** Nothing counted the skipped updates.

**Fix.** With `spikes.counts_skips`, which new jobs get, the first controller's annex has their total and their run. The gradient log has the total too.

**Test.** `adamw_does_not_count_skipped_updates_and_nor_does_a_replay` and `a_rise_that_begins_mildly_stops_the_updates_no_longer`.

**Cost.** After a skip, each logged gradient has 16 more bytes.
