# N482: a job waits for a slow host that is loading its PyTorch model

**Open.** Nothing is lost, and the job goes on once the host has loaded the model.

**How it showed.** The audit of `4cbee55` found it. With one host at a tenth of a processor, a job saved nothing for 36 s. On purpose, and on a busy machine, a cold start took 81 s in place of 7.5 s, while two hosts were idle.

**Cause.** Hosts are judged by the steps that they compute, so none is while it starts Python and loads a model. A pause also makes the leader forget what it suspected.

**What was tried.** No fix, for lack of time. The leader could compare how long the hosts of one job take to load, but a host whose worker is cold would then be blamed beside warm ones.

**Test.** The case `N482` in `audit/known_issues/slow_hosts.py` is expected to fail.
