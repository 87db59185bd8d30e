# N595: a new job key broke a rolling upgrade

**How it showed.** An independent tester of N265's fix found it, before that was released. A job with Muon and small weights gets `numerics.tiny_gradients` by default. Hosts of `27ee6b4` dropped their connections when they were given that job,
and a standby of that version took its record for lost.

**Cause.** The earlier version cannot read the key, and the two had the same protocol version.

**Fix.** The protocol version is 11, so the two refuse each other and say why.

**Test.** The handshake's own tests cover the refusal. `a_job_key_that_the_last_release_cannot_read_comes_with_a_later_protocol` finds every key that a saved job can have, and fails
unless a list gives it a protocol that is no later than this one. It cannot see a new value of an old key.

**Cost.** An upgrade from `27ee6b4` restarts the whole pool. Its jobs resume, since the arithmetic is the same.
