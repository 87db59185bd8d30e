# N301, N302: failed forks and refused submissions left keys behind without bound

**How it showed.** By reading, in a search for what one user can make grow. Each fork that failed after writing files left a fence of about 130 bytes in the store for good, which every new leader lists (N301).
Each id under which a fork or a submission was refused left a lock in the leader's memory until its term ended (N302). Neither was run until a pool stopped, which would take millions of requests.

**Cause.** The sweep fenced every import's id, though a fence only keeps an earlier term from creating the record. The table of locks was never tidied.

**Fix.** The sweep writes no fence for an import that its own term has put in the register. That leaves at most 1,024 fences for each change of leader. Locks of keys that were never written are dropped once nobody holds them.

**Tests.** `a_fork_that_fails_leaves_nothing_in_the_store` and `keys_that_were_never_written_are_forgotten`.

**Cost.** None. Fences that were written earlier stay.

**What the same search left alone.** Only administrators can add tokens, and the register keeps about 75 bytes of each for good. By calculation, about 10,000 would make it too large for etcd.
[N143](../api/n143-logs-in-the-store.md) says what logs can take. Both are now in [the budget](../api/n540-n541-n542-a-budget-for-the-store.md).

**Attacked.** Both tests fail with their fixes switched off, and reading found no key that is dropped while it is held or written, and no confirmed job that the missing fence could harm.
