# N1001: a certificate that was renewed in place was never read

**How it showed.** An independent tester renewed the API's certificate in time, and ran `cluster up` again, which said that the pool was ready. Once the old certificate had expired, every command failed. Jobs went on.

**Cause.** A server read its TLS files once. The launcher also resolved their symbolic links, so with links like certbot's even a server that was restarted got the old files.

**Fix.** A thread reads the files twice a second, and new connections use them once they have changed and fit together. That includes the authority with which servers forward to each other.
The launcher keeps the links. It still compares their targets, so a cluster that an earlier version started does not count as changed. Such a cluster keeps the resolved paths until it is started again with its flags.

**Test.** `certificates_that_are_renewed_are_used_without_a_restart` fails without the fix.

**Cost.** Each server has one more thread, and reads three small files twice a second.
