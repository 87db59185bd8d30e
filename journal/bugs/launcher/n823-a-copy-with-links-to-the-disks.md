# N823: a copy of a cluster shared the disks that its links led to

**How it showed.** An independent tester of the operator's tools gave each host its own drive through a symbolic link, and copied the stopped cluster with `cp -a`. `delete` in the copy destroyed the original's job,
and even `queue` there gave the disks the copy's identity.

**Cause.** A copy was refused only for its settings, or if its lock was the original's.

**Fix.** While the original exists, a copy does not start if the folder of any of its hosts, servers or etcd members resolves to one of the original's.

**Test.** `a_copy_whose_links_lead_to_its_originals_disks_does_not_start`.

**Cost.** None.
