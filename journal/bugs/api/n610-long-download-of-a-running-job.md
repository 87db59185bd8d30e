# N610: The download of a running job's newest step could not go on in another connection

**How it showed.** The author found it by reading, while fixing [N605](n605-long-downloads.md). Such a download began again with a later step, so it could not end if it took over an hour.

**Cause.** Only the response pinned its step, and a server closes each connection after an hour.

**Fix.** The leader keeps the pin for two minutes after a response, and finds the step again by the `If-Range` of the same user. That also goes for a response that it has sent whole, since the last bytes may be lost on the way.
It looks up the step's files anew for each connection, and sends the newest step if the held one can no longer be read. The code is in `crates/pool/src/server/held_steps.rs`.

**Tests.** In `python/tests/test_hugging_face.py`, `test_a_download_of_a_running_jobs_newest_step_goes_on_in_another_connection` was expected to fail and now passes.
`test_a_held_step_is_sent_unchanged_and_is_let_go_once_the_export_is_complete` checks the bytes and the release.

**Cost.** Beside four running exports, a user can keep four more steps on the disks for two minutes, and the repairer removes no garbage of that job meanwhile. The program's own exports end that at once, by asking for `config.json`.
So does the job's deletion. Pins belong to a leader's term, so a change of leader still makes such a download begin again.
