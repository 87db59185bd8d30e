# Routing rounds that are fair samples

**Problem.** At hidden 256, `e16754d` dropped 6.6% of job R's assignments and 14.3% of job L's (`bench/balance/shapes.py` defines both), against 0.2% at hidden 64. In a wide model a sequence's
tokens choose alike. A round was four whole sequences, so its bias had been fitted to other sequences, and one of them could fill an expert.

## The shape of the runs

A round now takes a run of positions from every sequence of its microbatch. After a fraction x of the rounds, a fraction f(x) of each sequence is routed. Percent dropped, for one seed, without rerouting:

| f(x) | R, 16 rounds | L with 3 layers and 4 steps, 4 rounds in a microbatch | The same with 8 rounds |
|---|---|---|---|
| x | 0.099 | | |
| x² | 0.035 | 0.49 | 0.006 |
| x³ | 0.098 | | |
| **1 − (1 − x²)²** | 0.014 | 0.49 | 0.008 |

Short first runs help because the bias has not met these sequences. With x³ the last run is so long that its error overflows, since nothing can make up for it. The chosen curve is short at both ends.
On L the number of rounds matters far more than their shape, because each microbatch brings new sequences. So a microbatch of long sequences gets at least 8.
That doubles the round trips of L and ocean in each layer, from 4.

A run of one position would have cost a whole tile of 64 tokens in the selector. So an engine now scores any list of a chunk's tokens, and is told the choices once. Rerouting needed that too.

## Short sequences stay whole

Our guess was that runs would be no worse anywhere, and for an hour every job used them (`099b64e`). They are worse when sequences are short and many. With 512 experts, sequences of 128 and a million tokens a step,
the hottest expert of each of 16 steps had 1.07 to 1.23 shares, against 1.05 to 1.13 with whole sequences. tide-128 overflowed by 0.005% in its first four steps, and by nothing before.
We infer that early and late positions choose differently, in the same way in every partition, so that the error does not average out. It would also have stopped speculation, which needs steps under 1.175 shares.

So a round takes whole sequences if it gets at least 16, and if 8 of them would not exceed an expert's share of a partition. That leaves tide-8 and tide-128 with the rounds that they had.

## Cost

tide-128 on one VM of 8 cores, `e16754d` against runs with rerouting, in alternating pairs. The VMs' speed drifted by up to 35% during the trial, so only the pairs say anything.

| Hosts | The new time for a step over the old, in six pairs on two VMs | Mean |
|---|---|---|
| 8 | 0.98, 1.06, 0.95, 0.99, 1.08, 0.94 | 1.00 |
| 128 | 0.93, 1.05, 1.04, 1.00, 1.00, 1.11 | 1.02 |

That build still gave tide-128 runs, and rerouted in it. Its rounds and messages are now those of `e16754d`, and that was not timed again.
