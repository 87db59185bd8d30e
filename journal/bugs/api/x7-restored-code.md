# X7: `restore` let a user's code run without a sandbox, as an administrator's

**How it showed.** A user archived a job from a cluster of their own, where they are `admin`. The administrator of a pool without a sandbox restored and resumed it, and its code wrote a file on a host.

**Cause.** `Archive::restore` copied `is_trusted` from the index, which is another pool's word and has no key.

**Fix.** A restored job's code is never trusted. An administrator who submits their own job again under its id vouches for the code that they upload, as with any submission.

**Test.** `restored_code_is_not_trusted_whatever_the_archive_says` in `crates/pool/src/archive/restore.rs`.

**Cost.** In a pool without a sandbox, an administrator's restored job with its own code waits until it is submitted again.
