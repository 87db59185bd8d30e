# X13: a revoked token still acted for up to a minute

**How it showed.** An administrator sent the headers of `POST users`, was revoked, sent the body 20 s later, and had a new administrator's token.

**Cause.** The token was checked when the headers arrived, and the client chooses when the body does.

**Fix.** The token is checked again once the body has arrived. A submission and a fork check it once more after admission, which a user can also make slow.

**Test.** `a_request_whose_body_comes_after_its_token_was_revoked_does_nothing`. The check after admission has no test of its own.

**Cost.** A few more hashes of the token for each such request.
