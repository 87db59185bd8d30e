# SP7: the sound host with a pipeline's head was set aside as slow

**Found by** an independent tester of pipelines, a model.

**How it showed.** With short documents and `model.document_mask`, the head's host "computed at 14% of the others' speed", and so did the one that replaced it.

**Cause.** A speed is modelled work over time. The model charges for attention that the mask skips, so any of its errors made one stage look slower than the others.

**Fix.** In a pipeline, the leader compares speeds only among hosts that processed the same layers, and not those of the last, which may share the head. Every host is still judged by the processor time that its threads get.

**Test.** `a_pipelines_host_is_slow_only_beside_others_with_the_same_layers` in `crates/coordinator/src/state/health/speeds.rs`.

**Cost.** A pipeline's host that has no such comparison, and is slow although it gets its cores, now keeps its place. The cuts still follow its speed.
