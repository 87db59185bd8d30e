# The worst of many machines

**Problem.** [On 125 machines](a-thousand-hosts.md), the leader left out five for round trips such as 14 ms against 4, and one host for its speed. All passed their tests, and the job went through twelve generations.
A symptom was any part that was three times as slow as the median, or 1.35 times for a processor. Among 125 healthy machines, some always are. The job had slowed down for other reasons, and they were charged for it.

| Option | Verdict |
|---|---|
| Excuse a symptom with which the job has kept its pace | Built earlier. It does not help if the symptom and the slowdown begin together, as after a restart. |
| Raise the factor with the number of machines | Not built. Among machines that are alike it would hide a real fault. |
| **Measure the machines' spread, and ask what the worst of so many would show** | Built, for mild symptoms of links, processors and disks. |

The spread is the ratio of the 90th percentile to the median, so up to a tenth of the machines can be sick without hiding each other. If that ratio is 1.7 among 125 machines, a mild symptom now needs 5.5 times the median.
If it is 1.1, the old factors decide. Severe symptoms are judged as before, and so are pools of fewer than 32 machines.

**Only a unit test with made-up readings covers this.** The run's round trips were not kept, so we do not know that they were log-normal. Heavier tails would still cause wrong suspicions.
