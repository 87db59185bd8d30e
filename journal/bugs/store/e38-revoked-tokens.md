# E38. Revoked tokens used up the register for good

**Found by** the project's own notes, as half of [N546](../api/n546-room-that-is-never-freed.md).

**How it showed.** After about 5,400 revocations, a pool issued no further token.

**Cause.** Every revision listed every revocation, so that no old disk could bring a token back, and a revision must fit into one request to etcd.

**Fix.** Once a revision lists more than 2,048, they move into the register's checkpoint. That file has no such limit, and a majority has it before any revision names it. A leader reads it and knows all revocations, as before.
A pool may lose every copy of that file. So once a revision has left revocations out, earlier ones add no token, and a leader that adopts it drops the tokens that it lacks.

**Test.** `a_pool_that_has_revoked_thousands_of_tokens_may_issue_another_but_none_of_those`, and `no_token_comes_back_when_every_copy_of_its_revocation_is_lost`, which fails without the second rule.

**Cost.** Each revocation takes 67 bytes on every host, and a leader goes through all of them for each revision. If every copy of the checkpoint is lost, an administrator who supplies a revoked token's `secret` again is no longer refused.
A pool with fewer revocations stores the same bytes as before.

**On the way.** An earlier attempt stamped tokens with unconfirmed revisions and dropped their revocations. This one keeps the revocations, and relies only on a later revision having all that an earlier one confirmed, which [N103](n103-refused-revisions-outrank.md) ensures.
Deleted jobs still keep their records, for the reasons that N546 gives.
