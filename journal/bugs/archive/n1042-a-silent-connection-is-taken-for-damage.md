# N1042: `restore --skip-damaged` left out an intact file

**How it showed.** An independent tester let one connection to S3 go silent. The restore succeeded without that file, and a kept step then said that data was lost.

**Cause.** The fix of [N951](n951-n953-one-damaged-file-in-an-archive.md) took any error for the file's own if a HEAD request worked. Since [N952](n952-an-archive-behind-a-slow-link.md), the client does not repeat a silent request.

**Fix.** Such a restore reads a file a second time after an error. On S3 it gives a file up only if that is gone or does not match its hash, and otherwise fails, so that it can be asked again.

**Test.** `a_file_whose_connection_goes_silent_is_not_given_up`.

**Cost.** An object for which S3 always gives an error must be removed before the rest can be restored.
