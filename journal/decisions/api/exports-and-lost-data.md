# Exports that blocked others, weights that leaked, and losses that were not named

Three faults of the API, each found by using a pool as a careless or hostile user would. Each now has a test in
`crates/cli/tests/end_to_end` that fails on `ea8e7e9`.

## Unread downloads

Exports shared one limit of sixteen, and a connection could live for an hour. So one user who opened sixteen downloads and read
none blocked everyone, and revoking that user changed nothing, because a token was checked only when a request began.

| Option | Verdict |
|---|---|
| A timeout on the export's stream | The server does not poll a stream whose socket is full, so the timeout would never fire. |
| A timeout on the connection's writes | Built, at 30 s. It covers every route, and servers that only forward. Alone it is not enough: a client can read slowly, or reconnect. |
| A limit for each user beside the shared one | Four users could still block the fifth. |
| A limit for each user and no shared one | Built, at four. Only administrators create users, so the total is still bounded. |

The token is now also checked before each part of a download.

## `init.job`

Admission exported the source step into the data set's folder, so a dry run did too. The folder was world-readable, any job could name it
in `init.path`, and nothing removed it.

The cleanest design would keep those weights in the hosts' checkpoint files and never use a shared folder. It needs a second way to start
a job, from another job's chunks without their optimizer state, in every engine. We kept the folder and made it private instead: mode 0700, a
name keyed with the pool's administrator token, a check of ownership in `init.path`, and removal with the last job that names it. A dry run
compares sizes and tokenizers from the two job files and writes nothing. The price is that servers and hosts must share a system
account, as they do in every deployment that we ship. A server that dies between the export and the submission leaves a private folder behind.

## Saying what was lost

We destroyed both hosts of a finished job. With the store intact, the answer was "too few hosts have reported", and after `drain --forget` the job
was `done` with no reason: the repairer reported the first missing file, that was the submission, and submissions were filtered out afterwards. With the
store gone too, the answer became "there is no job". Nothing that survived knew that the job had existed, because the register held only a hash of the jobs at rest.

The register now lists the id, name and saved step of the 256 newest jobs. A full list would go to every host with every change, and forty users may
queue 2,000 jobs each. A listed job without a record is reported as lost, and one whose record is behind the list says which step it lost. The list is used for messages
only. "Data was lost" is said only when every host of the pool has answered; before that, the error names the jobs that forgetting the absent hosts would give up.
If the store and every disk are gone, nothing is left to say anything.

## The archive's index

It was the only archived file without a hash in its name. A truncated index stopped all further archiving of its job. A flipped letter was worse, since
the index still parsed and the job was then refused as "a different job". It now has a checksum. A damaged one is written again from the pool's record, unless an intact
manifest beside it has another job's fingerprint. An index that is damaged after the job has left the pool still cannot be restored from.
