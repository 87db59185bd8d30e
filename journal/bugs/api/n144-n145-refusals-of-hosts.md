# N144, N145: a host's refusal tells of files outside the data roots

**How it showed.** In an attack on the fix of X6 and X14. A user paused their job, exchanged its `dataset.json` for a link to a file outside the roots, and resumed it.
The job's reason then quoted the number with which that file began (N144). It also differed from the reason for a link to a missing file (N145).

**Cause.** Hosts did not know the roots, and followed any link. So did the server when it read the tokenizer for an export. serde's message quotes a string or a number that stands where an object should.

**Fix of N144.** A manifest that is no JSON object is refused without a quotation. The test is `the_refusal_of_a_file_that_is_no_manifest_does_not_quote_it`. It costs nothing.

**Fix of N145.** The leader sends the roots with every request that makes a host read data: an assignment, a data probe and a recomputation. Hosts and exports open data and initial weights with the opener that admission uses,
which takes a file outside for missing. One message for every refusal would not have been enough, since a link that passes through a folder outside and back works only if that folder exists.
Two look-ups beside the opener told the same, even at admission: whether the manifest is a file, and the folder's real path. They now go through it too.

The roots are not stored with a job, so they also bind old and restored jobs. A job may still read the folders that it was bound to, so one whose pool has other roots by now goes on.

**Tests.** `a_link_that_is_changed_after_the_submission_leads_neither_a_host_nor_an_export_out_of_the_roots` replaces the case that was expected to fail. It is stricter, since hosts may not even read a file outside that is the job's own.
`a_link_that_passes_through_a_folder_outside_does_not_tell_whether_it_exists` and `a_job_keeps_its_own_folders_and_a_root_that_is_a_link_on_its_host` test the opener.

**Cost.** Three messages have one more field. In a pool with roots, a data set that was moved outside them and replaced by a link is now missing, and so is a host's own copy behind such a link. Add its place as a root.

**What remains.** By reading, a user who exchanges a link in the microseconds between its resolution and the opening of the file can still learn whether a folder outside exists. That was since shown and fixed, as [N544](n544-a-link-during-a-look-up.md).

**Attacked.** Each file of a data set, and its folder, was exchanged for a link to a file, a folder and nothing outside the roots, and `verify` and `export` each gave the same last lines for all three. Links within and between roots, a root that is a link,
initial weights behind links, forks, a restore, a change of the roots and a job of `4fcd48e` all still worked. Data on S3 was not run; it does not pass through the opener.
