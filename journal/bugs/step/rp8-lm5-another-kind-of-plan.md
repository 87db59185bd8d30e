# RP8 and LM5. One loss cost the step if the remaining hosts got another kind of plan

**Found by** two independent testers, which were models.

**How it showed.** Whole layers fitted seven hosts but not six. One of a layer's replicas was killed, and all 64 microbatches ran again.

**Cause.** Only a generation on whole layers called the roll, and counted shares.

**Fix.** Any generation that may follow a pass calls the roll and lets it end. Any plan then adds complete shares, which takes only its owners. Shares and lots are now offered in one message.

**Test.** `any_plan_finishes_a_step_from_complete_shares`, in `crates/train/tests/step/replay.rs`.

**Cost.** A field of protocol 17. Another plan cannot run what the shares lack, so a loss between the pass's end and the commit still costs the step if it changes the kind of plan.
