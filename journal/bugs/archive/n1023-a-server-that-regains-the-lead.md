# N1023: a server that regained the lead did not check the archive

**How it showed.** It was found by reading, and then shown with two servers that were frozen in turn. A damaged file in the archive was mended in each server's first term only, and otherwise had to wait for up to a week.

**Cause.** The times at which checks are due outlived the term.

**Fix.** They are forgotten when a new term begins.

**Test.** `a_server_checks_the_archive_again_when_it_regains_the_lead`.

**Cost.** Every change of leader reads the archive of the pool's jobs, at no more than 4 MB/s, as the documents have always said.
