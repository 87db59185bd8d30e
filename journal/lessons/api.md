# The API, its clients and security: lessons

- **Every size that a user chooses needs a limit.** [A job file of 3 kB](../bugs/api/x4-deep-job-file.md), [a tokenizer](../bugs/api/x10-huge-tokenizer.md) and [a header](../bugs/api/n140-header-of-a-model.md) could each take a server down.
- **Limits for each item do not bound the sum.** Users together could [still fill the store](../bugs/api/n540-n541-n542-a-budget-for-the-store.md), and [reads alone](../bugs/api/n1000-a-flood-of-reads-stopped-training.md) stopped training. Give each user [a budget](../decisions/api/users-budgets.md).
- **A request may arrive after its own repeat.** One [undid a later pause](../bugs/api/n82-a-late-attempt.md), and one [cancelled another job](../bugs/api/n340-a-name-that-moves.md). Every order now carries a sequencer.
- **Check the file that you have opened, and not its name.** Otherwise users [read outside the roots](../bugs/api/x6-x14-check-the-open-file.md). A refusal [can leak too](../bugs/api/n144-n145-refusals-of-hosts.md).
- **Loopback is not private.** A command sent its token to [whoever had the port](../bugs/api/c2-token-to-a-squatter.md), so tokens go [only over TLS](../decisions/api/tokens-only-over-tls.md).
