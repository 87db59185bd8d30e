# RD6: no order was confirmed after a drain down to one stable host

**How it showed.** An independent tester of the fixes to saving, a model, found it. Two hosts of three were drained and stopped, and a revocation then got 503.

**Cause.** A revision needed two disks if the pool listed two stable hosts, drained or not.

**Fix.** Draining hosts that have stopped do not count.

**Test.** `the_last_stable_host_confirms_orders_alone_once_the_drained_ones_have_stopped` in `crates/chaos/tests/drained_voters.rs`.

**Cost.** Such an order is in the store and on one disk, as in any pool of one host.
