# The archive: lessons

- **Remove the need for a lock, instead of mending it.** About 13 of 39 bugs came from writers that overwrote or deleted, such as [a pool that was behind](../bugs/archive/d6-a-pool-behind-the-archive.md) and [a late removal](../bugs/archive/n1147-a-removal-that-arrives-late.md). They went when the archive became [append-only](../decisions/archive/append-only-archive.md).
- **An empty folder is not an empty archive.** `delete` was confirmed [into a bare mount point](../bugs/archive/n1149-an-archive-that-is-not-mounted.md), so only `archive init` makes the marker.
- **Check the disk, and not the cache.** An archive was [checked through the page cache](../bugs/archive/n1148-the-archive-is-checked-in-the-page-cache.md).
- **One bad part must not cost the whole.** [One damaged file](../bugs/archive/n951-n953-one-damaged-file-in-an-archive.md) put a job out of reach, [one lost step](../bugs/archive/n1020-n1021-a-lost-kept-step-ends-the-archiving.md) ended its archiving, and [one job](../bugs/archive/n1222-one-job-slowed-all-archiving.md) slowed all.
- **A restore enters another pool.** That may have [fewer hosts](../bugs/archive/n949-a-restore-in-a-smaller-pool.md), [other data roots](../bugs/archive/n830-a-restore-overwrites-the-archived-path.md) or [less room](../bugs/archive/n1142-n1143-a-restore-that-the-hosts-cannot-take.md).
- **Simpler is not always shorter.** We expected 600 lines fewer, and the crate grew by 800.
