# N142: forks that failed while a host was away made the register grow without bound

**How it showed.** With one host of three down, a user forked a job that keeps three copies, under a new id each time. In 30 s the register had 352 such ids and 24 kB.
By reading, no leader can replace a register of more than 768 KiB on etcd, which takes about 11,700 forks. It was not run that far.

**Cause.** The register lists a fork's id until every host has shown that it has none of its files. Nothing counted those ids.

**Fix.** A fork gets 503 while the register lists 1,024 ids, or 32 unfinished ones that the same user has begun under this leader.

**Test.** `forks_that_fail_while_a_host_is_away_do_not_pile_up_in_the_register`. On etcd, 2,975 such forks now left 32 ids.

**Cost.** A user with 32 failed forks can fork under a new id only once the host is back or forgotten.

Each failed fork also left a fence in the store, which is [N301](n301-n302-what-failed-requests-left.md).
