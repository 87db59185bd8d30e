# Safe defaults for a cluster

**The problem.** Four protections were lost by saying nothing. Growing a pool with `cluster up --hosts 4` dropped its archive, data roots and encryption, and a plain `delete`
then destroyed a job. Traffic between machines was in the clear. Hosts on Slurm or Ray kept both copies of a step on one file system. And the tools of an etcd recovery were first
looked for when the majority was lost, although etcd 3.6 no longer has the commands that we ran.

**The rule.** Leaving a flag out never makes a pool less safe.

## Flags

| Option | Verdict |
|---|---|
| Warn, as before | Scripts do not read warnings, and one of the three flags had none. |
| Refuse a start that leaves a flag out | It is safe, and breaks every script that grows a pool. |
| Go on from the saved settings | A visit to a stopped Slurm pool saves `local` as its backend, and `trimtab run` saves no certificate, so those would still be forgotten. |
| **Keep the settings of the last `cluster up` apart from those of other starts** | Chosen. The merge names every field, so a new flag does not compile until it has a rule. |

`--no-restart` and `--pin` are not remembered. Forgetting them is the safe direction.

## Encryption

It took a step's exchanges from 78 to 104 ms at 8 processes, and costs about 0.65 s of processor time for each gigabyte ([exchange](../step/exchange.md)). That was not measured again.
Each process decides from the addresses that it was given. Deciding for each socket would need the peer's address in the `Network` trait, and would miss a tunnel that ends on loopback.
No name but `localhost` counts as loopback, since a name can come to mean another machine. Timings on several machines from before this change are those of `--no-encrypt`.

## Disks

A default such as `/tmp` for `--host-disks` would be worse than none, since Slurm often clears it when a job ends. Only the operator knows a folder that lasts, so a start needs that or `--shared-disks`.

## etcd's tools

A member asks each tool for the help of the command that it needs, and does not compare versions, because distributions package the server and its tools separately. It reads the text, since the exit status is 0 for an unknown subcommand too.
It prefers `etcdctl` where that can restore, so that a stray newer `etcdutl` writes no files for an older server.
By etcd's upgrade notes, 3.6 only deprecates the one experimental flag that we pass. Neither Debian 12 nor conda-forge had a release after 3.4, so the test imitates the tools of 3.6, and no real 3.5 or 3.6 has been run.
