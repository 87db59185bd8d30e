# X11, N41: uploaded code was unpacked outside every budget, and a user's bodies were not counted

**How it showed.** Under 500 connections that each sent an estimate of 11 kB, another user's job saved nothing for 8 to 10 s (X11).
Each request that waited for its turn also held its body of up to 2 MiB, on each of 2,048 connections (N41).

**Cause.** Parsing the body inflated and hashed the code, on the threads that commit steps, before the handler asked for its turn.

**Fix.** The code stays text until admission, which runs within the user's budget. A server reads and holds at most 32 bodies for each user.

**Tests.** `parsing_a_submission_does_not_unpack_its_code` and `a_server_holds_only_so_many_bodies_of_one_user`.

**Cost.** A user's 33rd request with a body waits for an earlier one.
