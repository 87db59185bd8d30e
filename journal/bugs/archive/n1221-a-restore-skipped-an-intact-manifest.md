# N1221: `restore --skip-damaged` succeeded although a kept step stayed lost that the archive had

**How it showed.** It was a lead on the fix of [N1150](n1150-what-a-restore-excuses.md), which a developer confirmed on real processes. A job that had been restored under another id lost the manifest of a kept step.
`restore --skip-damaged` put nothing back and exited with 0, although the archive had the whole step.

**Cause.** Files are put back by their content, and a manifest has other content under another id. The flag excused every file up to the job's first step that was not found.

**Fix.** It excuses a manifest only if the archived step names that very manifest, as it does one that was skipped. Otherwise the restore fails, and advises `--id`.
Other files that have no good copy in the archive are still excused, as the flag asks, and the job's log now names them.

**Tests.** `a_restore_does_not_skip_a_manifest_that_is_intact_in_the_archive`, and for sound use `a_restore_that_has_skipped_a_damaged_manifest_can_be_sent_again`.

**Cost.** One more read of a manifest.
