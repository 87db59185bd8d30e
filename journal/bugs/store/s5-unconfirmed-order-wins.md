# S5: an order that was never confirmed undid a later cancel

**How it showed.** A new setting reached one disk as version 3, and the store went back while that host was away. A cancel was confirmed, also as
version 3. After another loss the job was paused.

**Cause.** Versions were used again, and of two equal ones the longer file won.

**Fix.** A submission also carries the number of the revision under which it was made. An order is refused before its swap if no revision can be
stored, or if the last order is not witnessed, so refused orders cannot pile up versions.

**Tests.** `an_order_that_was_never_confirmed_does_not_undo_a_later_cancel`, in `crates/chaos/tests/forgotten/`, and
`three_orders_that_were_refused_do_not_undo_a_later_cancel` in `witnessed.rs`.

**Cost.** One more field in a submission. Older ones are read as before.
