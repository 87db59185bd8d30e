# E30. Without bubblewrap, an administrator's code runs unconfined

**Found by** the project's own notes.

**How it showed.** It did not show as a fault. The guide to security documents it, and a pool trusts its administrators.

**Cause.** A host without a sandbox accepts code that an administrator has submitted.

**Fix.** None. By a reading of the code, no other user's code gains that trust through a fork or a restore. A flag for it would stop `trimtab run` with one's own model in every default container, and would keep no user out.

**Test.** `test_unsuitable_hosts_are_left_out_with_the_reason` shows that such a host gets no other user's job.

**Cost.** None.
