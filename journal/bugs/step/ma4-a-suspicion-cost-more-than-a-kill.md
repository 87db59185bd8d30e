# MA4. A pause of the only server discarded the step

**Found by** a tester on 128 machines and a reviewer of the design, both models.

**How it showed.** The server stood still for 6 s, and all 128 microbatches ran again, though no host had any fault. Killing it would have cost none. One job process that crashed, hung or passed its memory limit cost the step too.

**Cause.** A host that reconnected was always told to stop, which erases its pass and its shares. Any ending that was not on a short list of harmless ones sent that order to all hosts.

**Fix.** A host that reconnects is interrupted, and the next generation finds out what still counts. That is safe now that [findings outlive generations](../arithmetic/findings-that-vanish-with-a-generation.md).
After a crash, a hang, a breach of memory or refused data, only the host that had it is stopped. So is nobody in a deadlock that came after the pass. All work still goes if such trouble comes twice before a step is saved, since the kept work may be its cause.

**Tests.** `a_pause_of_the_only_server_costs_no_work` in `crates/chaos/tests/progress.rs`, and a unit test in `state/jobs/generation.rs`.

**Cost.** A host that the job goes on without holds its pass's memory for up to five minutes, or until another job needs it. A deadlock within a pass still costs the step.
