# E36: a first step behind a narrow link

**Found by** the project's own run on 63 machines, and shown by an independent tester of large states, a model.

**How it showed.** A job began on two hosts, of which one had 2 Mbit/s. After 110 s it had saved nothing and gave no reason, while two hosts were idle.

**Cause.** Round trips between two machines count against both alike. And a first step was never late while any of its work ended, however little.

**Fix.** When such round trips have taken 60 ms for 10 s, a third machine times a transfer with each, as it already did for a host that only keeps copies. A first step is stalled once its hosts have waited
behind long round trips for three quarters of its time, and for a minute beyond what its state needs.

**Tests.** `a_job_on_two_hosts_leaves_the_narrow_link_in_its_first_step` and `a_first_step_that_only_trickles_through_its_links_is_stalled` in `crates/chaos/tests/narrow_links.rs` fail without the fix.
In the tester's case the host is set aside after 29 s.

**Cost.** Two transfers of up to 16 MiB, at intervals that double from 30 s.

**What stays.** A job keeps a slow host that it cannot do without, and a load that still gets bytes is not ended. Both are shown as stalled. Ending either would only throw away its progress.
