# One number for a job's rules

## The problem

Each fix that changed bits had got a job key, so that saved jobs could go on without it. By `79db17ff` there were five such switches, and a sixth was unreleased.
Each had a field in some section, a row in the manual, and its own lines in binding, forking, the report, the fingerprint, the check of protocols, the replay and the search for lost jobs.
Three of them were settled by three different pieces of code. Four more changes of bits were planned.

## Options

None of these has a figure of speed, since all run once for each submission. They were weighed on paper, and only the last was built.

1. **An edition: 1, 2, 3.** It reads best, and was the first plan. It fails on what is stored. A job of `79db17ff` may have any mix of the keys, so it needs exceptions beside its edition.
   Worse, a rule would apply where the edition has it and a test of the job says that it matters, and that test is not stable: a fork loses `init`, and counts as having weights of unknown size.
   A fork of an ordinary job with Muon would have gained the finer integers, and lost its parent's digests.
2. **An edition that turns on all its rules for every job.** That avoids the test. But every new job would get another fingerprint and be unreadable to hosts of the last release, also where no rule matters.
3. **The sum of one power of two for each rule.** Any mix is one number, the test runs only once, in binding, and a job to which no rule matters stores nothing. This was chosen.

## How it works

`crates/job/src/rules.rs` has the table. A line gives the value, what the rule changes (evaluations, gradients or updates), the first protocol that knows it, and when it matters.
Binding, forks, reports, fingerprints, replays and admission all read that table.

The five released keys are taken out of a job when it is read, and put back when it is written. Converting them for good would have stopped saved jobs on hosts of `79db17ff` in a rolling upgrade.
The same reader serves job files, so those that name a key still resume their jobs. The fingerprint counts those five rules under their old names, so it does not depend on the spelling.

## Keys that stay

- `torch.key_order` holds the order of the user's tables. It is data, which no number can carry.
- `torch.allow_weaker_guard` is a consent and changes no bits. Deriving it would give that consent for the owner.
- `model.frozen_in_f32` has three values that trade memory for exactness, and its default depends on the folder.

## What it costs

- A new job that gets any rule needs protocol 16, also if `79db17ff` knows that rule.
- A report that is edited and submitted as a new job keeps its number, so it does not gain a rule that the edit makes matter.
- A fork that sets `spikes = {}` now keeps rule 4, so AdamW goes on leaving out the updates that were skipped before.

## Tests

`crates/job/tests/rules.rs` tries every mix of three keys. `python/tests/test_old_pools.py` opens a real pool of `79db17ff`, whose nine paused jobs have each key at both values, and compares their later digests and held-out losses with that release's.
