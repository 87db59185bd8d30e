# The metadata store and the register: decisions

| Entry | Decision |
|---|---|
| [store](store.md) | The metadata store is SQLite on one machine and etcd on many. **Partly gone:** recovery from etcd's log. |
| [an-old-store](an-old-store.md) | A register on all hosts shows that the metadata store has gone back. **Partly gone:** the rules for running jobs. |
| [job-identity](job-identity.md) | A job's uid is never used twice, and its manifests hold its submission. |
| [witnessed-records](witnessed-records.md) | Nobody learns of a change until it is on disks that every later leader must hear. |
| [what-a-pool-confirms](what-a-pool-confirms.md) | Five ways in which a confirmed job could be lost or misreported, and their fixes. |
| [a-majority-of-hosts](a-majority-of-hosts.md) | A leader confirms and answers only with a majority of the voters that the register names. |
| [ballots](ballots.md) | Revisions are ordered as in Paxos, and a term shows only what a confirmed one has. |
