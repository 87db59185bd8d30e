# OR18, OR20, SU1: three waits that only an administrator can end (open)

**How it showed.** Independent testers of orders and of suspected bugs, both models, found them. A leader that cannot call the hosts keeps its lease (OR18). One host of two shows no running job if the server died with the other (OR20).
With most disks full, an unfinished job can be neither cancelled nor deleted (SU1).

**Cause.** The election counts a host by its session alone. A new leader wants a running job witnessed again, which needs both hosts. Only a deletion goes ahead without room, and only a job that has ended can be deleted.

**What was tried.** No fix was built, for lack of time. To count a host that answers no listing as absent would not do for OR18, since servers would then take turns for as long as disks hang.

**Test.** Each has one that is expected to fail, which the known issues name.
