# N610: The download of a running job's newest step cannot go on in another connection

**Open.**

**How it showed.** The author found it by reading, while fixing [N605](bug-n605-long-downloads.md). Such a download begins again with a later step, so it cannot end if it takes over an hour.

**Cause.** Only the response pins its step, and a server closes each connection after an hour.

**What was tried.** No fix was built, for lack of time. The leader could keep the pin for a minute after a download breaks off, within the user's budget of exports. The program now gives up after eight starts, and says what to do.

**Test.** `test_a_download_of_a_running_jobs_newest_step_goes_on_in_another_connection` in `python/tests/test_hugging_face.py` is expected to fail.
