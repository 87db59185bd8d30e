# The archive: decisions

| Entry | Decision |
|---|---|
| [append-only-archive](append-only-archive.md) | Servers only add to an archive that `archive init` has made, a restore reads all of a job's indices, and only `prune` deletes. |
