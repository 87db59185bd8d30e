# CP5: storing a file took time in proportion to the files already there

**Seen.** A tester, a model, gave two hosts with 13,000 small files a notice of 40 s. Their receiver had an ample `--disk-mib`, and kept steps were lost. Without that flag they were done in 11 s.

**Cause.** With a capacity, the free space was found by looking at every file, and each put asks for it. Within 1 GiB of a disk's reserve, a put also listed the folder twice.

**Fix.** `files/totals.rs` keeps the folder's totals from the kernel's events, and looks only at the names that have changed. The report proposed to count this process's own writes instead.
That would miss the job's process, which writes to the same folder, and two writers must see each other's partial files or they pass the limit together.

**Tests.** `puts_on_a_nearly_full_disk_do_not_list_it`, and `the_totals_follow_any_writer_and_look_only_at_what_has_changed`.

**Cost.** A process whose folder has 256 files or more, and has a capacity or is nearly full, takes one more inotify instance and about 400 bytes for each file. If it gets no instance, it scans as before. It also scans once a minute, for the sake of shared file systems.
