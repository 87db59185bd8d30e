# G48. A step of spot hosts was ended for a host that waited for another node

**Found by** a review of the project's records, by a model. It was a stated cost of [WD6](wd6-a-step-keeps-a-stable-hosts-room.md).

**How it showed.** By reading only. While a stable host waited for a machine that was down, every step that had lost one host got a notice for all the others.

**Cause.** The supervisor did not know where a step's idle cores were. A host that leaves its room to another exits before it writes its presence file.

**Fix.** Each task notes its node in `control/HOST.node`. A step is ended only for a host that waits for such a node, or if the node is unknown.

**Test.** `a_step_has_idle_cores_only_where_the_task_of_a_lost_host_is`. No test runs two nodes.

**Cost.** One small file for each host of a step. Two other costs that were listed with this one remain on purpose. No spot host starts on the machine of a stable host that is away, until that is forgotten. On Kubernetes, a copy that keeps failing holds up a rolling update, since the next pod may have the last copy.
