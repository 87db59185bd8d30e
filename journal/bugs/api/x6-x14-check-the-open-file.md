# X6, X14: a user read data and weights outside the data roots, and learnt which folders exist there

**How it showed.** A user kept exchanging their folder with a link to a folder outside the roots, and within 85 submissions a job was bound to that.
Links to the files under `.trimtab-init` passed with no race (X6). A path such as `../private/NAME/../../root/data` was accepted only if `NAME` existed (X14).

**Cause.** The server checked names, and then resolved and opened them again. It let the kernel resolve `..`, which needs each folder on the way.

**Fix.** Every file of a data set or a model that admission reads is opened by one function. It takes a handle that gives no access, asks the kernel where that
lies, and reads through the same handle only if that is under a root and not under `.trimtab-init`. The folders that a job is bound to are checked too.
The server follows links and `..` itself, and passes through a missing folder like any other.

**Tests.** `a_name_that_is_exchanged_after_its_check_leads_to_nothing_outside`, `links_to_another_jobs_initial_weights_give_nothing` and
`a_way_through_a_folder_outside_does_not_tell_whether_it_exists`.

**Cost.** A server needs `/proc`.

**What remains.** Hosts do not know the roots. They refuse whatever does not have the job's digest, so a link that is changed after the submission gives no data and no weights.
By reading, their refusal can still tell the job's owner whether the link leads to a data set or a model, the start of its digest, and a model's sizes.
