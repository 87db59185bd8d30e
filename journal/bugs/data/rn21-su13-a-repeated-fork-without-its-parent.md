# RN21, SU13. A repeated fork needed its parent and that job's data

**Found by** independent testers of forks and of suspected bugs, which were models.

**How it showed.** An interrupted fork says to run the same command, which was refused once the parent or its data was gone.

**Cause.** A repeated request was checked by deriving the fork from its parent again.

**Fix.** A fork keeps a digest of the request that made it. For that very request only the data that it names is checked. Deriving the fork from itself failed, since skips add up.

**Test.** `a_forks_own_command_needs_neither_its_parent_nor_that_jobs_data`.

**Cost.** About 60 bytes in the record of a fork. Forks of earlier releases lack them, and still need their parents for this; `resume` does not.
