# Testing and the shape of the code: decisions

| Entry | Decision |
|---|---|
| [fault-testing](fault-testing.md) | A simulator with one runtime for each process, and the bugs that it found. |
| [one-fault-rig](one-fault-rig.md) | All real faults go through the rig in `audit/`. |
| [audit-of-faults-within-a-step](audit-of-faults-within-a-step.md) | The audit draws jobs and unequal hosts, and lets several faults fall inside one step. |
| [tests-replaced](tests-replaced.md) | Each fault test that was replaced or removed, and what covers its promise. |
| [testing-against-the-old-version](testing-against-the-old-version.md) | The test of a fix must fail on the version before it. |
| [ordering-the-python-tests](ordering-the-python-tests.md) | Slow files begin first, and the longest are divided to fill the end. |
| [checking-the-tools](checking-the-tools.md) | The test script, the timeline and the benchmarks were themselves checked. |
| [timing-the-peers](timing-the-peers.md) | The peers get bfloat16 where the processor has it, and their best layout of ranks. |
| [fewer-parts](fewer-parts.md) | Crates follow ideas and not a size, and twelve job keys went. |
| [coordinator-state](coordinator-state.md) | The leader's state has one owner, with events going in and orders coming out. |
| [coordinator-layers](coordinator-layers.md) | The coordinator's decisions, tasks and API are three layers, which import in one direction. |
| [build-time](build-time.md) | Optimise each function once, and let the crates that no token passes through share their generic code. |
| [crates-and-names](crates-and-names.md) | Names are the field's own. **Partly gone:** that split into crates, and the coordinator's one lock. |
| [how-much-code](how-much-code.md) | How lines are counted, and why there came to be more. |
| [audits](audits.md) | Every audit up to `ab8e1761`, each promise's verdict, and the misses. |
| [destroying-released-hosts](destroying-released-hosts.md) | A nemesis of its own drains hosts, gives them notice, and spares no copy on those that the pool has released. |
| [sharing-the-machine-among-tests](sharing-the-machine-among-tests.md) | Build once, run Rust under nextest, and give the steps with deadlines cores of their own. |
| [Changed tests](tests-changed-with-the-five-rules.md) | An independent check of the tests that changed with the fixes of hand-overs, the register and large jobs. |
| [Changed tests, again](tests-changed-with-timeouts-and-storms.md) | An independent check of the tests that changed with the timeouts, the storms and the pool. |
