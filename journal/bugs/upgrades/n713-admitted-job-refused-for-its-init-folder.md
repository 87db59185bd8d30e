# N713: after an upgrade, an admitted job was refused for its `init.path`

**How it showed.** An independent tester of the fix for N601 queued a job whose `config.json` had a harmless unknown key, and upgraded the pool. The job stalled, and `trimtab run` refused its own earlier folder.

**Cause.** The checks of N601 were part of reading a folder, which hosts and later submissions do too.

**Fix.** Reading a folder and asking whether its meaning is in doubt are now separate, and only a new job is asked. That also covers adapters, shards beside a whole model, and the config of a job's own model.
`Job::bind_again` gets the job that has the id or the folder already. Sizes and the digest of the weights are still checked each time.

**Test.** `only_a_new_job_is_refused_for_a_folder_whose_meaning_is_in_doubt` in `crates/job/tests/import.rs`. It fails with the fix taken out.

**Cost.** A job that an earlier version admitted with a folder that it misread goes on with that reading.
