# Upgrades: decisions

| Entry | Decision |
|---|---|
| [rolling-upgrades](rolling-upgrades.md) | A design for upgrading across a change of protocol. It is not built. |
