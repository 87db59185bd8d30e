# Saving, repair and forks: lessons

- **Let one compare-and-swap make a step exist.** Timeouts then [cost only time](../decisions/saving/commit-and-recovery.md).
- **Equal contents have equal names.** Only a manifest can say that a file is garbage; a host that judged alone [removed both copies](../bugs/saving/d1-g1-g5-equal-files.md).
- **Away is not lost, and neither is unreadable.** Confusing them gave up [a kept step](../bugs/saving/d9-kept-step-with-a-log.md), [a fork's history](../bugs/saving/n1183-n1184-a-fork-while-history-is-away.md) and [a whole step](../bugs/saving/n1027-old-marks-of-damage-give-up-a-step.md).
- **A removal can arrive late.** It took the files of [a fork](../bugs/saving/k1-late-removal.md), and of [a running job](../bugs/saving/n840-a-late-resume-removes-new-files.md).
- **One pass that does everything starves something.** Copies that could not succeed [held up others](../bugs/saving/n995-n996-n998-repair-that-cannot-succeed.md), [more than once](../bugs/saving/n1180-n1181-two-more-queues-that-starve.md). Repair is now [a queue](../decisions/saving/repair-at-once.md), and never waits for the next save.
- **The first and the last save count too.** With a [gradient log](../decisions/saving/gradient-log.md) they were the costliest.
