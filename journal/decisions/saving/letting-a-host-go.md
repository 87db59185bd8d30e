# When a host with a notice may go

**Problem.** Two rounds had fixed lost hand-overs one by one, each with a scripted scene. A tester, which was a model, then lost jobs in nine further ways. In the worst, the leader took the hosts that were connected for all that there are ([CP1](../../bugs/saving/cp1-a-release-while-no-receiver-was-connected.md)).

**The rule.** `Releases::may_release` lets a host go early only if a staying host has confirmed each of its files. While a connected host could take a last copy, the leaver stays beyond its notice. While only an absent one could, it stays until its notice ends.

| Question | Option | Why, or why not |
|---|---|---|
| Which absent hosts count? | Those that had no notice | CP1's third host had had one, since it was being restarted. |
| | **All, but for drained hosts and spot hosts that had a notice** | Chosen. A pool that is stopped one host at a time waits out a notice at the end. |
| What if all hosts have a notice? | Release all | A host that only restarts could have taken the others' files. |
| | Release none | Every restart of a pool of one or two would take 25 s, and nobody could come back meanwhile. |
| | **Release the stable hosts without state first, or else all together** | Chosen. One that went first would be waited for by the rest. |
| Is a step committed on leavers while the receivers are away? | Always | It confirms a step that may be lost, and voids what was sent of the one before. |
| | Never | Stopping a pool with an idle or a long dead host would lose the unsaved steps. |
| | **Not if one went in the last 30 s, unless it left with them** | Chosen. |

**The generator.** `trimtab-chaos sim --notices` gives notice to one holder, to partners or to all hosts but one. It overlaps that with up to three of these: crashes, restarts and pauses of the staying hosts, cut or restarted servers, a further notice, damage and a firewall. It destroys each disk at its host's exit.

Its links are just wide enough for either the states or everything. That is 90% of the notice for a paused job and 70% for a running one, whose save shares the link at first. After a fault the time counts from 8 s after its end. Files are indivisible, and the stages of a hand-over are added up. A host that exits early must leave everything behind, whatever its link.

It found [five more ways](../../bugs/saving/what-took-a-leavers-link.md) to lose a job, and [four mistakes](../../bugs/saving/cp6-copies-on-time-were-sent-again.md) in our new judgment of slow copies.

**Its first fresh seeds.** Of the 1,000 from 10,000 on, 15 lost something, each at the end of a notice and none by an early exit. [Their causes](../../bugs/saving/links-that-idled-or-sent-twice.md) are fixed, chiefly by [sending last copies in pieces](last-copies-in-pieces.md).
