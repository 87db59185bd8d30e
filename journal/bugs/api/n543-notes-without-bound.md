# N543: revoking users who do not exist took the leader's memory without bound

**How it showed.** The author found it by reading. The entry of [N342](n342-refused-jobs-are-remembered.md) named it. On a real pool, 5,000 revocations of names of 20 kB took the server from 50 to 162 MiB, and 150,000 more of 64 bytes to 242 MiB.

**Cause.** The leader notes each order's sequencer under its subject for the whole term. It must also do so for a user who does not exist, since a late attempt to add that user may follow. The name's length was not checked.

**Fix.** At 65,536 notes, of any kind, the leader forgets the older half. An attempt that is older than a forgotten note counts as overtaken, so forgetting lets no late attempt through. A name that no user can have gets 404 at once.

**Test.** `the_notes_are_bounded_and_one_that_is_forgotten_still_refuses_a_late_attempt`.

**Cost.** An attempt that is held up while 32,768 later orders on other subjects pass gets 412 or 503, and must be repeated.
