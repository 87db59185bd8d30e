# N1024: another job took the id of a lost job while its manifests gave read errors

**How it showed.** It was found by reading the fix of [N855](n855-the-id-of-a-lost-job-while-hosts-are-away.md), and then shown on real processes whose reads of those manifests gave `EIO`. Another job's record took the id, so the lost job
could no longer be submitted again to go on from its steps.

**Cause.** The check passed over any manifest that it could not read, and asked only whether a host was away.

**Fix.** Only a copy that was read, and has the wrong content, is passed over. After any other error the request gets 503, unless another manifest decides. A manifest in an unknown format counts as another job's.

**Test.** `the_id_of_a_lost_job_is_not_given_away_while_its_manifests_give_errors`.

**Cost.** While every copy of every manifest gives errors, the lost job itself cannot be submitted or restored under that id either.
