//! The rules by which a job computes: the changes of bits that a new job gets, and that a saved one goes on without.
//!
//! To change the bits of new jobs, add a line to the table below, and ask [`JobSpec::follows`] where the two ways part.
//!
//! Invariants:
//! - A job stores its rules as one number, the sum of their values. A value never changes, and is never used again.
//! - Binding gives a job only the rules that matter to it, so all other jobs keep their fingerprints.
//! - Releases up to 79db17ff stored a key for each rule. A job that names such a key keeps it, so that they can still read it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use toml::Table;
use trimtab_balance::Overflow;
use trimtab_numerics::RowPrecision;

use crate::parse::apply_override;
use crate::retired::take;
use crate::{JobError, JobSpec};

/// The first protocol whose processes can read the number.
const PROTOCOL_OF_NUMBER: u32 = 16;

/// What a rule changes. Each includes what those before it do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Changes {
    /// Only held-out losses, so it is no part of the fingerprint.
    Evaluations,
    /// What a step computes, but not how the logged gradients are applied.
    Gradients,
    /// Also what a replay of the gradient log computes.
    Updates,
}

struct Row {
    rule: Rule,
    changes: Changes,
    /// The first protocol whose processes know it.
    protocol: u32,
    /// Whether it could make a difference to a job.
    matters: fn(&JobSpec) -> bool,
}

macro_rules! table {
    ($($(#[$doc:meta])+ $name:ident = $value:literal, $changes:ident, $protocol:literal, $matters:expr;)+) => {
        /// A way to compute that an earlier release lacked.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[repr(u64)]
        pub enum Rule { $($(#[$doc])+ $name = $value),+ }

        const TABLE: &[Row] =
            &[$(Row { rule: Rule::$name, changes: Changes::$changes, protocol: $protocol, matters: $matters }),+];
    };
}

// Each line has a rule's value, which is the next power of two, and then the fields of its `Row`.
table! {
    /// Gradients far below the usual ones get finer integers. See journal/bugs/arithmetic/n265-gradients-below-the-floor.md.
    TinyGradients = 1, Updates, 11, JobSpec::expects_tiny_gradients;
    /// What rounding leaves of a phase's quotas counts in the next.
    CarriesQuotas = 2, Gradients, 15, JobSpec::has_many_phases;
    /// Skipped updates are counted, so that AdamW leaves them out of its steps and a run of them has an exact limit.
    CountsSkips = 4, Updates, 15, |it| it.spikes.skip_above.is_some();
    /// See [`trimtab_balance::GroupLimit::leaves_full_groups`].
    LeavesFullGroups = 8, Gradients, 15, choices_share_groups;
    /// An evaluation's rows travel in `bf16` and not in `int8`, which shifts a trained model's loss by about 0.2%.
    FineRows = 16, Evaluations, 15, |it| it.init.is_some() && it.exchange.precision == RowPrecision::Int8;
    /// See [`trimtab_balance::GroupLimit::moves_whole_tokens`].
    MovesWholeTokens = 32, Gradients, 16, choices_share_groups;
    /// A large model's microbatch is one sequence, if that is long enough. See journal/decisions/step/whole-layers.md.
    SingleSequences = 64, Gradients, 16, JobSpec::suits_single_sequences;
    /// See [`trimtab_model::Shortcuts::rounds_activations`].
    RoundsActivations = 128, Gradients, 16, JobSpec::takes_shortcuts;
    /// See [`trimtab_model::Shortcuts::integer_attention`].
    IntegerAttention = 256, Gradients, 16, JobSpec::takes_shortcuts;
    /// See [`trimtab_model::Shortcuts::gate_and_up_of_bytes`].
    GateAndUpOfBytes = 512, Gradients, 16, JobSpec::takes_gate_and_up_of_bytes;
    /// See [`trimtab_model::Shortcuts::long_spans`].
    LongSpans = 1024, Gradients, 16, JobSpec::takes_shortcuts;
    /// Large experts get longer expert chunks in a small step. See journal/decisions/step/long-expert-chunks.md.
    LongExpertChunks = 2048, Gradients, 16, JobSpec::has_short_expert_chunks;
    /// See [`trimtab_model::Shortcuts::causal_order`], and journal/decisions/step/causal-pieces.md.
    CausalOrder = 4096, Gradients, 16, JobSpec::suits_causal_order;
    /// See [`trimtab_model::Shortcuts::longer_spans`].
    LongerSpans = 8192, Gradients, 16, JobSpec::takes_shortcuts;
    /// See [`JobSpec::routers_learn_bias`], and journal/bugs/balance/experts-that-run-away.md.
    LearnsBias = 16384, Gradients, 17, |it| it.absorbs_bias() && it.balance.moves_bias();
    /// See [`trimtab_model::NativeJob::rounds_without_bias`]. It also holds for an export in bfloat16.
    UnbiasedWeights = 32768, Gradients, 17, |it| it.init.is_some();
    /// The default mixture goes by each source's sequences, and not by its tokens, so that an epoch has each sequence once.
    WeighsSequences = 65536, Gradients, 18, JobSpec::packs_by_default_shares;
}

/// Never add to them.
const EARLIER_KEYS: [(Rule, &str); 5] = [
    (Rule::TinyGradients, "numerics.tiny_gradients"),
    (Rule::CarriesQuotas, "data.carries_quotas"),
    (Rule::CountsSkips, "spikes.counts_skips"),
    (Rule::LeavesFullGroups, "balance.leaves_full_groups"),
    (Rule::FineRows, "eval.fine_rows"),
];

/// Whether one of a token's choices can keep another from being rerouted.
fn choices_share_groups(spec: &JobSpec) -> bool {
    let reroutes = spec.balance.overflow == Overflow::Reroute && spec.balance.capacity_factor.is_finite();
    reroutes && spec.group_limit().is_some_and(|limit| limit.top_groups < spec.model.top_k)
}

fn sum_of(is_included: impl Fn(&Row) -> bool) -> u64 {
    TABLE.iter().filter(|row| is_included(row)).map(|row| row.rule as u64).sum()
}

/// A job's rules. The default is a job file's that names none, and a saved job's that follows none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Rules {
    number: Option<u64>,
    /// Those that the job names by their earlier keys, which go before the number.
    #[serde(skip)]
    keys: BTreeMap<Rule, bool>,
}

impl Rules {
    /// The sum of the values of those that the job follows.
    pub fn number(&self) -> u64 {
        sum_of(|row| self.get(row.rule) == Some(true))
    }

    /// Whether the job follows `rule`, or nothing if it has neither been given that nor declined it by its key.
    pub(crate) fn get(&self, rule: Rule) -> Option<bool> {
        self.keys.get(&rule).copied().or((self.number.unwrap_or(0) & rule as u64 > 0).then_some(true))
    }

    /// Adds `rule`, unless its key has decided.
    pub(crate) fn adopt(&mut self, rule: Rule) {
        if self.get(rule).is_none() {
            *self.number.get_or_insert(0) |= rule as u64;
        }
    }

    /// Those of a fork that has `named` these, before it adopts any.
    pub(crate) fn inherit(named: Self, parent: &Self) -> Self {
        if named.has_number() {
            return named;
        }
        Self { number: parent.number, keys: parent.keys.clone().into_iter().chain(named.keys).collect() }
    }

    /// In a job file, a number is the whole answer, and binding adds nothing to it.
    pub fn has_number(&self) -> bool {
        self.number.is_some()
    }

    pub(crate) fn has_keys(&self) -> bool {
        !self.keys.is_empty()
    }

    /// Those that change the result, as a number alone.
    pub(crate) fn of_result(&self) -> Self {
        let number = self.number() & sum_of(|row| row.changes >= Changes::Gradients);
        Self { number: Some(number), keys: BTreeMap::new() }
    }

    /// Those that a replay of the gradient log needs, such that as many releases as possible can read them.
    pub fn of_replay(&self) -> Self {
        Self::in_earlier_keys(self.number() & sum_of(|row| row.changes == Changes::Updates))
    }

    /// As earlier releases wrote them, but for those which they lacked.
    pub(crate) fn in_earlier_keys(number: u64) -> Self {
        let rules = EARLIER_KEYS.into_iter().map(|(rule, _)| rule).filter(|&rule| number & rule as u64 > 0);
        let rest = rules.clone().fold(number, |rest, rule| rest & !(rule as u64));
        Self { number: (rest > 0).then_some(rest), keys: rules.map(|rule| (rule, true)).collect() }
    }

    /// What the releases that knew only some of them would have made of the same job file.
    fn earlier_forms(&self) -> Vec<Self> {
        let before = |later: &Row| self.number.unwrap_or(0) & sum_of(|row| row.protocol < later.protocol);
        let numbers = std::collections::BTreeSet::from_iter(TABLE.iter().map(before).chain(self.number));
        numbers.into_iter().map(|it| Self { number: (it > 0).then_some(it), ..self.clone() }).collect()
    }

    /// The first protocol whose processes can read them and know them all.
    pub(crate) fn protocol_needed(&self) -> Option<u32> {
        let named = TABLE.iter().filter(|row| self.get(row.rule).is_some()).map(|row| row.protocol);
        named.chain(self.number.map(|_| PROTOCOL_OF_NUMBER)).max()
    }

    /// Takes them out of a job's keys.
    pub(crate) fn take_from(job: &mut Table) -> Result<Self, JobError> {
        let number = job.remove("rules").map(|value| value.try_into::<u64>()).transpose();
        let number = number.map_err(|_| JobError::key("rules", "must be a whole number; leave it out"))?;
        if let Some(number) = number.filter(|number| number & !sum_of(|_| true) > 0) {
            let problem = format!("is {number}, which only a later release knows; upgrade trimtab");
            return Err(JobError::key("rules", problem));
        }
        let mut keys = BTreeMap::new();
        for (rule, key) in EARLIER_KEYS {
            let Some(value) = take(job, key) else { continue };
            keys.insert(rule, value.as_bool().ok_or_else(|| JobError::key(key, "must be true or false"))?);
        }
        Ok(Self { number, keys })
    }

    /// Puts back the keys, which serde leaves out.
    pub(crate) fn write_keys(&self, job: &mut Table) {
        for (rule, key) in EARLIER_KEYS {
            if let Some(value) = self.keys.get(&rule) {
                apply_override(job, &format!("{key}={value}")).expect("a job has only sections on that path");
            }
        }
    }
}

impl JobSpec {
    /// Whether this job computes by `rule`.
    pub fn follows(&self, rule: Rule) -> bool {
        self.rules.get(rule) == Some(true)
    }

    /// The sum of the rules that could make a difference to it.
    fn rules_that_matter(&self) -> u64 {
        sum_of(|row| (row.matters)(self))
    }

    /// Adds those of the rules in `sum` that the job it is meant to be, if that exists, has not been saved without.
    fn adopt_rules(&mut self, sum: u64, saved: Option<&Self>) {
        for Row { rule, .. } in TABLE {
            if sum & *rule as u64 > 0 && saved.is_none_or(|it| it.rules.get(*rule).is_some()) {
                self.rules.adopt(*rule);
            }
        }
    }

    /// Settles the rules of a job that goes on with `earlier`, if there is one, and whose other keys have `declined` some.
    /// A fork's have been settled before.
    pub(crate) fn settle_rules(&mut self, earlier: Option<&Self>, declined: u64) {
        if self.fork.is_none() && !self.rules.has_number() {
            // A ramp that was saved with those keeps them.
            let too_late = if earlier.is_none() { self.rules_of_later_sizes() } else { 0 };
            self.adopt_rules(self.rules_that_matter() & !declined & !too_late, earlier);
        }
        self.rules.number.take_if(|number| *number == 0);
        // The same rules are also written alike, so that the hosts which could read the job still can.
        if let Some(earlier) = earlier.filter(|it| it.rules.number() == self.rules.number()) {
            self.rules.clone_from(&earlier.rules);
        }
    }

    /// Gives a fork the rules that only its changes make matter, so one that changes nothing has its parent's digests.
    pub(crate) fn settle_rules_of_fork(&mut self, parent: &Self, made: Option<&Self>) {
        let unchanged = Self { fork: self.fork.clone(), ..parent.clone() };
        // Binding has hidden whether the parent declined the first. Without a new length, the second comes of a new size.
        let has_new_sequences = self.model.seq_len != parent.model.seq_len || self.suits_single_sequences();
        let declined = Rule::GateAndUpOfBytes as u64
            | if has_new_sequences { 0 } else { Rule::CausalOrder as u64 }
            | self.declined_shortcuts();
        // One that was made with those keeps them.
        let declined = if made.is_none() { declined } else { 0 };
        // It has been settled with the fork's place in the data.
        let declined = declined | Rule::WeighsSequences as u64;
        self.adopt_rules(self.rules_that_matter() & !unchanged.rules_that_matter() & !declined, made);
    }

    /// The sum of the rules that only later sizes of a ramp ask for, but that would change its earlier steps too.
    /// A job does without them, so that a ramp computes what a fork for each size does.
    fn rules_of_later_sizes(&self) -> u64 {
        let first = Self { tokens_per_step: self.tokens_at(1).into(), ..self.clone() };
        let for_all_steps = Rule::GateAndUpOfBytes as u64 | Rule::CausalOrder as u64;
        self.rules_that_matter() & !first.rules_that_matter() & for_all_steps
    }

    /// The rules for this bound job, if it has some that the `others` of its sweep were admitted too early for.
    pub fn rules_beside<'a>(&self, others: impl Iterator<Item = &'a Self>) -> Option<u64> {
        let first_unknown = |other: &Self| {
            let known =
                TABLE.iter().filter(|row| other.rules.get(row.rule).is_some()).map(|row| row.protocol).max();
            // A job's other keys can decline these.
            let may_lack = |row: &Row| {
                [Rule::GateAndUpOfBytes, Rule::CausalOrder, Rule::WeighsSequences].contains(&row.rule)
            };
            let lacked = TABLE
                .iter()
                .filter(|row| Some(row.protocol) > known && (row.matters)(other) && !may_lack(row));
            lacked.map(|row| row.protocol).min()
        };
        let protocol = others.filter(|it| it.fork.is_none()).filter_map(first_unknown).min()?;
        Some(self.rules.number() & sum_of(|row| row.protocol < protocol))
            .filter(|it| *it != self.rules.number())
    }

    /// The rules that earlier releases may have given to this job's file.
    pub(crate) fn earlier_rules(&self) -> Vec<Rules> {
        let (mut forms, mut by_all_sizes) = (self.rules.earlier_forms(), self.clone());
        by_all_sizes.adopt_rules(self.rules_of_later_sizes(), None);
        if by_all_sizes.rules != self.rules {
            forms.extend(by_all_sizes.rules.earlier_forms());
        }
        forms
    }

    /// Keeps binding from adding to the rules of a job that has been bound, if it is bound again as a new one.
    pub(crate) fn pin_rules(&mut self) {
        let is_open = |row: &Row| (row.matters)(self) && self.rules.get(row.rule).is_none();
        if self.fork.is_none() && TABLE.iter().any(is_open) {
            self.rules.number.get_or_insert(0);
        }
    }

    /// Makes the number the whole answer for a job that names rules by their earlier keys, so that it alone repeats the job.
    pub(crate) fn sum_up_rules(&mut self) {
        if self.rules.has_keys() {
            self.rules.number = Some(self.rules.number());
        }
    }

    /// Whether `edited` has other rules by its owner's wish, and not only because others matter to it.
    pub(crate) fn is_asked_for_other_rules(&self, edited: &Self) -> bool {
        let differing = self.rules.of_result().number() ^ edited.rules.of_result().number();
        differing & !(self.rules_that_matter() ^ edited.rules_that_matter()) > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rule_has_the_next_power_of_two() {
        assert!(TABLE.iter().enumerate().all(|(at, row)| row.rule as u64 == 1 << at));
    }
}
