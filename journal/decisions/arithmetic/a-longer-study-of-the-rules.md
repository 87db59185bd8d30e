# A longer study of the cheaper rules

**The problem.** Rules 128 to 1024 and 8192 are the default from a width of 512 on. [Their studies](longer-spans.md#what-it-costs-in-loss) had at most 4 million tokens, and from random weights a width of 256, which hardly uses the longer spans.

**The result.** Three pairs cost **+0.17 ± 0.18%** of held-out loss, so their mean passes the limit of 0.3%. **The two that were planned first miss it, with +0.32%.** The default stays, on weak evidence: a one-sided 95% bound on the mean is +0.71%.

## The plan

The job, two seeds, the measure and the limit were fixed before the runs, and the size followed from four cores for an hour. They went faster than a probe had, so we added the third seed, before we had read any loss.
Each pair is the default against `rules = 0`, and both arms have the sampled head and 7 bits backward. A release build of `4a595146` ran `trimtab run job.toml --hosts 1 --set seed=N`, on the reference corpus with 4,096 words. A run has 17 million tokens.

```toml
name = "study"
steps = 520
tokens_per_step = 32_768
[model]
layers = 2
hidden = 512
heads = 4
kv_heads = 2
seq_len = 512
experts = 8
top_k = 2
expert_width = 512
[optimizer]
lr = 0.001
warmup_steps = 40
decay_share = 0.4
[eval]
every = 130
tokens = 294_912
[save]
every = 50
```

## The runs

| Seed | Loss with `rules = 0` | With the default | Cost at step 130, % | 260 | 390 | **520** |
|---|---|---|---|---|---|---|
| 1 | 2.77605 | 2.78992 | +0.15 | +0.47 | +0.42 | **+0.50** |
| 2 | 2.77485 | 2.77894 | +0.11 | -0.10 | -0.14 | **+0.15** |
| 3 | 2.77117 | 2.76737 | -0.28 | +0.02 | -0.06 | **-0.14** |
| Mean | | | -0.01 | +0.13 | +0.07 | **+0.17** |

The training loss of the last 100 steps was 0.31, 0.02 and -0.12% higher.

## What it does not show

- The loss is the job's own, so it includes the errors of each arm's forward pass. No export was scored in `f32`.
- The pairs differ by 0.32% from seed to seed. About ten would be needed for a standard error of 0.1%.
- The mean was highest at the end, which may be chance or a cost that grows. A real job is a thousand times as long.
- No run began from trained weights.
