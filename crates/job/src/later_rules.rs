//! Keys that turn on a rule which earlier releases lacked.
//!
//! Invariant: in a job that has been bound, an absent key means the earlier rule. Binding writes the key into a new job for
//! which it could make a difference, and into no other. So a saved job and its forks keep their bits.

use trimtab_balance::Overflow;
use trimtab_numerics::RowPrecision;

use crate::JobSpec;

struct Rule {
    key: fn(&mut JobSpec) -> &mut Option<bool>,
    value: fn(&JobSpec) -> Option<bool>,
    matters: fn(&JobSpec) -> bool,
}

const RULES: [Rule; 4] = [
    Rule {
        key: |it| &mut it.spikes.counts_skips,
        value: |it| it.spikes.counts_skips,
        matters: |it| it.spikes.skip_above.is_some(),
    },
    Rule {
        key: |it| &mut it.balance.leaves_full_groups,
        value: |it| it.balance.leaves_full_groups,
        matters: choices_share_groups,
    },
    Rule {
        key: |it| &mut it.balance.moves_whole_tokens,
        value: |it| it.balance.moves_whole_tokens,
        matters: choices_share_groups,
    },
    Rule {
        key: |it| &mut it.eval.fine_rows,
        value: |it| it.eval.fine_rows,
        matters: |it| it.init.is_some() && it.exchange.precision == RowPrecision::Int8,
    },
];

/// Whether one of a token's choices can keep another from being rerouted.
fn choices_share_groups(spec: &JobSpec) -> bool {
    let reroutes = spec.balance.overflow == Overflow::Reroute && spec.balance.capacity_factor.is_finite();
    reroutes && spec.group_limit().is_some_and(|limit| limit.top_groups < spec.model.top_k)
}

impl JobSpec {
    /// Turns on those that matter, unless they already did for one of the `earlier` jobs that it goes on with, which lacks them.
    pub(crate) fn settle_later_rules<'a>(&mut self, earlier: impl IntoIterator<Item = &'a Self> + Clone) {
        for Rule { key, value, matters } in RULES {
            if earlier.clone().into_iter().any(|it| matters(it) && value(it).is_none()) {
                key(self).take_if(|is_set| !*is_set);
            } else if matters(self) {
                key(self).get_or_insert(true);
            }
        }
    }

    /// Keeps them from changing a job that has been bound, if it is bound again as a new one.
    pub(crate) fn pin_later_rules(&mut self) {
        for Rule { key, matters, .. } in RULES {
            if matters(self) && self.fork.is_none() {
                key(self).get_or_insert(false);
            }
        }
    }

    /// Removes the keys that have this value.
    pub(crate) fn without_later_rules(mut self, that_are: bool) -> Self {
        for Rule { key, .. } in RULES {
            key(&mut self).take_if(|is_set| *is_set == that_are);
        }
        self
    }

    pub(crate) fn names_later_rules(&self) -> bool {
        RULES.iter().any(|rule| (rule.value)(self).is_some())
    }
}
