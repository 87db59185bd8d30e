# N1189: a new leader forgets which hosts were set aside as slow

This bug is fixed. It cost time, and no answer was wrong.

**How it showed.** In the audit's workload `sixth` on `70367e4`, at a load of 115, one job saved nothing for 35.1 s, against a limit of 30 s (P9, P91). A host with a slow disk had been set aside. The leader stuttered and was replaced,
and the next one gave the job that host again, which cost 9 s. A narrow link and a power cut followed before the job had saved a step. A slow disk and a change of leader alone stay within the 30 s.

**Cause.** Which hosts are set aside was only in the leader's memory.

**Fix.** The record that hands the schedule to the next leader now has the open cases of slow hosts, and the backoffs that end by themselves
([adopting generations](../../decisions/scheduling/adopting-generations.md#hosts-that-were-set-aside)).

**Test.** `a_slow_host_stays_set_aside_until_it_has_healed`, in `crates/chaos/tests/takeover.rs`.
