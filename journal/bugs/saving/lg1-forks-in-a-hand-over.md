# LG1. A hand-over sent the state of forks once for each, and lost most of them

**Found by** an independent tester of the core under faults, a model.

**How it showed.** Two partners left with a job and seven paused forks, whose one state took 5 s to send. The notice of 25 s ran out, and five to seven of the jobs were lost.

**Cause.** The repairer groups names by their content, but the hand-over did not.

**Fix.** Names with one content form one parcel, which counts once toward a host's pace. The other names become links where it arrives. If a staying stable host has the content under any name, nothing is sent.

**Test.** `state_that_forks_share_is_handed_over_once` in `crates/chaos/tests/departures.rs`, which fails without the fix.

**Cost.** The receiver rereads the file before it makes each link.
