//! The job file's `[data]` section.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{DataError, Dataset, PackedSource, Position, SkipSteps};

const PHASES_MAX: usize = 1024;

/// What a job trains on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DataConfig {
    /// A folder or an `s3://BUCKET/PREFIX` written by `trimtab data prepare`.
    pub path: PathBuf,
    /// The order in which each source is read.
    #[serde(default)]
    pub order: Order,
    /// Shares of the sources over time. Empty means in proportion to their sizes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mixture: Vec<Phase>,
    /// Whether what rounding leaves of a phase's quotas counts in the next. It is no key, but one of the job's rules.
    #[serde(skip)]
    pub carries_quotas: bool,
    /// How conversations become sequences. Binding sets it for a new job that has any. A job that was saved without it
    /// wraps them.
    pub packing: Option<Packing>,
    /// Binding fills it in: the largest [`PackedSource::truncated_share`] among the sources that are trained on.
    pub truncated_share: Option<f64>,
    /// Binding fills in the data set's [`Dataset::stop_tokens`], which its digest does not cover.
    pub stop_tokens: Option<Vec<u32>>,
    /// Binding a new job fills in a line for each of its data sets that has a [`Dataset::doubt`].
    pub doubt: Option<String>,
    /// The batches that are passed over. They count among the steps of the mixture's phases.
    #[serde(default, skip_serializing_if = "SkipSteps::is_empty")]
    pub skip_steps: SkipSteps,
    /// Where a fork has taken up the data.
    pub position: Option<Position>,
}

/// How conversations become sequences. Documents are always wrapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Packing {
    /// A sequence holds whole conversations, or the start of one that is longer, and then padding.
    Whole,
    /// Conversations lie end to end, and are cut wherever a sequence ends.
    // It needs no padding, which is usually a few percent, and leaves out no token. It is off because it trains many
    // answers without their prompts. Choose it to repeat the batches of a job that has it, or for conversations
    // that are far longer than any sequence can be. See journal/decisions/data/packing-conversations.md.
    Wrapped,
}

/// The order in which a source is read. A source that runs out starts again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    /// Each pass visits every sequence once, in a new order.
    #[default]
    Shuffled,
    /// From the first token to the last.
    Sequential,
}

/// The mixture from one step until the next phase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// The first step of the phase, counted from 1.
    pub from_step: u64,
    /// Relative shares of sequences, by source. A source that is left out gets none.
    pub weights: BTreeMap<String, f64>,
    /// The batch during this phase, if a fork has changed it since. Only a fork sets it, and only for past phases.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sequences_per_step: Option<u64>,
}

impl DataConfig {
    /// Checks all that can be checked without the data set.
    pub fn validate(&self) -> Result<(), DataError> {
        if self.path.as_os_str().is_empty() {
            return Err(DataError::invalid(
                "data.path",
                "is empty; name a folder made by `trimtab data prepare`",
            ));
        }
        if self.mixture.len() > PHASES_MAX {
            return Err(DataError::invalid("data.mixture", format!("may have at most {PHASES_MAX} phases")));
        }
        let from_step = |problem| DataError::invalid("data.mixture.from_step", problem);
        if self.mixture.first().is_some_and(|first| first.from_step != 1) {
            return Err(from_step("must be 1 in the first phase; steps count from 1"));
        }
        if !self.mixture.is_sorted_by(|earlier, later| earlier.from_step < later.from_step) {
            return Err(from_step("must rise from each phase to the next; reorder the phases"));
        }
        self.mixture.iter().try_for_each(Phase::validate)
    }

    /// Whether `step` is the first of a phase, so that its loss says nothing against that of the step before.
    pub fn begins_phase(&self, step: u64) -> bool {
        let batches = self.skip_steps.batch_of(step - 1) + 1..=self.skip_steps.batch_of(step);
        let begins_fork = |it: &Position| u64::from(it.step) + 1 == step && it.batches_in_phase == 0;
        self.mixture.iter().any(|phase| batches.contains(&phase.from_step))
            || self.position.as_ref().is_some_and(begins_fork)
    }

    /// The phases, with the default one written out.
    pub fn phases(&self, data: &Dataset) -> Vec<Phase> {
        if !self.mixture.is_empty() {
            return self.mixture.clone();
        }
        let sizes = data.source_names().into_iter().enumerate();
        let weights =
            sizes.map(|(source, name)| (name.to_owned(), data.train_tokens(source) as f64)).collect();
        vec![Phase { from_step: 1, weights, sequences_per_step: None }]
    }

    /// For each source whose conversations are kept whole, its sequences. Fails if the mixture draws on one without any.
    pub(crate) fn packed_sources(
        &self,
        data: &Dataset,
        seq_len: usize,
    ) -> Result<Vec<Option<Arc<PackedSource>>>, DataError> {
        let pack = |(source, name)| {
            if self.packing != Some(Packing::Whole) || !data.is_chat(source) {
                return Ok(None);
            }
            if data.conversations(source).is_none() {
                let problem = format!(
                    "({}) does not say where its conversations end, since an earlier version prepared it; prepare it \
                     again in a new folder, or set data.packing = \"wrapped\", which cuts many answers from their prompts",
                    data.path().display()
                );
                return Err(DataError::invalid("data.path", problem));
            }
            let packed = data.packed(source, seq_len)?;
            if packed.train_sequences() == 0 && self.draws_on(name) {
                let problem = format!(
                    "is {seq_len}, and no training conversation of the source {name} reaches an answer within so many \
                     tokens; raise it"
                );
                return Err(DataError::invalid("model.seq_len", problem));
            }
            Ok(Some(packed))
        };
        data.source_names().into_iter().enumerate().map(pack).collect()
    }

    /// Packs the conversations, and fills in [`Self::truncated_share`].
    pub fn measure_truncation(&mut self, data: &Dataset, seq_len: usize) -> Result<(), DataError> {
        let named = self.packed_sources(data, seq_len)?.into_iter().zip(data.source_names());
        let trained = named.filter_map(|(packed, name)| packed.filter(|_| self.draws_on(name)));
        self.truncated_share = trained.map(|it| it.truncated_share()).filter(|it| *it > 0.0).reduce(f64::max);
        Ok(())
    }

    /// Whether any phase gives the source a share.
    pub fn draws_on(&self, source: &str) -> bool {
        self.mixture.is_empty() || self.mixture.iter().any(|phase| phase.weights.get(source) > Some(&0.0))
    }

    /// Checks that the data set has every source that the mixture names.
    pub fn check_sources(&self, data: &Dataset) -> Result<(), DataError> {
        let known = data.source_names();
        let mut named = self.mixture.iter().flat_map(|phase| phase.weights.keys());
        named.find(|name| !known.contains(&name.as_str())).map_or(Ok(()), |unknown| {
            let problem =
                format!("names a source that {} lacks; use {}", data.path().display(), known.join(", "));
            Err(DataError::invalid(format!("data.mixture.weights.{unknown}"), problem))
        })
    }
}

impl Phase {
    fn validate(&self) -> Result<(), DataError> {
        let step = self.from_step;
        for (name, weight) in &self.weights {
            if !weight.is_finite() || *weight < 0.0 {
                let problem = format!("is {weight} from step {step}; use a finite number, 0 or more");
                return Err(DataError::invalid(format!("data.mixture.weights.{name}"), problem));
            }
        }
        let total: f64 = self.weights.values().sum();
        if !total.is_normal() {
            let problem = format!("add up to {total} from step {step}; give some source a weight such as 1");
            return Err(DataError::invalid("data.mixture.weights", problem));
        }
        Ok(())
    }
}
