# A leaver's link idled, or carried the wrong thing

**Found by** `sim --notices`, in 15 of the 1,000 seeds from 10,000 on. Each lost a file at the end of a notice that could have carried it. A change of messages moves the losses to other seeds, so each cause has a test that forces it.

| Cause | Fix | Test |
|---|---|---|
| One leaver was done while its partner was late with a large file. | [It sends some of the pieces.](../../decisions/saving/last-copies-in-pieces.md) | `partners_send_one_file_together_that_neither_could_send_in_time` |
| The only receiver stood still, so each copy was repeated from the partner. Both then shared the links. | The repetition joins the same pieces. | `a_receiver_that_stands_still_for_a_while_gets_nothing_twice` |
| A new leader began to adopt an unsaved step before it had counted the saved one, and a pass wrote to a leaver. | Nothing else begins on a leaver's link until its files are counted, or while a last copy is on it. | `nothing_takes_the_link_of_a_leaver_before_its_last_copies_have_gone` |
| A copy that failed during an inventory was skipped, so an older step took its link. | It keeps its place. | `a_last_copy_that_fails_during_an_inventory_keeps_its_place` |
| A receiver came back while inventories waited, 6 s each, for a host that could not be called. | A new stable receiver ends that wait. | `a_receiver_that_returns_is_used_at_once_although_another_host_cannot_be_called` |
| Files that spot hosts had taken were sent by the leavers again when a stable host returned. | The spot hosts send them. | `what_spot_hosts_have_taken_goes_from_them_to_a_stable_host_that_returns` |
| A partner that was missing from the first inventory did not count as a holder of the copies under way, and sent older steps. Three of 2,000 fresh seeds showed this after the other fixes. | It counts from the next inventory on. | `a_partner_that_is_listed_late_helps_before_it_sends_anything_less_urgent` |

**Still open.** One more of those seeds, 200,112, loses its state. Receivers that have lost the leader go on reading, and the leader orders the same files for another host. It cannot reach the first ones, so the sender would have to choose between them. We had no time to try that. The expected failure is `copies_to_receivers_that_lose_the_leader_are_not_sent_twice`.

Two of the next 2,000 fresh seeds, from 300,000 on, lost their newest state. In 301,118 the servers were cut off, and a slow copy was repeated to another host while the first went on. In 301,391 the leavers' syncs took 10 s. Step 13 entered the record 20 s after the notices, and only step 12 had been handed over. By the log, its commit had begun before them, so a hand-over should count a step whose commit is under way.

**On real processes.** The tester's case G4, whose state takes 104% of its links before compression, held in 11 of 13 runs, and in 8 of 10 before these fixes. Only the last six had the fix in the table's last row, and they all held.

**Cost.** Repair and adoption wait for one inventory after a notice.
