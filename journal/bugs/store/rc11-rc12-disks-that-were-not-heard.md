# RC11, RC12, G7, TA1, TA10. A step was given up while its holders were only away

**Found by** two independent testers of the record of requests, both models.

**How it showed.** The store was lost while two hosts were paused, and processes with empty folders had their ids. The pool said `data was lost`, `resume` removed the rest of the step (RC12), and the real hosts stayed refused (RC11).
The same followed from one emptied disk and a paused spot host (TA1). An order that was on one stable host and the spot hosts was lost in that way too (TA10).

**Cause.** "Every host has answered" counted ids, and not disks. A new leader knew no spot host.

**Fix.** A revision lists the stable hosts' addresses, the spot hosts, and the hosts that came back without their files (`state/register/unheard.rs`). Such a host counts as away until its former address refuses a call, and until the last term's spot hosts have answered or had their minute.
`resume` removes nothing until that host is forgotten, and a process with files gets its turn under that id. All this ends once the pool has been seen to lack nothing.

| Option | Verdict |
|---|---|
| Call nothing lost in a term's first 15 s | A pause may last longer. |
| Call nothing lost until the emptied host is forgotten | A wiped disk is a plain loss, and the pool must say so. |
| **Call the former address, and let only a removal wait for the order to forget** | Chosen. A restored copy does not wait for the address, since a whole pool may have moved. |

We read every place that removes a step's files or says that data was lost. All rest on `Inventory::is_complete` or on the register's absent hosts, but for a restated order and a reclaimed job, which now ask too.

**Tests.** `chaos/tests/forgotten/unheard.rs`, and `hosts_that_are_paused_while_the_store_is_lost_lose_neither_their_files_nor_their_places_to_namesakes`.

**Cost.** A revision for each change of the spot hosts, and about 30 bytes in it for each host. After a loss, `resume` needs the emptied hosts forgotten. A host that is killed and replaced by an empty one still makes the pool say `data was lost`.
