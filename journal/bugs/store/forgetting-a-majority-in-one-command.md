# Forgetting a majority in one command

**Found by** a model that followed the table of faults as a user. `79db17ff` has it too, and no data was lost.

**How it showed.** With two of three stable hosts dead, `drain --forget h0 h1` waited 60 s, failed with the advice to forget the lost hosts, and never forgot `h1`.

**Cause.** The command waited for each host's confirmation before it named the next. With one of two voters left, the pool could confirm nothing until it had the second order.

**Fix.** The command sends all its orders at once, and each is repeated until it is confirmed. The server's rule for confirming is as it was.

**What remains.** A script that forgets them one by one still waits for the first, and has to go on after that failure.

**Test.** `one_command_forgets_a_lost_majority`.
