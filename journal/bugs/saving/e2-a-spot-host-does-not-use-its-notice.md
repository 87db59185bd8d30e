# E2: a spot host left without using its notice, and one stable disk then lost the job

**How it showed.** The project's records named it, and an independent tester of suspected bugs, a model, showed it. A spot host exited after 0.03 s of its 25 s, and its partner's disk was lost before repair.

**Cause.** The hand-over waited for nothing that one stable host had.

**Fix.** A spot host stays until the repairer has given its files `save.copies` elsewhere, as far as the pool has the hosts, or until its notice is nearly over.
Without a notice, two copies still do not outlast the loss of both holders.

**Test.** `a_spot_host_stays_until_its_files_have_all_their_copies_elsewhere` in `crates/chaos/tests/departures.rs`.

**Cost.** A spot host exits a second or more later.
