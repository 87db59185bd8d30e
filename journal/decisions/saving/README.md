# Saving, repair and forks: decisions

| Entry | Decision |
|---|---|
| [repair-at-once](repair-at-once.md) | All holders replace a lost copy at once, ahead of training, and hosts list only their changes. |
| [one-reconciler](one-reconciler.md) | Repair, notices, drains, forks and imports share one rule, one plan and one queue. |
| [repair-on-machines](repair-on-machines.md) | What that repair took on 16 machines that lost a disk each minute. |
| [commit-and-recovery](commit-and-recovery.md) | A step commits with one compare-and-swap, and every fault starts a new generation. |
| [gradient-log](gradient-log.md) | A large job saves gradients in most steps, and a recovery moves only what was lost. |
| [what-a-change-moves](what-a-change-moves.md) | Chunks keep their partners when hosts change. Repair that aims at their next owners, and saves that write only gradients, are **gone**. |
| [long-histories](long-histories.md) | Old records are sealed as Parquet and spread over the hosts, so that a long job does not fill two disks. |
| [save-interval](save-interval.md) | A job may save every Nth step, and a file's name gives the saved step before it. |
| [forks](forks.md) | A changed job is a new job, which begins with hard links to its parent's files. |
| [restored-folders](restored-folders.md) | A host syncs each file that it did not write before it lists that file as a copy. |
| [letting-a-host-go](letting-a-host-go.md) | A host that is away counts as a receiver, and a generator of overlapping notices checks what leavers leave behind. |
| [last-copies-in-pieces](last-copies-in-pieces.md) | A last copy is read in pieces, so that an idle holder can send some and none travels twice. |
