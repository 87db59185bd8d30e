# The API, its clients and security: bugs

| Ids | What went wrong |
|---|---|
| [C2](c2-token-to-a-squatter.md) | A command sent the administrator's token to whoever listened on the cluster's port. |
| [C6](c6-tensorboard-keeps-its-file.md) | A `tensorboard` that failed destroyed the event file of the run before. |
| [C14](c14-followers-of-a-run.md) | A follower that was behind when a `run` ended never got the rest. |
| [C16](c16-mlflow-and-changed-keys.md) | The MLflow tracker could never be started again once a key such as `hosts` had changed. |
| [C20](c20-the-speed-of-a-fork.md) | `status` and the dashboard overstated the speed of a fork with a larger batch. |
| [D4, X5](d4-x5-delete-by-id.md) | `delete` deleted another job when one job's id was another's name. |
| [K5](k5-lines-of-an-unsaved-step.md) | A job's log showed what an unsaved step had printed. |
| [N40](n40-json-of-a-model-folder.md) | A model folder's JSON could take gigabytes of a server's memory. |
| [N82](n82-a-late-attempt.md) | An attempt that its client had given up undid a later pause. |
| [N140](n140-header-of-a-model.md) | The header of a weights file could take 6 GB of a server's memory. |
| [N141](n141-a-flood-of-orders.md) | One user's orders held up every other user's orders and starts. |
| [N143](n143-logs-in-the-store.md) | Jobs' logs reached the metadata store past its limits. |
| [N144, N145](n144-n145-refusals-of-hosts.md) | A host's refusal tells of files outside the data roots. |
| [N340](n340-a-name-that-moves.md) | A late `cancel NAME` cancelled another job. |
| [N341](n341-a-starved-cancel.md) | An owner could starve the `cancel` of an administrator on a slow link. |
| [N342](n342-refused-jobs-are-remembered.md) | Refused submissions took the leader's memory without bound. |
| [N343](n343-no-sequencer.md) | A late attempt without a sequencer can undo a later order (narrowed; the rest cannot be fixed). |
| [N540, N541, N542](n540-n541-n542-a-budget-for-the-store.md) | Users together could still fill the metadata store. |
| [N543](n543-notes-without-bound.md) | Revoking users who do not exist took the leader's memory without bound. |
| [N544](n544-a-link-during-a-look-up.md) | A link that appeared during a look-up told of folders outside the data roots. |
| [N546](n546-room-that-is-never-freed.md) | Deleted jobs and revoked tokens keep their room in the store for good. |
| [N603](n603-warnings-in-python.md) | The Python package threw away the program's warnings. |
| [N605](n605-long-downloads.md) | A download of over a minute was not retried, and one of over an hour could not end. |
| [N608](n608-odd-names-of-metrics.md) | Some valid names of metrics broke the MLflow tracker and the page that compares jobs. |
| [N609](n609-body-of-a-405.md) | A 405 answer had no body. |
| [N610](n610-long-download-of-a-running-job.md) | The download of a running job's newest step could not go on in another connection. |
| [N629, N630](n629-n630-the-line-of-an-order.md) | A job's log lost the line that says who gave an order. |
| [N730 and N731](n730-n731-repeated-events-and-a-cluster-left-running.md) | TensorBoard repeated a job that was trained again, and a `Cluster` could be left running. |
| [N818](n818-a-data-root-that-hangs.md) | A server did not start while the mount of a data root hung or failed. |
| [N860](n860-headers-beyond-their-limit.md) | A server answered requests whose headers were over the limit of 32 KiB. |
| [N1000](n1000-a-flood-of-reads-stopped-training.md) | A flood of reads stopped everyone's training. |
| [N1001](n1001-a-renewed-certificate-was-never-read.md) | A certificate that was renewed in place was never read. |
| [N1081](n1081-a-flood-of-reads-of-a-finished-job.md) | A flood of reads of a finished job's last steps delayed other users. |
| [N1262, N1263](n1262-n1263-two-slips-in-the-last-fixes.md) | Workers lacked a module, and a second submission could pass the limit on a job file. |
| [X1, X2, X3](x1-x2-x3-small-records.md) | Long errors and long job files stopped a pool on etcd for good. |
| [X4](x4-deep-job-file.md) | A job file of 3 kB aborted the server. |
| [X6, X14](x6-x14-check-the-open-file.md) | A user read data and weights outside the data roots, and learnt which folders exist there. |
| [X7](x7-restored-code.md) | `restore` let a user's code run without a sandbox, as an administrator's. |
| [X8](x8-open-folders.md) | Every account could read the jobs under `--host-disks` and in an archive folder. |
| [X9](x9-token-file-cut-short.md) | A token file that was cut short during a submission killed the server. |
| [X10](x10-huge-tokenizer.md) | The server read a `tokenizer.json` of any size into memory. |
| [X11, N41](x11-n41-bodies-within-the-budget.md) | Uploaded code was unpacked outside every budget, and a user's bodies were not counted. |
| [X12](x12-traceback-of-an-unconfirmed-job.md) | While a job was unconfirmed, every user saw its code's traceback. |
| [X13](x13-revoked-during-a-request.md) | A revoked token still acted for up to a minute. |
| [X15](x15-standby-holds-bodies.md) | A stranger could make a standby hold 4 GiB. |
| [Y18](y18-values-in-the-client.md) | The Python client dropped values. |
| [N1126](n1126-wandb-and-an-open-run.md) | `to_wandb` logged into whatever run the process had open. |
| [CL2, SU8](cl2-su8-empty-tables.md) | Python dropped empty tables that have a meaning. |
| [OR23](or23-a-repeated-request-takes-new-defaults.md) | A request that was sent again changed its job. |
| [SU21](su21-a-404-of-a-proxy.md) | `user revoke` reported success after a proxy's own 404. |
| [CL13](cl13-sets-outside-the-roots.md) | `eval.sets` could be bound outside the data roots. |
| [OR13](or13-revoked-during-a-wait.md) | A revoked token got steps that were saved after the revocation. |
| [OR6](or6-a-prune-ignored-its-sequencer.md) | A prune ignored its sequencer. |
| [Estimates](estimate-against-anothers-job.md) | A job file was checked against another user's job. |
| [OR4, CL14](or4-cl14-negative-losses.md) | A sweep cancelled its best job if the loss was negative. |
| [E29](e29-users-without-a-data-root.md) | Without a data root, a user read an administrator's private weights. |
| [CL3, RN9, OR17, CL4, RN25](cl3-rn9-or17-cl4-rn25-members-of-a-sweep.md) | A sweep showed old data's results, or queued a combination twice. |
| [OR14, CL15, RN10](or14-cl15-rn10-reasons-of-a-sweep.md) | A sweep's table invented reasons, and lost true ones. |
| [OR5, CL5](or5-cl5-a-late-cancel-of-a-sweep.md) | A sweep's cancel that got 412 had cancelled jobs. |
| [OR11](or11-a-stored-status.md) | A repeated fork showed an older step and state. |
| [OR12](or12-a-deletion-that-got-503.md) | A deletion that got 503 hid the job and removed its files. |
| [CL11](cl11-a-deletion-of-nothing.md) | `delete --force` of an unknown id succeeded if one reply was lost. |
| [E27](e27-strangers-held-every-connection.md) | A stranger could use up a server's connections. |
| [CT14](ct14-an-empty-lora-under-a-used-id.md) | Python answered a job with adapters with one that trained all weights. |
| [RN16](rn16-a-command-without-its-folder.md) | The command that `run` printed after a spike did not work. |
| [DB1, DB3, DB6](db1-db3-db6-old-figures-shown-as-current.md) | The dashboard showed old figures as current. |
| [DB2, RN20, DB4, DB5, DB7](db2-rn20-db4-db5-db7-figures-under-another-name.md) | The dashboard showed figures under the wrong name. |
| [DB8, DB10](db8-db10-small-faults-of-the-dashboard.md) | The dashboard lacked figures, and explained mistakes badly. |
| [E25](e25-a-browser-sends-its-token.md) | A page sent its token to whoever took the port. |
| [CT6, CT7, CT8, CT15](ct6-ct7-ct8-ct15-two-jobs-with-the-same-values.md) | A sweep mixed two jobs that had the same values. |
| [CT9, OP1, OP3, OP4](ct9-op1-op3-op4-sweeps-across-releases-and-pools.md) | Sweeps went wrong across releases, pools and restores. |
| [RN11, RN18](rn11-rn18-columns-of-an-export.md) | `steps --parquet` left out a boolean, and refused many sources. |
| [CN11, CN12](cn11-cn12-trackers.md) | A tracker stopped at lost records, and a renamed job was a second run in TensorBoard. |
| [KP7, KP8](kp7-kp8-a-repeated-fork.md) | A fork's own command changed nothing when it was repeated. |
| [KP9](kp9-a-sweep-undoes-changes.md) | Adding a value to a sweep undid the owner's changes to its other jobs. |
| [CA8](ca8-waiting-for-a-stopped-sweep.md) | `Sweep.wait()` returned while its jobs were queued. |
| [WD1](wd1-a-repeated-fork-undoes-changes.md) | A repeated fork undid its owner's settings. |
| [WD2](wd2-a-sweep-with-moved-data.md) | A repeated sweep did not give moved data to changed members. |
| [Listed twice](one-fault-listed-twice.md) | With `save.every` above 1, the dashboard listed one fault twice. |
| [Plain HTTP](a-token-in-plain-http.md) | `curl` sent its token to whoever took the port of a stopped server. |
| [A link to the token](a-link-to-the-administrators-token.md) | A user exported the administrator's token from a pool whose folder lay under a data root. |
| [Every connection](one-user-held-every-connection.md) | One user could hold all connections of a server. |
| [Two places](one-name-in-two-places.md) | One job file trained on other data, depending on where it was run. |
| [Zero steps](zero-steps-in-a-folder-and-a-sweep.md) | A job of zero steps blocked its own tuning, and a sweep takes it for one of one step (open). |
| [CN7, TB5](cn7-tb5-values-that-a-sweep-lost.md) | A sweep lost the values of `epochs` and of zero steps, and mixed rules. |
| [CN20, CN21](cn20-cn21-a-parents-losses.md) | A parent's held-out losses counted as its fork's. |
| [RS5](rs5-another-type-of-rope.md) | A fork could not change the type of RoPE's scaling. |
| [CN19](cn19-the-progress-lines-own-guess.md) | The progress line had its own guess of the time left, which ignored a ramp. |
| [DH1 to DH7](dh1-dh7-the-costs-of-changes.md) | The dashboard's costs of changes were wrong (open in part). |
