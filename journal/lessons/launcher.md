# The launcher and etcd: lessons

- **Manage etcd only through its public interfaces.** `--force-new-cluster` [lost a confirmed write](../decisions/store/store.md), and we went on to edit its log. A lost majority now [needs an operator](../decisions/launcher/etcd-public-interfaces.md).
- **Users copy, move and link folders.** A [copy](../bugs/launcher/c1-c5-copied-clusters.md) was its original, and so were copies with [symbolic links](../bugs/launcher/n823-a-copy-with-links-to-the-disks.md) and [hard links](../bugs/launcher/n1062-hard-links-to-a-moved-original.md).
- **A flag that is left out must not drop anything.** Starts lost [their machines](../bugs/launcher/n841-a-start-without-its-backend.md), [their archive](../bugs/launcher/n864-a-run-dropped-the-archive.md) and [their data roots](../bugs/launcher/n991-n992-a-run-in-a-pools-folder.md), until a cluster [remembered its flags](../decisions/launcher/safe-defaults.md).
- **If the layout is lost, ask.** A guess [bound a pool to empty disks](../bugs/launcher/n755-a-lost-layout-and-a-start-without-host-disks.md).
- **A failure need not be the disk's.** A bad setting made [every member give up its disk](../bugs/launcher/n623-a-setting-that-etcd-rejects.md), and [a clock that was set back](../bugs/launcher/l16-clock-set-back.md) made them look like copies.
- **Freeing a full disk needs room.** Hence [the ballast](../bugs/launcher/n626-n627-a-stopped-cluster-on-a-full-disk.md), which must [grow with etcd](../bugs/launcher/n752-n753-n754-the-ballast-of-a-grown-etcd.md).
