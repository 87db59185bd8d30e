# N520: `trimtab etcd` exited if it could not reach the others while it joined

**How it showed.** In seed 7111 of the audit's `orders.py`, a member exited with 1 while another was cut off. Where nothing starts it again, the store has one member less for good.

**Cause.** A joining etcd fetches the list of members from its peers, and exits if it cannot. The wrapper took any exit of an etcd with an empty disk for a sign that it could never run.

**Fix.** That holds only for a member that begins a cluster alone. One that fails to join gives up its empty disk and decides afresh, after a pause that doubles from 0.5 s to 16 s.

**Test.** `a_member_that_is_cut_off_while_it_joins_tries_again` in `cli/tests/end_to_end/etcd.rs` fails without the fix. It gives a real etcd a dead address for its peers, twice.

**Cost.** A member that can never join, as behind a firewall on the peers' port, logs etcd's complaint every 16 s instead of exiting.

**Attacked.** An independent tester found that a failed join left a file which counted as data, so a store whose other disks were then emptied waited for `recover-etcd`. A joiner without a log now removes it; `a_member_that_fails_to_join_leaves_nothing_that_could_pass_for_data` shows that.
