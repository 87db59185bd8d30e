# OP6. A server of the previous release dropped confirmed orders

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A server of `79db17ff` started on an empty store. The hosts followed it, and it wrote revisions without the limits and reservations.

**Cause.** Only folders and the lease carried the format, and that server had neither.

**Fix.** A revision names the oldest protocol that may lead, and a host that has one refuses earlier servers.

**Test.** `a_host_follows_an_earlier_release_only_until_a_later_one_has_led`.

**Cost.** A host reads its revisions before it calls a server of an earlier protocol.
