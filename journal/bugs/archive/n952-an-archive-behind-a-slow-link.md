# N952: over a slow link to S3 a job was never archived

**How it showed.** An independent tester put the archive behind a link of 4 Mbit/s. Every upload was cut off after 30 s and begun again. An `http://` endpoint also failed for the archive, though it worked for data.

**Cause.** The client's limit of 30 s for a whole request applied to files of any size.

**Fix.** A file may take 60 s, and one more for each 25 kB. Other requests keep their limit. An endpoint that is spelt with `http://` is allowed, as for data.

**Test.** `test_a_file_that_takes_over_30_s_to_send_is_archived`.

**Cost.** A connection that goes silent in the middle of a 16 MiB shard can hold archiving up for twelve minutes. Four files travel at once, so the link needs about 0.8 Mbit/s.
