# C1, C5: a copy of a cluster's folder was that cluster, and a folder without its layout was not

**How it showed.** `delete --dir copy` deleted a job of the running original, and two copies that started together became one pool (C1). After the advice to delete a damaged `layout.json`,
a pool with `--host-disks` started on new, empty disks (C5).

**The cause.** A copy had its original's ports, secret, token and name. The name, by which outside disks and keys are found, was kept in the layout alone.

**The fix.** `control/identity.json` (`launcher/cluster/home.rs`) holds the name, the folder's last path, and the ids of the secrets that it has had. A folder that is elsewhere gets new ports, secret, token
and certificates, and its processes take their [folders](../store/d3-d7-k2-whose-a-folder-is.md) along by `--former-pool`. If the original still exists, the copy also gets a new name and cancels none of the original's Slurm jobs,
or is refused if its state lies outside the folder. The last path of an earlier version's folder is read from its `cluster.json`. If the name is lost altogether, `up` refuses and lists the candidates.

**Tests.** `a_copy_of_a_cluster_has_its_jobs_and_shares_nothing_with_it` and `disks_outside_the_folder_outlast_its_layout_and_are_not_shared_with_a_copy`. Slurm was not run.

**The cost.** A folder that was only moved gets a new URL and a new administrator's token too, because nothing tells it from a second copy of an original that is gone.

**A copy of hard links.** After `cp -al pool copy`, the copy had its original's locks, so it seemed to be running, and `delete --dir copy` deleted a job of the original. The two also had one store.
Every command now refuses a folder whose lock is the very file that its original has. The test is `a_copy_that_is_made_of_hard_links_commands_nothing_of_its_original`.

**The loss of all of `control/`.** With the secret gone too, the folder passed for a new one, and again drew a new name for its disks under `--host-disks`. A folder now counts as having run if it has
a store or a `cluster.json`, and once its name is given back, its disks are taken over under the new secret. The test is `disks_outside_the_folder_outlast_the_loss_of_its_control_folder`.
