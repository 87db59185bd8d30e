# Open finds that have no test here yet

**Found by** independent testers, which were models, on the unchanged program. Each still needs a fix, or else an expected failure and an item among [the known issues](../../../docs/known-issues.md).
Those of the second table were shown on `4a595146`, and have not been run again.

## Left by recent fixes

| Id | What happens | What is known |
|---|---|---|
| Seeds | Seeds 200112, 301118 and 301391 of `sim --notices` lose their newest state at the deadline. | [Two send a file to two hosts, and one commits a step late](../saving/links-that-idled-or-sent-twice.md). |
| Ballots | A server on another store that has got its ballot may write to one disk beside a live leader. | This is from reading. Disks enforce no promise, and the exhaustive model has one term at a time. |

## Not yet worked on

| Ids | Subject |
|---|---|
| DH4, DH7 | A notice has no row of its own between two saves, and a new leader does not know it as a cause. |
| MA1, MA2, MA7 | Experts serve late on 128 machines. |
| G37 | On tight stable disks, the first save after a loss of all spot hosts costs restarts, since second copies have filled them. |
| G70 | The archive misses its six hours if many large jobs queue for it, or if no leader lasts for a whole copy. |
