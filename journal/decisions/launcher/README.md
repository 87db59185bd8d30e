# The launcher and etcd: decisions

| Entry | Decision |
|---|---|
| [etcd-public-interfaces](etcd-public-interfaces.md) | etcd is managed only through its public interfaces, and a lost majority needs an operator. |
| [launching](launching.md) | A supervisor of its own starts, restarts and stops a cluster's processes. |
| [deployment](deployment.md) | trimtab ships as a wheel that is linked with Zig, an image and a Helm chart. |
| [safe-defaults](safe-defaults.md) | A cluster remembers its flags, and a protection is dropped only by a flag that says so. |
| [readiness](readiness.md) | A host's pod is ready once the copies that were missing at its start have been made. |
