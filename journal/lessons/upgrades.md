# Upgrades: lessons

- **Keep what a job was admitted with, and never derive it again.** A job that got [a new probe](../bugs/upgrades/n1200-n1202-a-job-that-goes-on-got-a-new-probe.md) could stall for good, and a stricter check [refused an admitted job](../bugs/upgrades/n713-admitted-job-refused-for-its-init-folder.md).
- **A stricter guard is a break too.** It [failed sound jobs](../bugs/upgrades/n683-an-earlier-job-that-replaces-an-object.md) of an earlier release.
- **A new job key is a change of protocol.** One [broke a rolling upgrade](../bugs/upgrades/n595-a-key-that-earlier-hosts-reject.md).
- **Test with what the old release really stored,** and make it [large enough to need the conversion](../decisions/upgrades/format-numbers.md).
- **Do not send users to an old commit.** The one that our error named [could no longer read the folder](../decisions/project/fewer-parts.md) once a newer program had opened it.
