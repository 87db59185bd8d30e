# K10: held-out loss is up to 3% above that of an auxiliary loss

**This is open,** and no fix was tried this time. [The balance page](../docs/balance.md#loss-against-an-auxiliary-loss) has the measurements. One idea is untried: a looser target for `steer`, which lets an expert keep any load below its capacity.

**Test.** We looked for a job that shows the gap in seconds, with three seeds and two weights of the rival each. Seven shapes of 100 to 300 steps on this journal's text, six of them top-1, were within 0.3% of the better rival.
A top-1 job of 400 steps at rate 0.01 on Python's library was 0.4% above it, which is less than its seeds differ. So the case `K10` in `audit/known_issues/` trains nothing.
It judges the newest runs in `bench/records/accuracy.jsonl`, and fails while a job there is over 1% above its best rival.
