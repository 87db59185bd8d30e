# Upgrades: decisions

| Entry | Decision |
|---|---|
| [rolling-upgrades](rolling-upgrades.md) | Connections negotiate their protocol, and each job keeps to the hosts of one. |
| [format-numbers](format-numbers.md) | Folders and the leader's lease carry the pool's format, and what is named by its hash is converted when it is read. |
| [one-number-for-rules](one-number-for-rules.md) | A job stores the changes of bits that it has got as one sum, and earlier jobs keep their keys. |
