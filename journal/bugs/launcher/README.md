# The launcher and etcd: bugs

| Ids | What went wrong |
|---|---|
| [C1, C5](c1-c5-copied-clusters.md) | A copy of a cluster's folder was that cluster, and a folder without its layout was not. |
| [C7](c7-pids-of-another-namespace.md) | `cluster down` signalled the pids of another namespace. |
| [K3](k3-recent-backup-of-a-member.md) | A backup of an etcd member's last two seconds could vote (fixed for folders; single files remain). |
| [L15](l15-founding-member-killed.md) | Killing the member that began a new store wedged the pool. |
| [L16](l16-clock-set-back.md) | After the clock was set back, etcd's members took their own disks for copies. |
| [N520](n520-member-exits-while-it-joins.md) | `trimtab etcd` exited if it could not reach the others while it joined. |
| [N620](n620-a-failed-slurm-node.md) | On Slurm, a host whose machine failed was never started again. |
| [N621, N622](n621-n622-a-start-without-one-machine.md) | One dead machine kept a pool from starting. |
| [N623](n623-a-setting-that-etcd-rejects.md) | A setting that etcd rejects made every member give up its disk. |
| [N624](n624-members-that-are-no-longer-listed.md) | Members that were taken out of `--members` kept their votes. |
| [N626, N627](n626-n627-a-stopped-cluster-on-a-full-disk.md) | A stopped cluster on a full disk could not be read or freed. |
| [N628](n628-run-after-delete.md) | After `delete`, the folder of a `run` took no job again. |
| [N700, N701](n700-n701-etcd-settings-and-the-check-of-a-disk.md) | The operator's etcd settings reached the check of a disk. |
| [N702, N703](n702-n703-a-released-host.md) | A released host took another's machine. |
| [N750](n750-a-nearly-full-disk-cost-etcd-its-majority.md) | A start on a nearly full disk cost etcd its majority. |
| [N751](n751-lost-machines-and-a-start-without-its-backend.md) | With `control/live` lost, a start without `--on` took the hosts from their machines. |
| [N752, N753, N754](n752-n753-n754-the-ballast-of-a-grown-etcd.md) | The ballast was too small once etcd had grown, or was gone after a restart. |
| [N755](n755-a-lost-layout-and-a-start-without-host-disks.md) | With the layout lost, a start without `--host-disks` bound the pool to empty disks. |
| [N810](n810-a-new-host-takes-anothers-room.md) | A new host took the room of a host that is bound to its machine. |
| [N823](n823-a-copy-with-links-to-the-disks.md) | A copy of a cluster shared the disks that its links led to. |
| [N841](n841-a-start-without-its-backend.md) | A start without `--on` took the hosts from their machines. |
| [N846](n846-a-link-to-etcds-data.md) | The check of an etcd member's disk ran on the disk itself, through a link. |
| [N847](n847-the-machines-of-a-pool-that-lost-control.md) | After `control/` was lost, hosts started on other machines. |
| [N863](n863-two-requests-for-recovery.md) | The second of two `recover-etcd` commands reported a majority that did not exist. |
| [N864](n864-a-run-dropped-the-archive.md) | `trimtab run` in a pool's folder turned its archive off. |
| [N865](n865-stale-seals-on-a-full-disk.md) | An etcd member on a full disk stopped renewing its seals. |
| [N945](n945-a-copy-whose-original-was-moved.md) | A copy of a cluster took the disks of an original that had been moved. |
| [N990](n990-other-disks-after-a-lost-layout.md) | With the layout lost, a wrong `--host-disks` bound the pool to empty disks. |
| [N991, N992](n991-n992-a-run-in-a-pools-folder.md) | `trimtab run` in a pool's folder dropped its data roots, and did not archive its last step. |
| [N1002](n1002-a-renewed-certificate-for-etcd-was-never-read.md) | A renewed certificate for etcd was never read. |
| [N1062](n1062-hard-links-to-a-moved-original.md) | A copy of hard links started once its original had been moved. |
| [UP5, SU9](up5-su9-the-disks-of-spot-hosts.md) | The disks of a local pool's spot hosts were left unread or forgotten. |
| [EX17, SU12](ex17-su12-sigterm-to-every-process.md) | SIGTERM to every process of a run saved nothing. |
| [UP2, TL14](up2-tl14-flags-that-were-dropped.md) | Naming one flag dropped another. |
| [UP6](up6-a-copy-at-its-originals-port.md) | A copy of a pool took its original's port. |
| [TL15, TL16](tl15-tl16-an-old-token-and-no-python.md) | The listing had an old token, and the manual confused two flags. |
| [OP5](op5-a-stop-without-the-supervisor.md) | A stop without a new supervisor saved nothing. |
| [UP3, NT1](up3-nt1-growing-a-shrunk-pool.md) | Growing a pool that was once shrunk restarted every process. |
| [UK1](uk1-going-back-to-the-last-release.md) | The last release opened a newer pool, and called its jobs lost. |
| [CA1](ca1-slurm-signals-twice.md) | Under Slurm, a time limit or a preemption ended a host at once. |
| [CA2](ca2-stable-hosts-on-a-late-spot-node.md) | On Ray, stable hosts were placed on a spot node that joined while they waited. |
| [CA3, CA7](ca3-ca7-a-host-away-from-its-disk.md) | On Slurm, a host did not return to the machine with its disk. |
| [CA4](ca4-the-memory-of-a-slurm-step.md) | A host on Slurm offered the whole machine's memory. |
| [CA11](ca11-a-spot-host-takes-a-stable-hosts-room.md) | On Slurm, a waiting spot host took a restarting stable host's machine. |
| [WD6](wd6-a-step-keeps-a-stable-hosts-room.md) | A Slurm step of spot hosts kept a stable host's room. |
| [No id](a-reload-before-the-reaping.md) | `cluster up` left a process dead that had only just been killed. |
| [WD7](wd7-an-uneven-steps-memory.md) | Hosts of an unevenly placed Slurm step offered too little memory. |
| [OU1](ou1-a-repeated-sigterm.md) | A repeated SIGTERM ended a host at once. |
| [Notices](notices-of-other-systems.md) | Kubernetes, Ray, Slurm and the clouds gave notices that hosts missed or misjudged. |
| [A stopped fleet](a-stopped-fleet-had-one-copy.md) | `cluster down` left a fleet's jobs with one copy. |
| [OP7](op7-a-forgotten-host-stayed-bound.md) | A host that was forgotten without `--dir` stayed bound to its dead machine. |
| [OP8](op8-spot-hosts-before-stable-ones.md) | At a first start, spot hosts took the stable hosts' machines. |
| [OP9](op9-a-setting-that-an-old-supervisor-dropped.md) | After a rolling upgrade, `cluster up --storage-only` did nothing. |
| [G48](g48-a-step-ended-for-another-node.md) | A step of spot hosts was ended for a host that waited for another node. |
| [Reused values](reused-values-of-the-chart.md) | `helm upgrade --reuse-values` rendered hosts without their later settings. |
