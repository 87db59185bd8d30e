# N1002: a renewed certificate for etcd was never read

**How it showed.** The author found it by reading, beside [N1001](../api/n1001-a-renewed-certificate-was-never-read.md). The systemd units and the Helm chart use one certificate for the API and for etcd.
Once the old one had expired, a server that lost its connection to etcd could not make another until it was restarted.

**Cause.** `EtcdMember` read its TLS files once.

**Fix.** It reads them again in the background whenever a call has failed, and later calls use them if they have changed and fit together.

**Test.** `a_server_reaches_etcd_once_its_certificate_has_been_renewed` fails without the fix.

**Cost.** The first call on a new connection still fails with the old certificate, and is repeated like any other.
