# N1185: `fork` said that data was lost when it could only not be stored

**How it showed.** An independent tester filled the two disks of a job with a gradient log, in a pool of four. `fork` answered 410, "data was lost", while the same step could be exported.

**Cause.** Only the holders of a chunk's snapshot were asked to replay it and store the result, and their failures were ignored. The error then asked whether any disk had the parent's whole form, which none had ever had.

**Fix.** A chunk that no holder could store is replayed as for an export, and stored on any hosts that have room. Only a chunk that cannot be replayed may be reported as lost.

**Test.** `a_job_with_a_gradient_log_is_forked_while_its_own_disks_are_full`.

**Cost.** A fork of a step with a log lists the hosts' files once more. In this case alone, chunks pass through the server, one at a time.
