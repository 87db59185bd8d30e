# A lower loss than an auxiliary loss gives

**The aim of 1% below a tuned dropless auxiliary loss is not shown, and the study is unfinished.** Two of four changes are built, as options that are off. The other two exist only in [a patch](lower-loss.patch) to `79db17ff`, for one host.

All figures are measured. Differences are percent of held-out loss, with standard errors over paired seeds. Two seeds differ by about 0.5% by chance, so a figure from one or two is only a hint.

## The problem

`steer` ends [1 to 2% above that rival](../../bugs/balance/k10-loss-above-an-auxiliary-loss.md) on most short jobs. A first study of 320 short runs found three reasons.

- **Capacity costs loss in a small batch.** Held to a factor of 1.25, the rival's lead with top-2 of 512 fell from 1.9% to 0.7%. Bursts must go to the wrong experts, and each expert learns from few tokens.
- **With top-1, `steer` levels counts and not gates.** A quarter of the experts got under a quarter of the mean sum of gates, against 2.5% of the rival's.
- **A bias on probabilities suits a sharp router badly.** With a sharper router it cost 3% on one seed, presumably because the bias's error decides a tiny second choice.

## The four changes

| Part | What it does | Alone, on top-2 of 512 | Leaving it out of all four |
|---|---|---|---|
| `common` | A layer's experts start alike, also take a step on their mean gradient, and are pulled towards their mean at first | −3.1 ± 0.5 | +2.8 ± 0.8 |
| `logits` | The bias is added to log-probabilities | −0.7 ± 0.2 | +1.3 ± 0.3 |
| `lazy` | The saved bias is smoothed, and a step need only end between 0.3 and 1.2 shares | −0.43 ± 0.01 | +0.2 ± 0.1 |
| `router` | The router takes a faster Muon step, in coordinates in which its input is white | +0.2 ± 0.5 | +0.4 ± 0.3 |

Those are two seeds of 300 steps. Together the four were 2.5 to 8% below the rival on five short jobs, but only 0.3 to 1.7% below a rival with `router` and `common` too.
With Muon on top-6 of 64, `steer`, the design and the rival tied.

These failed in that study, mostly on two seeds of `small`: moving the bias into the gates (+0.2), no gradient from the router into the hidden state (+0.5), twice that gradient (+0.7), softer gates (+0.3),
a router's rate that decays early (+0.6), pulling experts together throughout (+1.6), and halving or doubling the experts' rate (+1.1, +1.2). Drawing router rows towards their tokens gained 0.7 alone, and nothing beside Muon.

## Do `common` and `router` last?

The job is `small-long`: top-2 of 128, hidden 64, and 1,600 steps of 8,192 tokens. It was the longest that about three core-hours allowed. **Its curve shows no distinct second fall, so it does not say what happens after one.**

| Rule, at a rate of 0.006 | Seed 1, for tuning | Seed 21 | Seed 22 |
|---|---|---|---|
| `steer` | 2.4301 | 2.4343 | 2.4381 |
| With `logits` and `lazy` | | −0.82 | −0.21 |
| With all four | −0.82 | −1.14 | −0.85 |
| The rival, weight 0.1 | −0.19 | −0.20 | +0.09 |
| The rival with `router` and `common` | | −0.81 | +0.01 |

The family is ERNIE's, so the runs with `logits` could not be exported. The rival puts 4 to 6% of its assignments over capacity. Its weight was tried at 0.03 and 0.1 only, and with the long pull.

- **The rate matters more than any of the four.** Doubling it to 0.006 gave the plain rival 1.6%. The first study had used 0.003 here, and 0.012 is untried.
- **We had expected the pull to carry over as a share of the job, and it does not.** Over 30% of 1,600 steps, at 18% a step, the rival with both parts ended 1.3% *above* the plain one.
  The runs that gain pull by 9% a step for 120 steps, and halve the router's factor. Those three changed together, so the pull is the likely cause and not the proven one.
- **`common` and `router` are not shown to keep 0.5%, so they are not built for many hosts.** They added 0.32 and 0.64% to the other two parts, and gave the rival 0.61 and 0.08%. After 300 steps of the job with 512 experts they had given it 2%.
- All four were 0.95 and 0.94% below the plain rival, and 0.34 and 0.86% below the one with both parts. That is near the aim, on two seeds and against a rival that is hardly tuned.

## What is built

**`balance.steer.logits`.** The controller takes the logarithm itself, from the exponent's bits and one quadratic term, so the engines and the gates are untouched and `trimtab.torch.Router` has the same code.
The trial had changed the engine's scores instead, and took the exponential again for the gates.

No class of transformers has a bias on its logits. These were the ways to keep an export's loss:

| Way | Verdict |
|---|---|
| Only for families that [absorb the bias](../models/absorbing-the-bias.md) | Built. A test loads such an export in stock transformers. |
| Make Mixtral the default family | It has no shared experts or dense layers, and programs that name ERNIE's class would break. |
| Let ERNIE absorb too, and export a bias of zeros | Not built, since absorbing has the fault below. |
| Train on logits, and evaluate and export with a fitted bias on probabilities | Untried, and now the most promising. It needs no absorbing, and the reported loss would be the export's. |

**`balance.steer.slack`** is the lazy bias. The trial bounded each expert by itself, so what one was denied pushed the others over their bounds: on made-up scores, a bound of 1.1 shares gave loads above 1.2.
The built one scales all free loads so that they add up, which left at most 1.17, where level steering leaves 1.07. With counts two steps late, one of 256 experts then swung on made-up bursts, where none does without slack.
A lazy bias trusts the one that the step began with, so the two keys are refused together.

These are Mixtral's family on top-2 of 512, against `steer` without either option.

| Option | Seed 21 | Seed 22 | Rerouted, % | Calm steps, % |
|---|---|---|---|---|
| Neither | 2.8608 | 2.8799 | 0.02 | 12 to 17 |
| `slack = 0.15` | −0.38 | −0.68 | 0.03 | 0 |
| `logits` | −0.56 | −1.19 | 0.54 to 0.75 | 2 to 3 |
| Both | +1.44 | −1.28 | 0.9 to 1.1 | 0 |

The runs with `logits` came before the fix below. No run dropped an assignment.

**What slack costs.** A step is calm if no expert passes 1.175 shares, and three calm steps let the next [skip the capacity's messages](capacity-scope.md). Both jobs are tide with experts of width 32.

| Job | Slack | Calm steps, % | Hottest expert, mean | Spilled, % | Busiest host over all steps |
|---|---|---|---|---|---|
| 16,384 tokens a step, 100 steps, 4 hosts | 0 | 100 | 1.03 | 0.17 | 1.003 |
| | 0.15 | 96 | 1.16 | 0.37 | 1.001 |
| 262,144 tokens a step, the first 12 steps, 1 host | 0 | 100 | 1.03 | | |
| | 0.15 | 58 | 1.16 | | |

We had expected large shares to hide the slack, and in those early steps they do not. As a default it would therefore slow tide, so it can become one only for small shares, whose steps are seldom calm anyway. Step times were not measured, nor were reef and ocean.

## Absorbing makes a few experts run away

With `logits`, Mixtral's family rerouted far more than ERNIE's had in the trial. These are one seed of top-2 of 256, hidden 96 and 200 steps of 8,192 tokens.

| Run | Lowest bias | Rerouted in the last 25 steps, % | Held-out loss |
|---|---|---|---|
| ERNIE, slack | −0.18 of a probability | 0.00 | 3.430 |
| ERNIE, the trial's `logits` and `lazy` | −2.1 logits | 0.00 | 3.428 |
| Mixtral, neither | −0.77 of a probability | 0.01 | 3.470 |
| Mixtral, both | −19 logits | 0.82 | 3.454 |
| The same, fixed | −24 logits | 0.42 | 3.458 |

One cause was ours. A router takes over at most 0.2 logits a step, and the controller gave up a tenth of its whole bias, so such an expert began each step hot. It now gives up only what is taken over.

The runaway itself stays, **and today's absorbing has it too.** Our guess is that an offset along the mean input favours the tokens with the least of that mean, so the expert is left with tokens on which further offsets have no grip.
A bias ends at −32 logits, and beyond that only rerouting would hold such an expert. The families' initial weights differ, so the losses of ERNIE and Mixtral are not paired.

Two later seeds with default keys, at the same sizes on other text, showed no wrong answer. In stock transformers, Mixtral's family had 5.0% of its held-out assignments above capacity, and ERNIE 6.3 to 7.4% with its bias.
Both had a busiest expert of 3.5 to 4.8 shares. Mixtral's lowest bias was −0.24 against −0.015, in the one layer and seed that we read, and its loss was 0.5 to 0.9% higher.

In [Gemma 4](../../bugs/pytorch/e16-a-bias-that-transformers-skips.md#how-it-was-built) the runaway came on both seeds, and made one diverge. `absorption::Fit` ended it there, which supports our guess.
It did not last in long jobs, and [a gradient has replaced the offsets](../../bugs/balance/experts-that-run-away.md).

## Decision

Both options stay off, and no default changes its bits. Two seeds of one short job are not the six of three shapes that a default needs, and the sweep of 200 shapes was not run with either.

## What remains

[The plan](../../../bench/records/balance/lower-loss-plan.txt) lists the runs, and skips those that [have a record](../../../bench/records/balance/lower-loss.jsonl) on the same data. The first study's are marked `earlier`, since its data differs.

```sh
git worktree add ../trial 79db17ff && git -C ../trial apply "$PWD/journal/decisions/balance/lower-loss.patch"
cargo build --release --bin trimtab --manifest-path ../trial/Cargo.toml
bench/trial_study.py --trial ../trial/target/release/trimtab --program target/release/trimtab
bench/trial_study.py --compare small-long aux=0.1,optimizer.lr=0.006
```

`data/reference` and `data/reference-bytes` must exist, as `bench/accuracy_study.py` makes them. For many hosts, `common` needs a sum of one expert's size for each layer's gradient and for its weights, and `router` needs `hidden²` sums.
The checkpoint and the gradient log must carry them.
