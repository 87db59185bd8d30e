# N780: a disk that had more to do was left out while all syncs took seconds

**How it showed.** The author found it. The fix of [N599](../saving/n599-syncs-of-ten-seconds.md) changed the course of `a_job_with_short_steps_keeps_its_hosts_when_all_syncs_begin_to_take_seconds`, which then failed. Every sync took 3 s,
three healthy hosts were left out, and the job went 70 s without its experts.

**Cause.** [L17's rule](l17-blamed-for-a-shared-slowdown.md) excused a disk only if its spells without a break were less than three times the others'. One that writes several files in a row while the others wait can pass that.
The leader could not tell whether the idle disks were still slow.

**Fix.** A heartbeat now says how long the host's latest sync took. While that is 0.2 s or more on most of a job's hosts, a disk has no symptom unless its own latest sync took three times as long.

**Tests.** `a_disk_that_has_more_to_do_has_no_symptom_while_the_latest_syncs_of_the_others_were_as_slow` in `coordinator/tests/unit/symptoms.rs` fails without the rule. The test above passes again, though on most courses it does so without the rule too.

**Cost.** The heartbeat has a new field. A disk whose reads alone are slow is not found while all syncs are slow.
