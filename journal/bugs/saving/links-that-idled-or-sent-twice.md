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

**Cost.** Repair and adoption wait for one inventory after a notice.
