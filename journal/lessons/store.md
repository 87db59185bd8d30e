# The metadata store and the register: lessons

- **Confirm nothing that is only in the store.** [Orders](../bugs/store/s1-a1-orders-on-no-disk.md), [revocations](../bugs/store/s2-revocation-on-no-disk.md) and [drains](../bugs/store/s3-a3-drain-forgotten.md) were each lost that way. [One rule](../decisions/store/witnessed-records.md) now covers them all.
- **What was only shown must last too.** A client had seen [a step](../bugs/store/s6-late-swap.md), [a record](../bugs/store/s10-another-saved-at.md) and [a job in the queue](../bugs/store/n483-the-queue-lists-an-unconfirmed-job.md) that were later gone or changed.
- **An empty store looks like a new pool, and an old disk like a current one.** Hence [`--expect-hosts`](../bugs/store/a2-expected-hosts.md), [seals](../bugs/store/a4-restored-folders-vote.md) and [a majority of voters](../decisions/store/a-majority-of-hosts.md).
- **Whatever was given up can come back.** A step that had been given up returned in [one](../bugs/store/n320-a-step-that-was-given-up.md), [three](../bugs/store/n440-a-step-that-was-given-up-comes-back.md) and [four more](../bugs/store/n560-more-ways-back-for-a-step-that-was-given-up.md) ways. Fence it before you show a job without it.
- **Never use an identity twice.** Other jobs kept [taking a lost job's id](../bugs/store/n855-the-id-of-a-lost-job-while-hosts-are-away.md), until each job got [a uid](../decisions/store/job-identity.md).
- **State the fault model.** In [some histories](../bugs/store/n1-n2-n3-outside-the-fault-model.md) no leader can see that the store went back.
