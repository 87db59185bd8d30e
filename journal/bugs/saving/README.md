# Saving, repair and forks: bugs

| Ids | What went wrong |
|---|---|
| [C15](c15-repeating-a-fork.md) | Once its parent had trained on, a fork's own command made a second fork. |
| [C17](c17-fork-on-one-host.md) | `fork --hosts 1` in the folder of a `run` waited for ever. |
| [D1, G1, G5](d1-g1-g5-equal-files.md) | A host removed both copies of a file that the saved step still needed. |
| [D2, D2b](d2-copies-in-one-rack.md) | After a rack had been away, a running job kept both copies in the other rack for good. |
| [D8](d8-drain-during-an-import.md) | `drain` let hosts go that had every copy of a restore in progress. |
| [D9](d9-kept-step-with-a-log.md) | A kept step with a gradient log was garbage collected while two hosts were late. |
| [D10](d10-keep-every-raised.md) | Raising `save.keep_every` removed the newest step that the old value had kept. |
| [D12](d12-page-cache.md) | `verify` and the scrubber read the page cache, and passed a copy that was damaged on the disk. |
| [D13](d13-a-gap-in-the-history.md) | A job that had lost one file of its history could be neither archived nor forked. |
| [D14](d14-disk-that-cannot-sync.md) | Manifests and history were never copied off a disk that could be read but not synced. |
| [D15](d15-surplus-copies.md) | A rolling restart filled the disks with surplus copies for good. |
| [D17](d17-submitting-a-fork-again.md) | No fork could be submitted again, so a restored one could not be pointed at its data. |
| [D18](d18-delete-in-a-stopped-folder.md) | `delete` in a stopped folder freed nothing. |
| [G3, G4](g3-g4-long-entries.md) | With a gradient log and a high `save.every`, a large job never saved a step. |
| [K1](k1-late-removal.md) | A late removal took the files of a fork that was confirmed. |
| [K2](k2-restore-and-power-cut.md) | Files that a restore has put back are lost in a power cut (narrowed, and then closed by refusing it). |
| [N71](n71-unwitnessed-commit-hides-the-job.md) | A job had no status if the disks filled during its commit. |
| [N80](n80-export-of-lost-weights.md) | An export of lost shards waited for a minute, and blamed the connection. |
| [N120](n120-a-small-disk-in-another-rack.md) | A small disk in another rack ended a job's generation every few seconds, for good. |
| [N123](n123-history-too-long-to-send.md) | A file of the history above 2 GiB was taken for a cut link. |
| [N124](n124-rack-lost-as-another-returns.md) | A job was lost with its rack during the first seconds after another rack had returned. |
| [N581](n581-a-deleted-job-blocks-a-drain.md) | A deleted job kept hosts from being drained for good. |
| [N584](n584-a-forks-first-step.md) | A fork lost the kept step that it had started from. |
| [N585](n585-a-drain-that-was-undone-meanwhile.md) | `drain` let hosts go that had every copy of a job. |
| [N591](n591-a-fork-with-more-copies.md) | A fork was confirmed with fewer copies than it had asked for. |
| [N592](n592-a-job-that-no-longer-fits.md) | A job was refused for the disk space that it had taken itself. |
| [N593, N594](n593-n594-an-id-with-later-files.md) | A restored job or a fork had no status for good. |
| [N597](n597-a-job-at-rest-on-a-step-that-was-saved-twice.md) | A job at rest lost a step that had been saved twice. |
| [N598](n598-a-damaged-shard-of-an-uncommitted-step.md) | A damaged shard of a step that was never committed left a job without a status. |
| [N599](n599-syncs-of-ten-seconds.md) | A job waited while the hosts with both copies of a file took 8 to 18 s for a sync. |
| [N663](n663-no-status-on-full-disks-after-a-restart.md) | With full disks, a restart of the server left a stalled job without a status. |
| [N803, N804](n803-n804-syncs-of-ten-seconds-by-two-more-routes.md) | A job still waited for two hosts whose syncs take 10 s. |
| [N811](n811-kept-steps-behind-a-lost-one.md) | Whole kept steps could not be read once the job's newest step was lost. |
| [N816](n816-a-fork-of-a-damaged-record.md) | A fork took over the damage of its parent's record. |
| [N824](n824-disks-that-cannot-sync.md) | Jobs were called lost while their disks only refused to sync. |
| [N825](n825-kept-steps-behind-a-lost-manifest-are-not-repaired.md) | The kept steps behind a lost manifest were never repaired. |
| [N826](n826-kept-steps-behind-a-damaged-manifest.md) | Kept steps could not be read if every copy of the newest manifest was damaged. |
| [N828](n828-a-kept-step-that-no-file-proves.md) | A job hung for good if a kept step was the newest that was left of it. |
| [N840](n840-a-late-resume-removes-new-files.md) | A late `resume` removed the files of a running job. |
| [N845](n845-a-disk-returns-with-a-step-that-was-given-up.md) | A disk that returned with a part of a lost step stalled a healthy job. |
| [N848](n848-a-pool-with-many-files.md) | With a quarter of a million files, repair stopped and the leader lost its hosts. |
| [N851 to N853](n851-n852-n853-a-lost-step-returns.md) | More ways in which a lost step returned and harmed the job. |
| [N854](n854-a-run-that-no-revision-can-end.md) | A job that was running when the disks filled up had no status after a restart. |
| [N856](n856-a-log-without-any-copy.md) | A finished job's log that had lost both copies was never copied again. |
| [N857, N858](n857-n858-kept-steps-and-a-restore-after-a-loss.md) | The fix of N851 could cost a job a kept step, or its newest one. |
| [N901](n901-disks-that-fill-up-one-after-another.md) | A job had no status after a restart if the disks had filled up one after another. |
| [N921](n921-a-finished-job-with-too-many-copies.md) | A finished job that asked for more copies than the pool had hosts kept all of them from being drained. |
| [N943, N955](n943-listings-that-pile-up.md) | With very many files, listings piled up and forks never ended. |
| [N946, N947](n946-n947-lines-that-a-log-lacked.md) | A job's log lacked who had submitted it, and its copies stayed behind. |
| [N993, N994](n993-n994-the-last-disk-with-room.md) | When only one disk had room, a job lost its status, and versions of its log filled that disk. |
| [N995, N996, N998](n995-n996-n998-repair-that-cannot-succeed.md) | Repairs that could not succeed kept the repairer from making missing copies. |
| [N999](n999-hung-reads-hold-up-a-pass.md) | A host whose reads hung held the repairer in one pass for minutes. |
| [N1026](n1026-a-resume-that-removed-nothing.md) | `resume` succeeded, and the job stayed stalled on the parts of its lost step. |
| [N1027](n1027-old-marks-of-damage-give-up-a-step.md) | A whole step was given up because its files had once given read errors. |
| [N1041](n1041-a-scan-that-hangs.md) | One hung scan kept a host from ever listing its files. |
| [N1072](n1072-missing-copies-starve-a-second-rack.md) | Missing copies that could not be made kept other jobs from a second rack. |
| [N1122, N1123](n1122-n1123-forks-that-wait-or-share-a-name.md) | A fork waited for hosts that could not come, and forks that were made at once shared a name. |
| [N1144](n1144-whole-forms-hold-up-repair.md) | Storing the whole forms of a paused job held up all repair. |
| [N1145](n1145-a-hung-listing-is-not-named.md) | A job that waited for a host whose listing hung did not name that host. |
| [N1180, N1181](n1180-n1181-two-more-queues-that-starve.md) | Copies that could not succeed held up those of a lost job, and the removal of surplus copies. |
| [N1183, N1184](n1183-n1184-a-fork-while-history-is-away.md) | A fork that was made while some history was only away lacked it for good. |
| [N1185](n1185-a-fork-while-disks-are-full.md) | `fork` said that data was lost when it could only not be stored. |
| [N1190, N1191](n1190-n1191-two-ways-into-the-reserve.md) | A pause, or a second submission, took a disk's whole reserve. |
| [N1194](n1194-kept-steps-on-fewer-hosts.md) | A job that asked for more hosts than there are kept its steps in the disks' reserve. |
| [N1196](n1196-a-fork-whose-manifest-is-away.md) | A deleted parent's returning history was removed while the fork's manifest was away. |
| [N1260](n1260-one-fault-counted-many-times.md) | One fault of a disk kept its rack without copies for over five minutes. |
| [S11](s11-older-step-without-notice.md) | A job went on from an older step with no notice. |
| [S13](s13-sweep-of-a-fork.md) | The sweep removed the files of a fork whose record was just being written. |
| [S14, L19](s14-l19-short-lived-in-one-rack.md) | The step before the newest was lost with a rack, seconds after the other rack had returned. |
| [MD14, RN17](md14-rn17-tables-in-settings.md) | A table in `--set` did not mean what its dotted keys mean. |
| [SV4](sv4-old-copies-on-a-drained-host.md) | Hosts with a notice handed over nothing while a drained host still had old copies. |
| [SV1, OR1](sv1-or1-a-successor-on-drained-hosts.md) | `drain` released hosts on which a successor then saved a step. |
| [SV2, SV3](sv2-sv3-confirmed-on-leaving-hosts.md) | A step was adopted, and a fork confirmed, with all copies on hosts that were leaving. |
| [SV5, SU2](sv5-su2-one-attempt-to-hand-over.md) | A host was let go after one attempt to hand over, even if that had failed. |
| [SV12](sv12-a-notice-behind-another.md) | A host's notice ran out while it waited behind another host's hand-over. |
| [SU5](su5-old-steps-before-other-jobs.md) | A hand-over spent the notice on one job's old steps, and lost another job whole. |
| [E2](e2-a-spot-host-does-not-use-its-notice.md) | A spot host left without using its notice, and one stable disk then lost the job. |
| [SU3](su3-a-drain-of-the-last-rack.md) | `drain` ignored `save.min_racks`. |
| [SV13, AR16](sv13-ar16-each-spot-host-counted.md) | The log and `verify` called a job whole while `status` counted a missing copy. |
| [SU4](su4-a-scrubber-that-starts-over.md) | The scrubber never reached the last files of a host that kept restarting. |
| [E1](e1-steps-in-one-rack-of-three.md) | A pool of three racks confirmed steps in one rack alone. |
| [E10](e10-one-copy-for-good.md) | A job that was restored on one host kept one copy after others had joined. |
| [RD1](rd1-a-last-step-on-leaving-hosts.md) | A step was committed on two hosts with a notice, too late to be handed over. |
| [RD2](rd2-the-leader-stops-with-the-hosts.md) | SIGTERM for the leader ended all hand-overs, though a standby was there. |
| [RD5](rd5-a-slow-receiver.md) | One staying host with a narrow link made a hand-over lose the job. |
| [OR7, RD4](or7-rd4-one-copy-beside-storage-hosts.md) | A job kept one copy beside hosts that only store. |
| [RD7, RD9, RD10, RD11](rd7-rd9-rd10-rd11-the-default-racks.md) | Drains, forks, new leaders and reasons each had their own count of racks. |
| [Leaving hosts](other-places-that-counted-leaving-hosts.md) | Six more places seemed to count the copies on hosts that leave. |
| [OP7](op7-a-second-copy-for-a-spot-host.md) | A job on the only stable host stalled after a spot host had come and gone. |
| [E60](e60-the-rack-with-the-majority.md) | No test showed that steps outlive the rack with the majority. |
| [BK1 to BK8](bk1-bk8-what-the-fixes-to-hand-overs-broke.md) | The fixes to hand-overs and second copies broke other cases, and left some. |
| [BK5](bk5-a-restart-of-the-only-server.md) | A restart of the only server ended all hand-overs. |
| [BK7](bk7-a-step-left-on-a-spot-host.md) | A step was committed on a stable host with a notice and on a spot host. |
| [BK8](bk8-a-save-took-the-links-of-a-hand-over.md) | A save that could not succeed took the links that the saved step needed. |
| [SV8](sv8-frozen-weights-were-stored-again.md) | Frozen weights were stored again after changes of hosts. |
| [A deleted job](a-deleted-job-held-up-a-drain.md) | A deleted job kept one host of two draining for good. |
| [BK6](bk6-the-only-voter-dies.md) | The death of the only host that is not drained stops the pool (not fixed). |
| [E35](e35-a-successors-links-are-reset.md) | A hand-over was untested against resets, and was given up during an overdue step. |
| [E34](e34-a-fork-did-not-name-the-absent-host.md) | A fork that lacked a host named only a file. |
| [E52](e52-spot-hosts-that-keep-vanishing.md) | A job whose spot hosts kept vanishing saved nothing, and a planned change stalls a job on narrow links. |
| [SZ1, E53](sz1-e53-loading-beside-repair.md) | Loading and repair shared the one link to a lost host's state (partly open). |
| [PR3](pr3-verify-and-the-submission.md) | `verify` never read a job's submission. |
| [NT2](nt2-earlier-hosts-report-no-bytes.md) | During a rolling upgrade, an ample notice discarded unsaved steps. |
| [NT3](nt3-an-older-step-went-first.md) | One job's older step was handed over before another's only stable copy. |
| [ST1](st1-many-notices-at-once.md) | 64 notices at once overflowed the leader's queues, and discarded finished steps. |
| [LG1](lg1-forks-in-a-hand-over.md) | A hand-over sent the state of forks once for each, and lost most of them. |
| [LG4](lg4-whole-forms-in-a-hand-over.md) | A hand-over sent a paused job's step twice, and lost another job. |
| [LG5](lg5-a-notice-during-a-drain.md) | A drain before a notice lost a job that the notice alone saved. |
| [ST4, ST5](st4-st5-spot-hosts-stood-in-for-stable-ones.md) | Spot hosts stood in for the stable hosts that three copies need, and a step was lost. |
| [ST2, ST3](st2-st3-second-copies-filled-the-stable-disks.md) | Second copies drifted onto the stable hosts, and the job stood for good. |
| [Restarts](restarts-outgrew-the-admitted-room.md) | Restarts stored a step again, tried the stable hosts in turn, and outgrew the admitted room. |
| [Unfound damage](a-leaver-trusted-an-unread-copy.md) | A stable host left with the only good copy, since nobody had reread the other. |
| [Readers](readers-without-a-gap-held-all-garbage.md) | Readers that followed each other without a gap held all of a job's garbage. |
| [Unsynced leaver](a-notice-on-a-disk-that-cannot-sync.md) | A host whose disk could not sync left with the last content of its files. |
| [Repeated copy](a-copy-was-repeated-as-it-arrived.md) | A hand-over repeated a copy that was about to arrive, and lost a job. |
| [Just fit](a-notice-that-the-bytes-just-fit.md) | A notice that the state's bytes just fit lost the job. |
| [Moving copies](a-reader-missed-a-moving-copy.md) | `verify` and forks missed the copies that moved while they ran. |
| [Staggered notices](a-notice-a-moment-after-a-partners.md) | A notice that came a moment after a partner's lost a job that was being drained. |
| [Leftover step](a-refusal-named-a-leftover-step.md) | A refused `resume` named a leftover step, and not the kept one. |
| [CP5](cp5-a-put-scanned-the-disk.md) | With `--disk-mib`, storing a file looked at all the others, and a notice lost kept steps. |
| [CP8](cp8-partial-files-filled-the-disk.md) | The partial files of interrupted saves filled the disk. |
| [LM3, LM6, G33](lm3-g33-a-receiver-took-in-everything.md) | A stable host's memory grew with its senders, and one silent connection ended a save. |
| [CP1, TA5, TA6](cp1-a-release-while-no-receiver-was-connected.md) | Hosts left with their last copies if no receiver was connected in that instant. |
| [CP3](cp3-a-spot-host-trusted-an-unread-copy.md) | A spot host left with the only good copy. |
| [CP4](cp4-whole-forms-that-a-step-needs.md) | Whole forms that stood in for a broken log were not counted. |
| [CP6, G4](cp6-copies-on-time-were-sent-again.md) | Copies that were on time were sent again, and then none was. |
| [CP7](cp7-history-before-the-state.md) | A hand-over sent old history before the state. |
| [CP9](cp9-a-hand-over-waited-for-every-listing.md) | No copy began until every host had listed its files. |
| [RC15](rc15-a-log-on-spot-hosts-alone.md) | A job's log stayed on spot hosts alone. |
| [Taken links](what-took-a-leavers-link.md) | Other work took the leavers' links around a fault. |
| [TE1, TE6, TC5](te1-te6-tc5-holes-in-the-new-release-rule.md) | Holes that remained after the fixes of CP1 and CP9. |
| [G8, E1](g8-a-returning-rack-lost-its-last-step.md) | A step was adopted in one rack, and a returning rack lost its last step. |
| [G2, TC8, TE8](g2-tc8-te8-three-lost-hand-overs.md) | Nothing was handed over without a leader, from a disk with slow syncs, or to a host that was being restarted. |
| [Unheard notice](a-notice-that-the-leader-had-not-heard.md) | A leaver was let go onto a partner whose notice was still on its way. |
| [Idle links](links-that-idled-or-sent-twice.md) | A leaver's link idled, or carried the wrong thing. |
| [TK3](tk3-a-hand-over-waited-for-each-sync.md) | A hand-over waited for each of its receivers' syncs. |
| [OP4, OP5](op4-op5-admitted-jobs-that-stood-still.md) | An admitted job stood still while it was archived, or at its last step. |
| [Kept steps](manifests-grow-with-the-kept-steps.md) | The manifests of kept steps grow with the square of their number. |
| [Six hand-overs](six-hand-overs-that-were-lost-after-the-fixes.md) | Partners left a receiver that restarted with a part of their state. Five other lost hand-overs are open. |
| [An old count](a-stop-that-trusted-an-old-count.md) | A fleet was stopped on an old count of its copies. |
