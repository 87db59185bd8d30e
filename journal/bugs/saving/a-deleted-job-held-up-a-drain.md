# A deleted job kept one host of two draining for good

**How it showed.** It was an unconfirmed lead, which the simulator reproduced. `drain` advised deleting the pool's only job, and after that it waited without a reason.

**Cause.** A submission stays on the disks after its job is deleted, and needed two hosts that stay.

**Fix.** The submission of a job that is deleted or has no saved step needs one copy if only one host stays.

**Test.** `one_host_of_two_is_released_once_the_only_job_is_deleted` in `crates/chaos/tests/drained_voters.rs`, which fails without the fix.

**Cost.** Such a submission is in the store and on one disk, as in any pool of one host.
