# S2: a revocation was confirmed that no disk had

**How it showed.** With no host up, or every disk full, a revocation was confirmed. The token worked again after the store went back.

**Cause.** A revision counted as safe once it had been tried on every host, even if none took it.

**Fix.** Publishing says whether the revision is on two disks. If it is not, the client gets 503. The same holds for new users, `readmit` and `drain`.

**Tests.** The three tests named `a_revocation_is_not_confirmed_…`, in `crates/chaos/tests/forgotten/`.

**Cost.** Users cannot be changed while fewer than two hosts can write.
