# SV5, SU2: a host was let go after one attempt to hand over, even if that had failed

**How it showed.** Independent testers of saving and of suspected bugs, both models, found it. With one full stable disk, a leaving host left files on spot hosts alone. A host whose disk hung for 9 s was let go with nothing copied. The jobs were lost with the spot hosts.

**Cause.** The hand-over took one inventory, tried three hosts in a row that it chose itself, and then reported success.

**Fix.** It uses the repairer's choice of targets, which knows of room and of failed routes. It begins with the notice, and repeats until a new inventory shows the host without a last copy. A disk that hangs may cost a third of the time that is left, and no longer 8 s.

**Test.** `one_full_stable_disk_leaves_no_file_on_spot_hosts_alone`, `a_hand_over_is_tried_again_until_a_disk_has_room`, `a_host_whose_disk_hangs_for_a_while_still_hands_over` and `the_hung_disk_of_another_host_does_not_use_up_a_short_notice` in `crates/chaos/tests/departures.rs`.

**Cost.** A host that cannot hand over uses all of its notice. The leader takes an inventory every second while any host waits.
