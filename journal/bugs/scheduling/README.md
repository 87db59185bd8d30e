# Health, scheduling and leadership: bugs

| Ids | What went wrong |
|---|---|
| [A7](a7-a-leader-without-hosts.md) | A leader that was cut off from the hosts, but not from the store, led for ever. |
| [K6](k6-a-lossy-host.md) | A host that lost a quarter of its packets could stall a job for 40 s. |
| [K9](k9-memory-of-a-killed-process.md) | A killed job's memory was not counted while a hung mount kept it. |
| [L1, L5, L9](l1-l5-l9-which-hosts-suit-a-job.md) | Which hosts suit a job was decided in several places, and partly for the whole pool. |
| [L2](l2-a-dropped-report.md) | A job that printed hung for good after a short pause of the server. |
| [L3](l3-a-large-job-starves.md) | A large job starved among smaller jobs with slow steps. |
| [L4](l4-preempted-before-a-saved-step.md) | Jobs that needed over 30 minutes to save a step preempted each other for ever. |
| [L6](l6-a-python-that-does-not-start.md) | A host whose Python did not start stalled a PyTorch job for good. |
| [L8](l8-data-on-a-few-hosts.md) | A job whose data was on a few hosts of many never found them. |
| [L10](l10-one-host-keeps-killing.md) | A PyTorch job failed because one machine kept killing its process. |
| [L11](l11-a-lost-host-waits-for-another-job.md) | A job that could not shrink waited minutes for a lost host. |
| [L12](l12-a-bystander-is-set-aside.md) | A healthy host was set aside in place of the sick one, which the job then had to use. |
| [L13](l13-long-steps.md) | With steps of several seconds, a slow part or a dead link uses up the 30 s. |
| [L14](l14-a-link-narrow-from-the-start.md) | A narrow link to a host that only kept copies was never found if it was narrow from the job's start. |
| [L17](l17-blamed-for-a-shared-slowdown.md) | A healthy machine was left out when all hosts slowed down alike. |
| [L18](l18-the-time-without-experts.md) | `status` understated how long experts were out of service. |
| [N6](n6-healed-processor-stays-out.md) | A healed host stayed out if all machines had become slower meanwhile. |
| [N11](n11-changing-places-with-a-full-disk.md) | A job that had filled its disks took another job's hosts, and that job was moved onto the full disks. |
| [N12](n12-disks-slow-alike.md) | When all disks were slow alike, the host with the most to write was set aside. |
| [N170](n170-the-wrong-server-leads.md) | A server that lacked hosts which a job needed led for as long as the cut lasted. |
| [N171](n171-a-new-leader-dates-the-fault.md) | After a change of leader, `serving_seconds` left out the time that the change took. |
| [N322](n322-no-fast-third-disk.md) | A job on two hosts is slow if every other disk is. |
| [N400 and N401](n400-n401-needless-changes-of-leader.md) | A host that died or lost packets changed the leader. |
| [N402](n402-standing-still-for-disks-that-are-slow-alike.md) | Healthy hosts were left out when a job stood still for disks that were slow alike. |
| [N461](n461-two-faults-and-two-pauses.md) | A PyTorch job saved nothing for 30.8 s after two faults at once. |
| [N482](n482-a-slow-host-while-a-model-loads.md) | A job waited for a slow host that was loading its PyTorch model. |
| [N521 and N522](n521-n522-listings-of-hosts-in-backoff.md) | A job did not start while it needed a slow host in backoff. |
| [N523](n523-an-early-save-set-the-pace.md) | A save that came early set a job's pace, and a healthy host was left out. |
| [N547](n547-as-many-hosts-but-others.md) | A leader stayed although only a standby with as many hosts could run a job. |
| [N566](n566-a-host-that-thaws-changes-the-leader.md) | A host that thawed could change the leader. |
| [N596](n596-forgetting-a-host-that-has-just-stopped.md) | `drain --forget` refused a host that had just been stopped. |
| [N780](n780-a-disk-with-more-to-do.md) | A disk that had more to do was left out while all syncs took seconds. |
| [N781](n781-hosts-stay-with-a-deposed-leader.md) | Hosts stayed for seconds with a leader that had lost its lease. |
| [N782 and N783](n782-n783-a-slow-host-hides-dead-links.md) | A slow host made dead links cost further restarts. |
| [N805, N806](n805-n806-the-leader-and-a-jobs-files.md) | The choice of a leader ignored where a job's files are. |
| [N862](n862-a-host-with-many-files-misses-its-heartbeats.md) | A host with many files missed its heartbeats. |
| [N920](n920-a-model-that-starves-its-own-host.md) | A healthy host was left out because the model that it loaded had many threads. |
| [N1080](n1080-a-job-hops-between-disks-that-tire.md) | A job hopped between disks that are slow only under load. |
| [N1160](n1160-two-servers-with-one-id.md) | Two servers with one id took the lease from each other for ever. |
| [N1186](n1186-a-full-disk-in-the-shares.md) | One full disk starved a job, while another user's job took all the good hosts. |
| [N1189](n1189-a-new-leader-forgets-slow-hosts.md) | A new leader forgets which hosts were set aside as slow. |
| [N1195](n1195-forwarding-to-an-old-address.md) | A server forwarded requests to the address in a lease that nobody renewed. |
| [N1197](n1197-a-full-disk-that-no-job-tries.md) | A full disk still starved a job while a small job ran elsewhere. |
| [N1198](n1198-one-disk-too-slow-to-bear.md) | A job bore a disk with syncs of 7 s because its other disk was faster. |
| [N1199](n1199-forwarding-to-another-pool.md) | A standby that was cut off from etcd forwarded requests to another pool. |
| [N1261](n1261-full-disks-that-a-third-job-holds.md) | A healthy job was moved onto full disks that a third job held. |
| [Three losses](stalled-after-three-losses.md) | A job that lost three hosts within a step was shown as stalled, although it made progress. |
| [CL1, CL12](cl1-cl12-sizing-under-the-lock.md) | One job file kept the whole pool down. |
| [CL17, RN22, RN27](cl17-rn22-rn27-sets-were-not-probed.md) | A job with one of `eval.sets` on a hung mount kept taking other jobs' hosts. |
| [SU19](su19-submitted-again-and-again.md) | A user who kept submitting a job again kept the pool. |
| [Successor](a-successor-replaced-as-it-begins.md) | A successor was replaced just as it began, and the job restarted. |
| [SV6, OR2](sv6-or2-a-resize-discards-steps.md) | Submitting a job again discarded all steps since its last save. |
| [OR24](or24-a-join-discards-steps.md) | The first host of a second rack discarded all unsaved steps when it joined. |
| [OR15](or15-a-new-spot-host-inherits-a-drain.md) | After a change of leader, a new spot host inherited an old drain. |
| [DB9](db9-hosts-blamed-for-a-frozen-server.md) | A frozen server reported that its hosts were lost. |
| [E26](e26-one-user-fills-the-disks.md) | One user's finished jobs left no room for another's. |
| [RD3](rd3-the-end-of-a-drain-discards-steps.md) | `drain --undo` of a second rack's host discarded all unsaved steps. |
| [SP8](sp8-a-job-that-needs-all-memory.md) | A job that needed the memory of all its hosts failed when one restarted. |
| [SV7, OR10, OR8, OR9, OR22](sv7-or10-or8-or9-or22-the-hosts-for-copies.md) | Each part had its own idea of the hosts that a job needs for its copies. |
| [SV9](sv9-waiting-for-room-that-is-there.md) | After a pause, a job waited for disk space that it had. |
| [SV10](sv10-kept-out-by-its-own-leftovers.md) | The leftovers of a first save kept their job from starting. |
| [CI5](own-code-that-loops-on-one-host.md) | A job whose own code looped on one host at a time never failed. |
| [OR18](or18-a-leader-that-cannot-call-the-hosts.md) | A leader that could not call the hosts kept its lease. |
| [SU1](su1-most-disks-full.md) | With most disks full, an unfinished job could be neither cancelled nor deleted. |
| [OR20](or20-one-host-of-two.md) | One host of two shows no running job if the server died with the other (open). |
| [SZ2](sz2-links-that-the-job-fills.md) | Sound hosts were set aside one after another for links that the job itself filled. |
| [SP7](sp7-the-host-with-the-head.md) | The sound host with a pipeline's head was set aside as slow. |
| [E36](e36-a-first-step-behind-a-narrow-link.md) | A job on two hosts kept a narrow link, and did not say why it saved nothing. |
| [E49](e49-all-processors-slow-down.md) | A slight delay was blamed when all processors slowed down. |
| [E46](e46-a-capped-link.md) | A capped link passed a test that no sound link could finish either. |
| [E43, E44, E47](e43-e44-e47-seeds-that-miss-limits.md) | Seeds missed their limits of time, and nothing told them from hangs (partly open). |
| [SN1](sn1-a-narrow-link-between-two-racks.md) | A job on two machines keeps its narrow link in a pool of two racks (open). |
| [SN2](sn2-the-memory-of-a-second-softmax.md) | An admitted job with long sequences failed for memory. |
| [Repeated steps](steps-repeated-after-a-submission.md) | A submission with other settings repeats more than two steps (open). |
| [Slow beside dead](a-slow-link-beside-dead-ones.md) | A slow link beside dead ones is no longer found first (open). |
| [KP1](kp1-a-saved-job-waited-for-a-new-reserve.md) | After the upgrade, a saved job waited for good for memory that it had not needed. |
| [SN1](sn1-a-narrow-link-between-two-racks.md) | A job on two machines kept its narrow link in a pool of two racks. |
| [SN2](sn2-the-memory-of-a-second-softmax.md) | An admitted job with long sequences fails for memory (open). |
| [Repeated steps](steps-repeated-after-a-submission.md) | A job trained on between its last save and the order that ended it. |
| [Slow beside dead](a-slow-link-beside-dead-ones.md) | A slow host explained a dead link only if that was the first to be reported. |
| [LG2](lg2-queued-beside-idle-spot-hosts.md) | A job that had lost three spot hosts stayed queued beside idle ones. |
| [LG3](lg3-a-slow-holder-of-frozen-weights.md) | An idle host that only had frozen weights set a job's pace (open). |
| [Busy disks](sound-hosts-with-busy-disks.md) | Sound hosts are left out when all disks slow down at once (open). |
| [Narrow heads](a-threads-memory-with-narrow-heads.md) | The planner counted too little memory for a thread. |
| [ST5](../../decisions/scheduling/time-spent-awake.md) | A leader that had stood still set its hosts aside, and a pause of the whole machine ended its term. |
| [A slow task](a-hand-over-behind-a-slow-task.md) | A hand-over was given up while a slow task held a host's thread. |
| [Overshadowed links](sound-links-beside-a-very-narrow-one.md) | Sound links were set aside with a very narrow one. |
| [The end of a large save](sound-disks-at-the-end-of-a-large-save.md) | Sound hosts were left out, and a finished step was lost, because one disk took 10 s longer. |
| [Silent links](silent-links-at-a-steps-turn.md) | On 128 machines, sound links seemed cut at every step's turn, and no step was saved. |
| [A generation that gave up](a-lot-of-a-generation-that-gave-up.md) | A job waited 60 s for the lot of a trainer that had been dropped. |
| [Breaches](a-breach-cost-a-day.md) | One breach of the memory limit cost a day of the slowest plan, and two failed the job. |
| [G33, G58](g58-a-longer-timeout-in-place-of-a-fix.md) | A dead link held up 128 hosts for over 30 s, since a longer timeout stood in place of a fix. |
| [MA1, MA2](ma1-a-narrow-link-on-whole-layers.md) | A narrow link and a slow disk were left out late, and faults were dated late. |
| [CN3](cn3-the-pace-of-other-saves.md) | After `save.every` was raised, a sound job was stalled, and a pause discarded its steps. |
| [CN1, CN17, RC16](cn1-cn17-rc16-reservations-and-the-cap-on-hosts.md) | Reservations grew or were not met, and a cap on hosts was passed. |
| [CN2, CN6, CN9](cn2-cn6-cn9-ways-past-the-bounds-on-disk.md) | Forks, equal files, more copies and revoked users passed the bounds on disk, and sound jobs waited for good. |
| [A long queue](a-long-queue-slowed-the-running-jobs.md) | Submissions to a long queue slowed the running jobs to a sixth. |
| [A sync of the job](a-sync-that-only-the-job-waited-for.md) | A job stayed on slow disks if only its own process was syncing. |
