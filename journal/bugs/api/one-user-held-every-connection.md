# One user could hold every connection of a server (G52)

**Found by** a model that listed the project's known faults. [Strangers](e27-strangers-held-every-connection.md) had been dealt with.

**Cause.** At the bound, only connections that had not shown a token were replaced. With all others held by one user, each newcomer replaced the one before it.

**Fix.** A connection remembers the hash of the first token that succeeded on it. At the bound, a user with over half of all connections loses one first, then strangers, and then the user with the most. A fixed cap for each user was not built, since it would refuse work while the server has room.

**Test.** `a_user_who_holds_every_connection_keeps_no_other_out`.

**Cost.** At the bound, the oldest connection of the busiest user is closed even if it carries an export. The client repeats that request.
