# A2: most ways to start a pool did not say how many hosts to expect

**How it showed.** A server with an empty store denied every job until a host arrived. `--expect-hosts` is meant to prevent that, but only `cluster up` and `run` passed it, and no document named it.

**The cause.** The flag was optional, and without it an empty store looks like a new pool. This entry is about the launchers alone, and not about what the leader does with the number.

**The fix.** A server refuses to start without a number above zero. The units take it from `HOST_COUNT`, and the chart from a ConfigMap, so that scaling still restarts no server.
The launchers of the audit, the tests and the benchmarks pass it too. `TRIMTAB_EXPECT_HOSTS` does as well as the flag.

**Tests.** `a_server_must_be_told_how_many_hosts_to_expect`, and `test_the_servers_are_told_how_many_hosts_to_expect` for the chart. `beyond_loopback_there_is_only_tls` now starts one host, since no pool has none.

**The cost.** A pool that was put together by hand needs the flag at its upgrade, and its operator must keep the number up to date.
