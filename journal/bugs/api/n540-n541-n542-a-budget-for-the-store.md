# N540, N541, N542: users together could still fill the metadata store

**How it showed.** The entries of [N143](n143-logs-in-the-store.md) and [N301](../store/n301-n302-what-failed-requests-left.md) named the first two, by calculation. The author found the third by reading.

- **N540, logs.** On real etcd, ten jobs of five users each had a log of 12 kB within 40 s, while each job counted as 8 KiB with its record. Nothing bounded their sum. It was not run until etcd was full.
- **N541, tokens.** On real etcd, about 4,900 users with names of 64 bytes made the register 786 kB long. The next request got 503 and the term ended, since a swap of that is too long for etcd. A job that was submitted then saved no step in 40 s.
- **N542, records.** A job counted as 8 KiB, but a failed one's record can have 19.6 kB. A deleted one counted as 1 KiB and had 2.2 kB. The rate of writes was limited for each key, and not for all. And the limits that existed added up to 2.3 GiB, of a quota of 2 GiB.

**Cause.** Each limit was set alone, for one key or one user. Nothing added them up.

**Fix.** [One budget](../../../crates/metastore/src/budget.rs) shares out etcd's quota, and the compiler checks that the shares fit. Sizes include an allowance for etcd's pages. One kind of rate limiter replaces the two that there were.

| Share | Kept | Written | When it is used up |
|---|---|---|---|
| Jobs | 768 MiB, with the files and code that were replaced lately | 3 MiB/s for all records | A submission is refused. A job that may still run counts with the longest record that it can get, so no commit is. |
| Logs | 128 MiB | 1 MiB/s | Logs without a job are removed, and then the oldest of the user who keeps the most. |
| Register, hosts and schedule | 384 KiB for tokens | 3 MiB/s | A new user gets 409. |

A register of more than 512 KiB is compressed in the store, so a pool that its tokens had stopped comes back. The one above did, with all its users and a register of 203 kB. A store that was given 143 MiB of logs had 126 MiB after the next job.

**Tests.** Each of these fails with its part of the fix switched off:
- `the_logs_of_all_users_fit_into_the_budget_and_those_who_keep_the_most_lose_their_oldest`
- `a_token_that_the_register_has_no_room_for_fails_its_request_and_not_the_term`
- `a_job_counts_from_the_start_with_the_longest_record_that_it_can_get`
- `what_all_users_keep_and_what_they_have_replaced_fit_into_one_share`
- `the_records_of_many_jobs_cannot_fill_etcd_between_two_compactions`

`a_pool_whose_tokens_made_the_register_too_long_to_replace_comes_back_with_all_of_them` repeats the upgrade. `writes_that_are_given_up_do_not_delay_the_next` covers a mistake
of the first rate limiter, which charged a reader of a log who had hung up. No test fills a real etcd of 2 GiB, so the allowance for its pages is calculated and not measured.

**Cost.** By calculation, a pool commits at most about 750 steps a second over all its jobs for any length of time, with either store, and users who write at that rate delay each other. The register's rate fell from 4 to 3 MiB/s, and the logs' from 2 to 1.
A user can have about 4,000 failed, paused or queued jobs, and 30,000 that have ended, where it was 16,384 of any kind. Deleted jobs count four times as much as before, which brings [N546](n546-room-that-is-never-freed.md) nearer.
A new leader lists the logs before it first writes one. An earlier version takes a compressed register for a lost one, and rebuilds it from the hosts.
