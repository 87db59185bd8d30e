# Open finds that have no test here yet

**Found by** independent testers, which were models, on the unchanged program. Each still needs a fix, or else an expected failure and an item among [the known issues](../../../docs/known-issues.md).
Those of the second table were shown on `4a595146`, and have not been run again.

## Left by recent fixes

| Id | What happens | What is known |
|---|---|---|
| Seeds | In seed 301391 of `sim --notices`, a step is lost that was being committed when its holders got their notices. Their syncs take 10 s. | [They hand over the step before it](../saving/links-that-idled-or-sent-twice.md). |
| Hand-overs | Three jobs are lost without a leader, and one whose copies are both damaged. | [The entry](../saving/six-hand-overs-that-were-lost-after-the-fixes.md) has causes and proposed fixes. |
| Storms | In the simulator a complete pass hung, leavers used up their notice, and a pause of the server at a step's start cost that step. | [Two have proposed fixes](../step/what-the-storms-found.md). About 900 seeds ran, on earlier forms of the test. |
| A notice | In the simulator, a leaver without sums cost two microbatches, where its sudden loss cost none. | [A test was loosened for it](../../decisions/project/tests-changed-with-timeouts-and-storms.md). |
| Attempts | An emptied disk that holds only an attempt may pass it for confirmed, if one voter is away and the third is full. | This is from reading. |
| TR5 to TR7 | With `steer` and PEFT, the model under `disable_adapter()` drifts, an adapter that saves its routers raises `KeyError`, and a second adapter trains unsteered in silence. | Each was shown twice on `75726842`. |
| Exports | A `model_max_length` that is written as a float is dropped. | The cause is in `weights/tokenizer_keys.rs`. |
| Data | On S3, a Delta log that cannot be listed looks like none, and a card above the source is not read. | The fixes of FL1 to FL10 have had no independent tester. |
| Ballots | A server on another store that has got its ballot may write to one disk beside a live leader. | This is from reading. Disks enforce no promise, and the exhaustive model has one term at a time. |

## Not yet worked on

| Ids | Subject |
|---|---|
| DH4, DH7 | A notice has no row of its own between two saves, and a new leader does not know it as a cause. |
| MA1, MA7 | On 128 machines, [experts serve late](../../decisions/scheduling/serving-again-on-128-machines.md) after a cut link or a slow disk, and a returning fleet is used in part. |
| G37 | On tight stable disks, the first save after a loss of all spot hosts costs restarts, since second copies have filled them. |
| G70 | The archive misses its six hours if many large jobs queue for it, or if no leader lasts for a whole copy. |
