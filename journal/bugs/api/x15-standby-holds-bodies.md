# X15: a stranger could make a standby hold 4 GiB

**How it showed.** 500 connections without a token, each with an unfinished body of 2 MiB, took a standby to 1,110 MiB.

**Cause.** A standby collected each body before it forwarded the request, and only the leader checks tokens.

**Fix.** The standby streams the body. The leader refuses a stranger before it reads any.

**Test.** `a_standby_turns_a_stranger_away_without_waiting_for_the_body`.

**Cost.** If the leader refuses a request while a standby is still sending its body, the client may get 503 in place of that refusal.
