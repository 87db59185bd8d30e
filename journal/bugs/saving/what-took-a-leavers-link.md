# Other work took the leavers' links around a fault

**Found by** `trimtab-chaos sim --notices`, in about one seed of fifty, once CP1 was fixed.

| How it showed | Fix |
|---|---|
| A new leader began no hand-over until it had taken over. That adopted an unsaved step first, with two copies of each file over the leavers' links, for longer than the notice. | A notice starts the hand-over at once, and nothing is adopted before its first inventory. Nobody is released before the takeover. |
| When the receivers came back, the job started on them, and loaded its state from the leavers. | A job is endangered while its holders wait for a receiver too. |
| The first leaver to call a new leader began to send what both could. | The first inventory waits up to a second for hosts that are calling back. |
| When a last copy failed, older steps took the link before the next inventory. | A first failure withdraws the less urgent copies. |
| The only receiver was in backoff after its crash, so no route counted, and one leaver got all the work. | Such a host is a target if no trusted one is stable. |

Two leads of CP1's tester are fixed with these. A disk whose free space cannot take a file is tried last, and a host that is getting a last copy takes other copies one at a time.

**Tests.** `crates/chaos/tests/random_notices.rs`, `a_new_leader_does_not_begin_half_sent_copies_again` and `a_host_that_is_getting_a_last_copy_takes_other_copies_one_at_a_time`.

**Cost.** Repair to a receiver is slower during a hand-over.
