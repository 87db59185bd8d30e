# S3, A3: a confirmed drain was undone when the store was lost

**How it showed.** Hosts that were shown as `drained` trained again after the store was lost or went back, and took the only copies of new jobs. A
host that had been forgotten came back as `down`.

**Cause.** Each revision listed the draining hosts, but a leader that rebuilt the store never read that list. Nor did it remove hosts that a later
revision lacked.

**Fix.** A revision that is later than the store's decides which hosts exist and which are draining. A drain that is given without a quorum is [N4](n4-n200-drain-without-a-quorum.md).

**Tests.** `a_drain_outlives_the_store` and `a_host_stays_forgotten_when_the_store_goes_back`, in `crates/chaos/tests/forgotten/`.

**Cost.** None.
