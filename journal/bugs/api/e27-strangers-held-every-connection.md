# E27. A stranger could use up a server's connections

**Found by** the project's own notes.

**How it showed.** With 2,048 connections open, the server accepted no other until one had ended.

**Cause.** All connections counted alike, whether or not they had shown a token.

**Fix.** At the limit, a new connection replaces the oldest that has yet to get a successful answer from the leader, among those of the address that has the most such.

**Test.** `strangers_who_hold_every_free_connection_keep_no_user_out`.

**Cost.** Under such a flood, a slow first request from the flood's own address can be cut off, and its client repeats it. A user with a token can still hold every connection.
