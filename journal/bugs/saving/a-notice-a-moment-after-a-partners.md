# A notice that came a moment after a partner's lost a job that was being drained

**Seen.** `a_notice_during_a_drain_sends_no_last_copy_twice` lost its job once other changes had shifted its timing. The leader learned of the two partners' notices 120 ms apart, and took an inventory in between.

**Cause.** The hand-over joined a drain's copy only if its sender had a notice. So the first leaver also sent the shard that its partner was sending. The partner counted as idle when its own notice came, and began the two shards of the step before.
Its link then carried three shards and the other's two, and the newest step missed the notice.

**Fix.** A copy from any holder that goes is joined, and it holds up that sender's less urgent files. A sender without a notice has no deadline, so the leavers that wait for its copy judge whether it lags.

**Tests.** That test fails without the joining, and passes with it. No test yet has a drained sender that lags and never gets a notice. A reviewer, a model, found that the first form of the fix freed the wrong host's slot in that case.
