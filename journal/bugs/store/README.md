# The metadata store and the register: bugs

| Ids | What went wrong |
|---|---|
| [A2](a2-expected-hosts.md) | Most ways to start a pool did not say how many hosts to expect. |
| [A4](a4-restored-folders-vote.md) | Hosts with restored folders voted. |
| [A8](a8-store-and-one-host.md) | Losing the store and one host stopped a job on two hosts until an operator came. |
| [A10](a10-unsaved-revocation-shown.md) | The list of users showed a revocation that was not stored. |
| [A11](a11-lost-while-catching-up.md) | A whole job was reported as lost for a moment after the store had gone back. |
| [D3, D7, K2](d3-d7-k2-whose-a-folder-is.md) | Nothing said whose a folder was. |
| [K4](k4-only-256-jobs.md) | Only the 256 newest jobs were remembered when the store was lost. |
| [L7](l7-wiped-host-has-no-vote.md) | After a wipe, losing the store and one host stopped the job until an operator came. |
| [N1, N2, N3](n1-n2-n3-outside-the-fault-model.md) | Histories in which no leader can see that the store went back. |
| [N4, N200](n4-n200-drain-without-a-quorum.md) | A drain that was given without a quorum was in the store alone. |
| [N5](n5-late-commit.md) | A late commit added a step to a paused job. |
| [N20](n20-hosts-that-joined-after-a-backup.md) | Restored hosts answered for those that had joined after the backup. |
| [N42](n42-orders-fill-the-store.md) | A stream of orders could fill etcd with revisions of the register. |
| [N81](n81-a-step-after-a-second-pause.md) | A step was adopted after `pause` had answered. |
| [N100](n100-one-disk-as-a-quorum.md) | One old disk answered for a pool that had been mostly down. |
| [N101](n101-an-order-that-changes-nothing.md) | An order without an answer undid a later one that seemed to change nothing. |
| [N103](n103-refused-revisions-outrank.md) | Revisions that one disk took outranked a later, confirmed one. |
| [N110](n110-an-unmarked-folder-of-another-pool.md) | A folder that an earlier version wrote for another pool was taken for this pool's. |
| [N122](n122-job-list-on-a-full-disk.md) | A disk at its `--disk-mib` refused the register's list of jobs. |
| [N142](n142-failed-forks.md) | Forks that failed while a host was away made the register grow without bound. |
| [N201, N361](n201-own-damaged-folder-refused.md) | A pool refused its own host if that had no sound identity and a damaged revision. |
| [N300](n300-a-late-swap.md) | An earlier leader's order could reach the store after a later one was confirmed. |
| [N301, N302](n301-n302-what-failed-requests-left.md) | Failed forks and refused submissions left keys behind without bound. |
| [N320](n320-a-step-that-was-given-up.md) | A job was lost to the commit of a step that had been given up. |
| [N321](n321-drains-that-came-back.md) | Drains came back or were undone after the fixes of N4 and N103. |
| [N323](n323-late-removal-of-an-adopted-step.md) | A late removal took the files of a step that the next leader had adopted. |
| [N360](n360-a-late-swap-before-the-witness.md) | An order that found its job unwitnessed did not stop an earlier leader's swap. |
| [N440, N441 and N442](n440-a-step-that-was-given-up-comes-back.md) | A step that had been given up came back. |
| [N460](n460-hosts-during-a-rebuild.md) | `hosts` shows a drained host as idle while a lost store waits to be rebuilt. |
| [N483](n483-the-queue-lists-an-unconfirmed-job.md) | The queue lists a job whose submission no disk holds. |
| [N545](n545-another-pools-job-under-the-same-id.md) | Another pool's folder with no identity was admitted if its ids were this pool's. |
| [N560 to N563](n560-more-ways-back-for-a-step-that-was-given-up.md) | Four more ways to lose a job to a step that had been given up. |
| [N580](n580-a-flipped-bit-in-etcd.md) | One flipped bit on one etcd member gave a job other weights. |
| [N582, N583](n582-n583-orders-judged-on-a-view.md) | `delete`, `pause` and `cancel` were judged on a view of the job. |
| [N586](n586-a-standby-after-a-shrink.md) | After a pool had shrunk, the next leader waited for the forgotten hosts. |
| [N660 to N662](n660-a-step-that-was-passed-over.md) | A job was lost to a step that had been passed over without a fence. |
| [N664](n664-a-job-that-waits-for-its-saved-step-is-not-fenced.md) | A job that waits for its saved step could still be lost to a step that was passed over. |
| [N665](n665-a-step-that-a-resume-gave-up-comes-back.md) | A step that `resume` gave up came back with an old store. |
| [N819, N820](n819-n820-steps-without-a-submission.md) | The steps of a job that had lost its submission were not safe. |
| [N831](n831-another-user-claims-a-lost-job.md) | Any user who knew its job file could take a job that had lost its submission. |
| [N842](n842-expected-hosts-after-growth.md) | A server that restarted after the pool had grown expected too few hosts. |
| [N843, N844](n843-n844-hosts-without-a-disk.md) | A pool waited for hosts that had no disk. |
| [N849](n849-a-fork-takes-the-id-of-a-lost-job.md) | A fork could take the id of a job that waited to be submitted again. |
| [N855](n855-the-id-of-a-lost-job-while-hosts-are-away.md) | Another job took the id of a lost job while the hosts with its manifests were away. |
| [N866](n866-a-step-in-doubt-with-many-records.md) | With `save.every` over 128, a step in doubt was never computed again. |
| [N891](n891-a-forget-that-gives-the-quorum.md) | The `forget` that gave a leader its quorum could get 503. |
| [N922](n922-witnesses-whose-syncs-take-ten-seconds.md) | A new leader never heard a witness whose syncs took 10 s. |
| [N942](n942-a-lost-job-whose-owner-is-not-known.md) | Any user could take a lost job whose owner was not listed, and `fork` did not ask. |
| [N944, N954](n944-n954-a-fork-that-is-lost-at-once.md) | A fork that lost its submission early lost its first step. |
| [N997](n997-a-rebuild-in-quadratic-time.md) | The rebuild of a lost store took quadratic time in the number of jobs. |
| [N1024](n1024-the-id-of-a-lost-job-whose-manifests-give-errors.md) | Another job took the id of a lost job while its manifests gave read errors. |
| [N1082](n1082-a-rebuild-with-half-of-the-disks-slow.md) | A store was not rebuilt while half of the hosts had syncs of 10 s. |
| [N1182](n1182-two-stores-at-once.md) | A server that is cut off together with its store goes on answering after that store has been replaced. |
| [S1, A1](s1-a1-orders-on-no-disk.md) | Orders were confirmed that were on no disk. |
| [S2](s2-revocation-on-no-disk.md) | A revocation was confirmed that no disk had. |
| [S3, A3](s3-a3-drain-forgotten.md) | A confirmed drain was undone when the store was lost. |
| [S4, A2](s4-a2-empty-store.md) | An empty store denied every job, and let another job take an id. |
| [S5](s5-unconfirmed-order-wins.md) | An order that was never confirmed undid a later cancel. |
| [S6](s6-late-swap.md) | A swap that arrived after the store went back took a shown step away. |
| [S7](s7-leftover-generation.md) | A leftover file of a higher generation took the newest step away. |
| [S8, A6](s8-a6-step-after-a-pause.md) | A step was added after `pause` had answered, and later taken back. |
| [S9, A5](s9-a5-one-old-disk.md) | One old disk and one absent host showed an earlier step. |
| [S10](s10-another-saved-at.md) | A shown step was computed again and got another record. |
| [S12](s12-cancel-while-in-doubt.md) | A job that was cancelled while it waited for a holder had no status for good. |
| [SV11, OR3](sv11-or3-drained-voters.md) | `drain` released voters that the pool needed. |
| [OR19](or19-a-rack-that-dies-by-degrees.md) | A rack whose hosts died a moment apart took the majority with it. |
| [OR16](or16-a-forgotten-spot-host.md) | Forgetting a spot host lowered `--expect-hosts`. |
| [E20](e20-two-stores-and-a-restarted-host.md) | With two stores, a revoked token still worked. |
| [RD6](rd6-one-stable-host-after-a-drain.md) | No order was confirmed after a drain down to one stable host. |
| [RD8](rd8-forgetting-a-spot-host-again.md) | A repeated `drain --forget` of a spot host failed under the next leader. |
| [E9](e9-orders-without-a-majority.md) | A drain was confirmed without a majority. |
| [E3, E4, E6](e3-e4-e6-what-no-host-can-see.md) | Three faults that come from outside the pool (not fixed). |
| [E59](e59-late-writes.md) | Random seeds no longer caught a commit without fencing. |
| [No id](witnesses-of-a-job-without-a-record.md) | Wiped witnesses answered for a job whose submission turned up later. |
| [E37](e37-votes-of-new-hosts.md) | New hosts were shown before they had votes, and a minority gets 503. |
| [E41](e41-records-of-a-step-in-doubt.md) | A step in doubt with over 64 MiB of records waits for its holder (open). |
| [No id](a-host-with-a-live-hosts-id.md) | A host that started with a live host's id took its place. |
| [No id](a-forced-deletion-before-any-failed-order.md) | On full disks, `delete --force` worked only after another order had failed. |
| [E38](e38-revoked-tokens.md) | Revoked tokens used up the register for good. |
| [No id](a-first-step-in-doubt.md) | A first step that an absent host had was called lost. |
| [WD5](wd5-concurrent-forced-deletions.md) | Concurrent forced deletions deleted a paused job. |
| [No id](a-late-revision-taken-for-a-loss.md) | A new leader announced a loss of a store that had lost nothing. |
| [WD4](wd4-a-namesake-after-a-pause.md) | A refused namesake took a paused host's place. |
| [A thawed leader](a-thawed-leader-read-its-successors-revisions.md) | After a rollback of the store, it showed an older step than its successor had. |
| [No id](a-view-from-before-a-loss-was-found.md) | A leader confirmed a view that it had just found to be old. |
| [A lost majority](forgetting-a-majority-in-one-command.md) | `drain --forget` with two hosts waited for the first, and never named the second. |
| [RC4, RC5, TA7 to TA9](rc4-rc5-attempts-outrank-confirmed-revisions.md) | Revisions that one disk took outranked confirmed ones. |
| [RC10, RC14, TA3](rc10-rc14-attempts-undo-later-orders.md) | An attempt that got 503 undid a later order. |
| [RC17](rc17-a-deposed-leaders-refusal.md) | A deposed leader said that the pool had gone back. |
| [G12, G54](g12-g54-a-clone-of-the-store.md) | A clone of the store confirmed orders while the original's leader still answered. |
| [RC11, RC12, G7, TA1, TA10](rc11-rc12-disks-that-were-not-heard.md) | A step was given up while its holders were only away. |
| [UB5, UB5b](ub5-an-attempt-outranks-a-mark.md) | An order that got 503 outranked a later mark or failure. |
| [TF2, TF9b](tf2-tf9b-the-head-passes-for-confirmed.md) | An attempt was shown while the hosts that could contradict it were away. |
| [No id](a-shown-step-moves-off-a-full-disk.md) | A step that was shown moved off a full disk, and the job went back by one step. |
| [TA4](ta4-a-rollback-goes-unnoticed.md) | `Trimtab-Revision` misses a rollback of the whole pool (open). |
| [TF1 to TF9](tf1-attempts-in-an-old-store.md) | An attempt that got 503 won with an old store, and two faults of the new order of revisions (partly open). |
