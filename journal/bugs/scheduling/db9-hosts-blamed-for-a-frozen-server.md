# DB9. A frozen server reported that its hosts were lost

**Found by** an independent tester of the dashboard, a model.

**How it showed.** After the server alone was stopped for 32 s, the job's recovery said that 3 hosts were lost.

**Cause.** The hosts had left the silent server, which saw only that their sessions had ended.

**Fix.** A leader has several events a second, so it notices a gap of 3 s. If sessions end just after one, the cause names the server, and the recovery is timed from the start of the gap.

**Test.** `a_standstill_of_the_server_explains_only_the_next_loss`. A first version also blamed the server for a host that died just after the recovery.

**Cost.** A host that really dies during the gap is not named in the cause. A server that is cut off still cannot tell that from the loss of all hosts.
