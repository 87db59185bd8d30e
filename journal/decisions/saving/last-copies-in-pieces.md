# Last copies travel in pieces

**Problem.** About 1% of the seeds of `sim --notices` lost a file that the links could have carried. We read the logs of 18 such runs. In most, one leaver's link idled while its partner was late with a large file, or two leavers sent the same file to one host. Both come from a file's having one sender.

| Option | Why, or why not |
|---|---|
| Judge slow copies more finely | Earlier fixes did that, and each moved the failures to other seeds. A repetition begins at the first byte, so it is too late once it is known to be needed. |
| Cancel a copy that is repeated | It ends the double traffic, but loses what has arrived, and leaves links idle. Not built. |
| All holders always send each file together | It needs no plan. But a host with a file of its own would give half its link to a shared one, and end a third later. Not built. |
| **A copy is read in pieces, and an idle holder takes some** | Chosen. The leader's plan stays, and its mistakes cost little. |

**How.** The target reads a fifth of what is left at a time, from 8 KiB to 16 MiB. Any order for the same file joins those pieces, whichever holder it names. A leaver that sends nothing is asked to help with the copy that has most left. A piece is read twice only if a holder with nothing else to do has waited a second for it, and twice as long as it would take itself.

Only the whole file has a hash. If that is wrong, the senders reread their copies, and the pieces of the damaged one are read from the others.

**What failed.** At first a copy ended with its named holder, and the helper's good pieces were thrown away. The test with a damaged partner showed that. And a drain's copy, which a notice then joined, was still read whole from both holders, so a drain's last copies travel in pieces too.

**Numbers.** Of seeds 10,000 to 10,999, 11 failed before, and none with the pieces and [four smaller fixes](../../bugs/saving/links-that-idled-or-sent-twice.md). The fixes were not measured one by one. Four of the 2,000 fresh seeds from 200,000 on then failed, and one of those still does.

**Cost.** A file of 240 KB takes about 15 requests in place of one. Only a target of protocol 18 reads in pieces, but it may do so from any holder.
