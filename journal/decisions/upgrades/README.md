# Upgrades: decisions

| Entry | Decision |
|---|---|
| [rolling-upgrades](rolling-upgrades.md) | A design for upgrading across a change of protocol. It is not built. |
| [format-numbers](format-numbers.md) | Folders and the leader's lease carry the pool's format, and what is named by its hash is converted when it is read. |
