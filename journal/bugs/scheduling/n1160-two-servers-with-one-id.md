# N1160: two servers with one id took the lease from each other for ever

**How it showed.** An independent tester started a standby on the leader's machine, both without `--id`, so that both had the machine's name. No request of 80 was answered, there were 66 terms in 23 s, and nothing named the cause. No wrong answer was seen.

**Cause.** A server took a lease with its own id at once, so that a restart need not wait for the lease to lapse.

**Fix.** The lease must also have the server's own API address. Otherwise its holder is a rival like any other, and the server logs once that the id is shared.

**Test.** `of_two_servers_with_the_same_id_one_follows_the_other` in `coordinator/tests/cluster/main.rs`.

**Cost.** A leader that restarts with another API address waits 4 s for its old lease. Two servers that share their advertised address too still depose each other.
