# Testing and the shape of the code: lessons

- **"Held" means only that the checks found nothing.** A review found over a hundred bugs [in audited promises](../decisions/project/audits.md).
- **Tests decay.** Some [excused what they should find](../bugs/project/k7-checks-that-excused-too-much.md), some [no longer reached their case](../bugs/project/k8-fault-tests-in-one-group.md), and some [trained on the journal](../bugs/project/k12-tests-train-on-the-journal.md). Run a fix's test [against the old program](../decisions/project/testing-against-the-old-version.md), and [check the tools](../decisions/project/checking-the-tools.md).
- **Name the commit of every verdict.** The documents once [called broken promises held](../bugs/project/k13-verdicts-for-older-commits.md).
- **A deterministic simulator also proves refactors.** A thousand seeds had [equal traces](../decisions/project/coordinator-layers.md) before and after the coordinator was cut into layers.
- **Measure a build before splitting crates.** New crates saved 2%, and [optimising each function once](../decisions/project/build-time.md) saved more than half.
- **Give the peers their best settings.** Our twofold lead was [1.2x to 1.4x](../decisions/project/timing-the-peers.md) against bfloat16.
