# SV13, AR16: the log and `verify` called a job whole while `status` counted a missing copy

**How it showed.** Independent testers of saving and of the archive, both models, found it. A job with three copies had one stable host and two spot hosts. `status` counted two copies, the log said that all were back, and `verify` called the job sound.

**Cause.** The log and `verify` counted holders, and only `status` counted all spot hosts as one.

**Fix.** All three use `count_copies`. Confirming a step does not, or such a job would stall.

**Test.** `every_display_counts_all_spot_hosts_as_one_copy` in `crates/chaos/tests/departures.rs`.

**Cost.** `verify` exits with 1 for such a job until it has a second stable host.
