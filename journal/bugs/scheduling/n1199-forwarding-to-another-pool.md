# N1199: a standby that was cut off from etcd forwarded requests to another pool

**How it showed.** An independent tester of [N1195](n1195-forwarding-to-an-old-address.md) cut a standby off from etcd, moved its leader to another port, and gave the old port to a second pool with the same token.
`status` at the standby then showed the second pool's job, and `delete` deleted it. `70367e4` does the same.

**Cause.** A standby that cannot read the lease keeps its last leader's address, and the receiver could not tell whose request it was.

**Fix.** A forwarded request names its pool, and a server of another answers 503. To stop forwarding instead would have cost every standby that is cut off from etcd alone.

**Test.** `a_standby_that_is_cut_off_forwards_nothing_to_another_pool_at_its_leaders_address`.

**Cost.** One more header, which earlier versions ignore. The request and its token still reach whatever has that address, unless TLS tells the two apart.
