# Upgrades: bugs

| Ids | What went wrong |
|---|---|
| [N102](n102-older-arithmetic-and-a-lost-store.md) | A job with older arithmetic had no status for good once the store was lost. |
| [N150](n150-old-job-with-groups-could-not-be-forked.md) | A job with DeepSeek-V2's routing that `4fcd48e` saved could not be forked. |
| [N595](n595-a-key-that-earlier-hosts-reject.md) | A new job key broke a rolling upgrade. |
| [N683](n683-an-earlier-job-that-replaces-an-object.md) | A sound job of an earlier release failed after the upgrade if it replaced an object. |
| [N713](n713-admitted-job-refused-for-its-init-folder.md) | After an upgrade, an admitted job was refused for its `init.path`. |
| [N720 and N721](n720-n721-the-guard-in-earlier-jobs.md) | The guard in jobs that 27ee6b40 began. |
| [N817](n817-an-earlier-releases-fork-command.md) | A `fork` command of the last release no longer found its fork. |
| [N821](n821-a-deletion-that-the-folder-missed.md) | The folder of a `run` took no other job if an earlier release had deleted its own. |
| [N967](n967-a-lost-job-of-an-earlier-version.md) | A lost job of an earlier version could not be submitted again. |
| [N985](n985-a-job-of-b61307be-is-submitted-again.md) | Some jobs of `b61307be` could not be submitted again, so a lost one's steps were out of reach. |
| [N1121](n1121-run-and-an-earlier-trial.md) | `trimtab run` did not resume a job that an earlier trial had admitted. |
| [N1200, N1202](n1200-n1202-a-job-that-goes-on-got-a-new-probe.md) | A job that was run or submitted again got a new probe, and could stall for good. One that has lost its record still gets a new one. |
| [N1234](n1234-two-digests-of-one-data-set.md) | After the fix of N1127, two versions computed different digests of one data set. |
| [N1240](n1240-a-new-client-and-an-old-pool.md) | A job that a new client gave to an old pool could stall for good after the upgrade. |
| [UP9, MD7](up9-md7-a-removed-key.md) | A job file with a key removed was taken for the job that had it. |
| [UP4, MD1, CL9, AR10](up4-md1-cl9-ar10-a-job-needed-its-folder.md) | A job could not be resumed or changed once its `init.path` was gone. |
| [TL10, TL11](tl10-tl11-verify-and-split-bounds.md) | `verify` called a sound step of `1e2aad9c` wrong. |
| [UP7](up7-two-values-of-busiest-host.md) | Steps that `14289529` had sealed had two values of `busiest_host`. |
| [KP4, KP6](kp4-kp6-keys-that-the-last-release-lacks.md) | Keys that `1e2aad9c` cannot read. |
| [Rules in a report](the-rules-in-an-earlier-jobs-report.md) | The number in the report of a job of `79db17ff` left out its keys. |
| [OP6](op6-an-earlier-server-on-an-empty-store.md) | A server of the previous release dropped confirmed orders. |
| [OP11](op11-a-dry-run-upgraded-a-pool.md) | A dry run upgraded a stopped pool for good. |
