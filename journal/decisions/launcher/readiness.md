# When a host's pod is ready

**Problem.** The chart's disruption budget lets one pod be unready, and a pod was ready as soon as its port was open. An upgrade of nodes with local disks could so replace the second holder of a file
seconds after the first, long before repair had ended. This was read, and no real Kubernetes has run it.

| Option | Why, or why not |
|---|---|
| The probe asks a server. | Host pods have no token, and the kubelet does not resolve the cluster's names. |
| Every pod is unready whenever any job lacks a copy. | A pool with spot hosts nearly always lacks one somewhere, and a job with a lost file would block every upgrade. |
| A fixed delay | Repair takes seconds or hours. |
| **A new host asks the leader once.** | Chosen. With `--ready-listen` it opens that port when the answer comes, and keeps it open. |

The leader answers when each job has had no missing copy in the repair queue, in some pass that began after the question. The queue holds only what has a source and a target, so too few hosts or a lost file
keep nobody waiting. A first start has no jobs, and servers do not depend on ready hosts. Under a leader of protocol 15 a host is ready when it has joined, so that upgrade cannot deadlock either.

**Limits.** A copy that keeps failing holds the budget and a rolling update, until its cause is mended. A ready pod stays ready when another host is lost, and then only its notice protects its last copies.

**Tests.** `a_host_that_returns_empty_is_ready_once_the_copies_are_back` and `copies_that_cannot_be_made_keep_no_host_from_being_ready`. The stand-in for the kubelet probes the port.
