# N141: one user's orders held up every other user's orders and starts

**How it showed.** In an attack on the fix of N42, on etcd and on a very busy machine. One user paused and resumed 800 waiting jobs over 800 connections.
Another user's `pause` then took 35 s instead of 0.1 s, and their job's first step after `resume` took 36 s instead of 0.6 s.

**Cause.** Each order waits twice in the one queue for revisions of the register, in which a generation also waits before it begins. No budget covered orders.

**Fix.** A user has eight orders under way at once, counting submissions that are being queued. The rest wait outside that queue. An order keeps its turn until it has ended, even if its client hangs up.
The token and the job's state are read after the wait.

**Test.** `an_order_keeps_its_turn_after_its_client_has_hung_up`, which covers the budget and not the routes. Under the same flood, the `pause` now took 0.5 s and the first step 1.4 s.

**Cost.** A user's ninth order waits for one of the eight.
