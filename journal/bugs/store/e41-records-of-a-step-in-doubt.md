# E41. A step in doubt with over 64 MiB of records waits for its holder (open)

**Found by** the project's own notes, as the remainder of [N866](n866-a-step-in-doubt-with-many-records.md).

**How it showed.** On real processes, a job with 1,024 sources and `save.every = 1000` lost the store and one holder's disk, while the other holder was away. It waited. With 16 sources it went on.

**Cause.** Clients have seen that step's records, which hold times and loads that no second run repeats. The step is therefore computed again only if the witnesses have them, and rank 0 sends at most 64 MiB.

**Fix.** None. With two copies, a lost disk and an absent host are more than the job asked to outlive, and the wait loses nothing. To go on without the records would change what clients were told.
Sending them in pages was worked through, and not built. Every commit would carry them through the leader to as many as five witnesses, and a witness that takes over a second is dropped, so large jobs would lose their witnesses in ordinary use.

**Test.** The case `E41`, which is expected to fail.

**Cost.** None.
