# A10: the list of users showed a revocation that was not stored

**How it showed.** A revocation got 503. The list of users lacked that user meanwhile, and the token worked again afterwards.

**Cause.** The list was read from the leader's memory, which changes before the store and the disks do.

**Fix.** The list is that of the newest revision that is on the disks. A token that is being issued or revoked gets 503, and is neither accepted nor
denied. A first draft made the reader wait for the revision, and still showed the change if that could not be written.

**Tests.** `a_revocation_that_no_disk_has_taken_is_not_shown`, in `crates/chaos/tests/forgotten/`.

**Cost.** A leader that has not yet been able to write any revision does not list the users.
