# OP7: a job on the only stable host stalled after a spot host had come and gone

**How it showed.** An independent tester of the operator's tools, a model, found it. The job of one copy said for good that it needed two hosts.

**Cause.** The fix of [E10](e10-one-copy-for-good.md) raised `save.copies` for any second host.

**Fix.** Only stable hosts count.

**Test.** `only_a_stable_host_is_a_reason_for_a_second_copy` in `crates/chaos/tests/needs.rs`.

**Cost.** Such a job keeps one copy beside spot hosts, until it is submitted with two.
