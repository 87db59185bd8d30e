# D17: no fork could be submitted again, so a restored one could not be pointed at its data

**How it showed.** A fork's own job file was refused with its `[fork]` section, and was another job without it. So its `data.path`, `hosts` and `priority` could not be changed once its parent was gone.

**Cause.** The parser refused `[fork]` before the leader could compare the job with the one that has the id.

**Fix.** `trimtab submit --id` and the server accept `[fork]` if the id exists. The leader then requires the same owner and fingerprint, as for any job, and still lets no submission create a fork.

**Test.** `a_fork_is_submitted_again_with_its_data_elsewhere_after_its_parent_is_deleted`.

**Cost.** None.
