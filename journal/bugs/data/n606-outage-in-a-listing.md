# N606: `data prepare` gave up after 3 s if S3 went down while it listed a later source

**How it showed.** An independent tester of the clients and connectors stopped the server for 12 s at each request in turn. An answer to a listing that was cut short was not retried at all.

**Cause.** Every listing had the short time limit that is meant for a mistyped address.

**Fix.** Only the first request of the process has that limit. A listing whose answer is cut short begins again.

**Test.** `test_an_outage_while_a_later_source_is_listed_is_waited_out` in `python/tests/test_s3_prepare.py`.

**Cost.** One more request.
