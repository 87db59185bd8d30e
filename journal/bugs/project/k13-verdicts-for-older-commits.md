# K13: the documents contradicted each other, and called broken promises held

**How it showed.** The frozen list (`git show 4a595146:audit/promises-at-4fcd48e.md`) has eleven such places. `docs/reference/promises.md` said "Held" of promises that a review then broke, had no verdict for many others, and described seed 1009062 wrongly.

**Cause.** Where the system fell short, a page had been given an exception, and the promise had been left as it was elsewhere.

**Fix.** Most of those exceptions went with the bugs behind them, and what remains of them is under the README's known issues. The README states the conditions that are the user's choice.
[The promises](../../decisions/project/audits.md) now have a verdict for each of the 145, for one named commit, with the bugs that broke it.

**Test.** The case `K13` looked for a verdict for each promise, and for five pairs of sentences that contradicted each other. It showed the bug before this change and not after it, and went with the known issue. No test keeps the pages consistent.

**What remains.** No page says what a repeated `delete`, `restore` or `revoke` answers (Q9). `architecture.md` still lists the code among what a submission keeps permanently, though `delete` removes it (Q11).

**Cost.** None.
