# N544: a link that appeared during a look-up told of folders outside the data roots

**How it showed.** The entry of [N145](n144-n145-refusals-of-hosts.md) named it, by reading. In a test, one thread exchanged a folder and a link while another resolved a path. Within a second it got a result that can come only if a folder outside exists.
The author then found that admission lists a data set's folder by its name. If that had just become a link, the refusal named a file in the folder outside.

**Cause.** The opener resolves links itself, but gave the kernel the whole path so far at each step. The kernel followed any link that had appeared in that path meanwhile.

**Fix.** Every look-up under the roots goes through `open_without_links`, which forbids the kernel to follow links. It uses `openat2`, or opens one folder after another where that call is missing. Admission lists the folder that it has opened.

**Tests.** `a_link_that_appears_during_a_look_up_does_not_lead_it_through_a_folder_outside` and `a_folder_that_becomes_a_link_after_it_was_found_lists_no_name_from_outside`.

`the_refusal_of_a_bound_job_does_not_tell_what_lies_outside`, of N145, was also seen to fail with that fix switched off: once with hosts that open any file, and once with an opener that reports a missing file in other words than one outside.

**Cost.** Two more system calls for each part of a path. It was not timed.
