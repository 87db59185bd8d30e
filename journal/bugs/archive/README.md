# The archive: bugs

| Ids | What went wrong |
|---|---|
| [A9](a9-restore-while-archiving.md) | `restore` failed when the job was archived again meanwhile. **Gone:** its fix, since the archive is [append-only](../../decisions/archive/append-only-archive.md). |
| [D5](d5-delete-before-the-archive.md) | A job that was deleted soon after it ended was in neither the pool nor the archive. |
| [D6](d6-a-pool-behind-the-archive.md) | A pool that was behind destroyed the newer archive of the same job. **Gone:** its fix, since the archive is [append-only](../../decisions/archive/append-only-archive.md). |
| [D11](d11-restore-puts-files-back.md) | `trimtab restore` of a job with lost files reported success and restored nothing. |
| [D16](d16-the-id-of-a-failed-restore.md) | A job that took the id of a failed restore was stuck. |
| [N111](n111-delete-while-hosts-are-away.md) | In a pool with an archive, a job could not be deleted while its hosts were away. |
| [N121](n121-kept-step-not-archived.md) | A kept step was not archived if `save.keep_every` was raised first. |
| [N587, N588](n587-n588-which-job-the-archive-has.md) | The archive took different jobs for one. |
| [N589, N590](n589-n590-an-archive-that-hangs.md) | An archive whose mount hung took the API down, and kept deleted jobs on the disks. |
| [N814, N815](n814-n815-a-restored-job-and-the-pools-rules.md) | A restored job did not keep its new pool's rules. |
| [N822](n822-two-pools-remove-each-others-files.md) | Two pools that deleted one job at once left the archive without it. **Gone:** its fix, since the archive is [append-only](../../decisions/archive/append-only-archive.md). |
| [N827](n827-an-index-that-is-written-late.md) | An index that was written late replaced another pool's, with its kept steps. **Gone:** its fix, since the archive is [append-only](../../decisions/archive/append-only-archive.md). |
| [N830](n830-a-restore-overwrites-the-archived-path.md) | A restore under other data roots overwrote the archived path of the job's data. |
| [N859, N890](n859-n890-a-restore-while-hosts-are-away.md) | A restore while the hosts with a lost job's newest step are away. |
| [N900](n900-a-long-task-that-keeps-failing.md) | `delete` never ended while the archive's server was down. |
| [N940, N941](n940-n941-an-archive-writer-that-stops-for-long.md) | An archive's writer that stopped for ten minutes could take another pool's data. **Gone:** its fix, since the archive is [append-only](../../decisions/archive/append-only-archive.md). |
| [N949](n949-a-restore-in-a-smaller-pool.md) | A job could not be restored in a pool with fewer hosts than its copies. |
| [N950](n950-an-archived-file-that-gives-errors.md) | An archived file that gave read errors was never replaced. |
| [N951, N953](n951-n953-one-damaged-file-in-an-archive.md) | One damaged file put a whole archived job out of reach. |
| [N952](n952-an-archive-behind-a-slow-link.md) | Over a slow link to S3 a job was never archived. |
| [N1020, N1021](n1020-n1021-a-lost-kept-step-ends-the-archiving.md) | One lost kept step ended a job's archiving, and a deletion then put its last step out of reach. |
| [N1022](n1022-another-pools-step-is-taken-for-ones-own.md) | Kept steps were not archived if another pool had archived the job's last step. |
| [N1023](n1023-a-server-that-regains-the-lead.md) | A server that regained the lead did not check the archive. |
| [N1042](n1042-a-silent-connection-is-taken-for-damage.md) | `restore --skip-damaged` left out an intact file. |
| [N1060](n1060-a-restore-in-a-pool-of-one-host.md) | A job that was restored in a pool of one host was lost at the next restart. |
| [N1061](n1061-an-index-that-nothing-could-read.md) | A pool replaced a good index with one that nothing could read. |
| [N1070, N1071](n1070-n1071-a-restored-job-that-waits.md) | A job that waited in the place of a lost one did not protect its next step, and could not be deleted. |
| [N1073, N1074](n1073-n1074-a-kept-step-that-is-only-away.md) | A kept step that was only away was left out of the archive for good. |
| [N1140, N1141](n1140-n1141-history-that-is-only-away.md) | `delete` gave up history that was only away, and some gaps in the archive were never retried. |
| [N1142, N1143](n1142-n1143-a-restore-that-the-hosts-cannot-take.md) | A restore that the hosts could not take gave no cause, and filled their disks. |
| [N1146](n1146-an-archived-folder-that-is-gone.md) | A job whose whole folder was gone from the archive was not archived again. |
| [N1147](n1147-a-removal-that-arrives-late.md) | A removal from S3 that arrived after its retry took another pool's kept step. **Gone:** its fix, since the archive is [append-only](../../decisions/archive/append-only-archive.md). |
| [N1148](n1148-the-archive-is-checked-in-the-page-cache.md) | An archive in a folder was checked through the page cache. |
| [N1149](n1149-an-archive-that-is-not-mounted.md) | `delete` was confirmed into the bare mount point of the archive. **Gone:** its fix, since the archive is [append-only](../../decisions/archive/append-only-archive.md). |
| [N1150](n1150-what-a-restore-excuses.md) | `restore` excused the wrong files of a job that the pool still had. |
| [N1187, N1188](n1187-n1188-quarantines-of-another-pool.md) | A restored job's marks confused the hosts of two pools. |
| [N1192](n1192-the-log-of-a-sought-step.md) | While a restored job waited for a later step, that step's snapshots and log were removed. |
| [N1193](n1193-an-archive-that-was-never-marked.md) | A pool that has never marked its archive marks the bare mount point. **Gone:** its fix, since the archive is [append-only](../../decisions/archive/append-only-archive.md). |
| [N1220](n1220-a-restore-that-fits-within-the-reserves.md) | A restore that fitted the disks failed after 60 s. |
| [N1221](n1221-a-restore-skipped-an-intact-manifest.md) | `restore --skip-damaged` succeeded although a kept step stayed lost that the archive had. |
| [N1222](n1222-one-job-slowed-all-archiving.md) | One job that could not be archived slowed the archiving of all. |
| [N1223](n1223-history-that-only-an-older-index-has.md) | A restore leaves out history that only an older index has. |
| [CI1, E33](ci1-e33-a-deleted-job-is-archived-again.md) | A job was written to the archive after `delete` had answered. |
| [E7](e7-a-stopped-prune-takes-a-file.md) | A prune on S3 that was stopped for a day could take a file that a pool had archived again. |
| [AR1](ar1-leftovers-of-a-restore-replace-a-job.md) | The files of an unfinished restore replaced a job's confirmed steps. |
| [AR3, AR17](ar3-ar17-a-prune-takes-one-run-for-another.md) | A prune took one run's history for another's. |
| [AR4](ar4-an-ending-is-not-archived.md) | A job that ended at an archived step was not archived again. |
| [AR9](ar9-a-job-from-its-job-file-is-not-archived.md) | A fork that was restored with `--job-file` could not be archived again. |
| [AR13, AR14](ar13-ar14-what-a-damaged-manifest-hides.md) | A damaged manifest hid intact history and kept steps. |
| [AR2, AR8, UP1, OR21](ar2-ar8-fitting-a-job-to-a-pool.md) | Fitting a job to a pool mixed up its paths and forgot its racks. |
| [AR15, AR18, AR19](ar15-ar18-ar19-work-beside-a-prune.md) | A prune made restores and later prunes fail. |
| [E8](e8-an-archive-below-a-bare-mount-point.md) | A new cluster made its archive below a bare mount point. |
| [SU15](su15-a-mark-for-another-pools-host.md) | A job from an earlier release's archive was marked for another pool's host. |
| [E5](e5-an-earlier-server-sweeps-a-job.md) | A server of `14289529` deleted a job that a later pool had archived. |
| [AR5](ar5-a-prune-in-a-full-bucket.md) | A prune could not free a full bucket, and the next found nothing to prune. |
| [AR12, E32](ar12-e32-prunes-starve-a-restore.md) | Prunes kept a restore from finishing. |
| [E18](e18-a-finding-after-a-deletion.md) | A job that was deleted before a finding came back without its mark. |
| [TL12, TL13](tl12-tl13-a-moved-pool.md) | The archive took a moved pool for another. |
| [TL1](tl1-a-lost-layout-drops-the-archive.md) | A pool that had lost its layout deleted jobs without archiving them. |
| [RC1](rc1-a-fork-without-the-newest-manifest.md) | A kept step was not forked whole once the newest manifest was lost. |
| [AR11](ar11-verify-skips-whole-forms.md) | `verify` did not read the whole forms of a step. |
| [SU6](su6-a-lost-gradient-log-is-not-put-back.md) | `restore` did not put back a step whose gradient log was lost. |
| [SU14](su14-a-repeated-restore.md) | A repeated restore was refused once a later step was archived. |
| [AR20, OP6](ar20-op6-branches-with-different-weights.md) | A restore chose silently between branches with different weights. |
| [AR21](ar21-a-killed-prune-leaves-a-damaged-index.md) | A killed prune could leave only the damaged copy of an index. |
| [AR6, AR7, E31](ar6-ar7-e31-verify-waits-for-a-frozen-process.md) | `verify` waited for a frozen host or recomputation. |
| [OP2, OP9](op2-op9-a-job-that-old-hosts-cannot-read.md) | Hosts of the earlier release got a job that they could not read. |
| [LA1, LA2](la1-la2-restores-that-were-no-longer-refused.md) | Two restores were no longer refused. |
| [UK3, UK4](uk3-uk4-restores-under-a-used-id.md) | A restore ignored its index, and could not put back a renamed manifest. |
| [E40](e40-files-that-fit-on-too-few-disks.md) | A restore whose files fitted on too few disks failed only after it had written some. |
| [KP5](kp5-a-muon-jobs-earlier-arithmetic.md) | `restore --job-file` refused the file of an earlier job with Muon. |
| [WD3](wd3-a-manifest-of-a-kept-step.md) | A job that was restored at a kept step could not get its manifest back. |
| [An id](a-fork-takes-the-id-of-a-restore.md) | A fork took the id of a restore that a change of leader had cut short. |
| [Never archived](a-running-job-was-never-archived.md) | With default keys, a running job was never archived. |
| [OP1, OP2, RC13](op1-op2-rc13-leftovers-of-a-restore.md) | The leftovers of a failed restore replaced or blocked a later job. |
| [TC1](tc1-a-host-that-leaves-in-its-first-step.md) | A host that left in its first step was no contributor, so its job was never marked. |
| [TC2](tc2-a-fork-from-before-a-dispute.md) | A fork that was made before a dispute never got its parent's mark. |
| [TC3](tc3-a-prune-before-a-finding.md) | A prune removed the only index that a later finding could mark. |
| [UB1 to UB3](ub1-ub3-a-family-out-of-sight.md) | A dispute marked no relative that was archived or out of sight. |
| [UB4](ub4-a-repeated-readmit.md) | A repeated `readmit` ended a later quarantine. |
| [TC4](tc4-a-faulty-machine-under-another-id.md) | A quarantined spot machine trains again under another id. |
| [TC6](tc6-a-third-failed-checksum.md) | The third host to fail a checksum in one job got no probation, and marked no other job. |
| [OP10](op10-an-interrupted-copy-stayed.md) | A prune never removed an interrupted copy of a later step. |
| [G29](g29-a-mark-through-an-export.md) | A job that began from a marked export had no mark. |
