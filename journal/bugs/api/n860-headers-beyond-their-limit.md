# N860: a server answered requests whose headers were over the limit of 32 KiB

**How it showed.** An independent tester sent a header of 40 kB, and got 200.

**Cause.** The limit was given to hyper as the size of its buffer, which it checks only while the headers are incomplete. One read may fill more than that size, so the true limit was higher, and depended on how the bytes arrived.

**Fix.** The limit is also given as that of the headers themselves, which is exact. It counts the request's first line, and a request beyond it gets 431.

**Test.** `headers_are_refused_exactly_beyond_their_limit` in `crates/pool/src/server/listener.rs`.

**Cost.** A client that sent somewhat more than 32 KiB is now always refused.
