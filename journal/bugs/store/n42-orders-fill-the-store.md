# N42: a stream of orders could fill etcd with revisions of the register

**How it showed.** In a search for what else reaches the store after X2 was fixed. With 256 jobs that had the longest ids and names, one user paused and resumed jobs in a loop.
etcd's file grew from 6 to 38 MiB in 20 s, on a machine so busy that it confirmed only 136 orders. It was not run until etcd was full.

**Cause.** Each order writes the whole register again, which lists up to 256 jobs. So does each commit of a job that has too few witnesses. etcd keeps every value for up to two minutes.

**Fix.** A term writes each key at 4 MiB a second at most, after a burst of 32 MiB. That is a quarter of etcd's default quota in two minutes.

**Test.** `one_key_cannot_fill_etcd_between_two_compactions_and_holds_up_no_other`.

**Cost.** With a register of 80 kB, the pool publishes at most 50 revisions a second for any length of time. Changes that wait share the next one.
