//! What one host counts during a pass, and the all-reduce that ends it.
//!
//! Invariant: all that is summed over the hosts is integers, so every host ends with the same totals however they were
//! added. What cannot be added, such as a speed, goes in a word of its host's own.

use serde::{Deserialize, Serialize};
use trimtab_balance::{Controller, LayerAssignments, StepLog};
use trimtab_job::SourceRecord;
use trimtab_model::MetricSums;
use trimtab_net::collectives::Communicator;
use trimtab_numerics::ExactSum;

use crate::TrainError;
use crate::batch::TokenChunk;
use crate::dealing::Units;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Accounts {
    pub layers: Vec<LayerAccounts>,
    pub drop_log: StepLog,
    /// By data source.
    pub sources: Vec<SourceRecord>,
    pub heldout: Vec<SourceLoss>,
    /// Whether the layers get their `demand_se`.
    pub counts_by_source: bool,
    /// The sum over this host's tokens, in training.
    pub loss: ExactSum,
    /// The multiply-adds of this host's units.
    pub macs: f64,
    /// By layer, the rows that this host itself has put through experts, in any generation. Only a whole pass has them.
    pub loads: Vec<u64>,
    /// Where microbatches are dealt, those that are in this host's sums. Only a whole pass has them.
    pub units: Units,
    /// This host's share of what the model reports. Rank 0 adds the shares, since their names may differ.
    pub metrics: MetricSums,
    /// The experts of each token chunk and their encoded inputs, by layer and first token.
    #[cfg(test)]
    #[serde(skip)]
    pub routes: std::collections::BTreeMap<(usize, u32), (Vec<u32>, Vec<u8>)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LayerAccounts {
    /// What this host routed and processed. Its drops are counted from the published records.
    pub assignments: LayerAssignments,
    /// Rows that this host computed with a shadow expert.
    pub spilled: u64,
    /// Of the tokens that this host holds.
    pub rerouted: i64,
    /// Of the partitions whose last microbatch this host has led.
    pub demand_e: Vec<i64>,
    pub dropped: i64,
    /// By source and expert, of the tokens that this host holds. It is empty until it has some to count.
    pub demand_se: Vec<i64>,
    /// What the controller is told at the end of the step.
    pub statistics: Vec<i64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct SourceLoss {
    /// In an evaluation.
    pub loss: ExactSum,
    /// Tokens whose loss counts.
    pub targets: i64,
}

impl Accounts {
    pub fn new(controllers: &[Controller], sources: usize) -> Self {
        let layer = |controller: &Controller| LayerAccounts {
            assignments: LayerAssignments::default(),
            spilled: 0,
            demand_e: vec![0; controller.bias().len()],
            dropped: 0,
            demand_se: Vec::new(),
            rerouted: 0,
            statistics: vec![0; controller.step_words()],
        };
        Self {
            layers: controllers.iter().map(layer).collect(),
            sources: vec![SourceRecord::default(); sources],
            heldout: vec![SourceLoss::default(); sources],
            ..Self::default()
        }
    }

    pub fn note_sequence(&mut self, source: usize, tokens: usize, targets: usize) {
        self.sources[source].tokens += tokens as u64;
        self.heldout[source].targets += targets as i64;
    }

    /// The rows that went through experts, by layer.
    pub fn rows(&self) -> Vec<u64> {
        self.layers.iter().map(|layer| layer.assignments.forward.count as u64).collect()
    }

    /// Counts the experts that the tokens of a chunk have chosen in a layer, if that is wanted.
    pub fn note_choices(&mut self, layer: usize, TokenChunk { sources, experts_tk, .. }: &TokenChunk) {
        if !self.counts_by_source {
            return;
        }
        let LayerAccounts { demand_se, demand_e, .. } = &mut self.layers[layer];
        demand_se.resize(self.sources.len() * demand_e.len(), 0);
        for (source, experts) in sources.iter().zip(experts_tk.chunks(experts_tk.len() / sources.len())) {
            experts.iter().for_each(|&expert| demand_se[source * demand_e.len() + expert as usize] += 1);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        let Self { layers, drop_log, sources, heldout, loss, macs, metrics, .. } = other;
        for (sum, layer) in self.layers.iter_mut().zip(layers) {
            let LayerAccounts { assignments, spilled, rerouted, demand_e, demand_se, dropped, statistics } =
                layer;
            sum.assignments.merge(assignments);
            sum.spilled += spilled;
            sum.rerouted += rerouted;
            sum.dropped += dropped;
            add_words(&mut sum.demand_e, demand_e);
            sum.demand_se.resize(sum.demand_se.len().max(demand_se.len()), 0);
            add_words(&mut sum.demand_se, demand_se);
            add_words(&mut sum.statistics, statistics);
        }
        self.drop_log.merge(drop_log);
        for (sum, source) in self.sources.iter_mut().zip(sources) {
            sum.tokens += source.tokens;
            sum.dropped += source.dropped;
        }
        for (sum, source) in self.heldout.iter_mut().zip(heldout) {
            add_words(&mut sum.loss.0, &source.loss.0);
            sum.targets += source.targets;
        }
        add_words(&mut self.loss.0, &loss.0);
        self.macs += macs;
        self.metrics.merge(metrics);
        #[cfg(test)]
        self.routes.extend(other.routes.clone());
    }

    /// Replaces the losses, the targets, and each layer's demand, counts and statistics by their sums over all
    /// hosts. `extras` are summed with them.
    pub async fn all_reduce(
        &mut self,
        communicator: &Communicator,
        extras: Vec<&mut [i64]>,
    ) -> Result<(), TrainError> {
        let mut fields = extras;
        fields.push(&mut self.loss.0);
        for source in &mut self.heldout {
            fields.extend([&mut source.loss.0[..], std::slice::from_mut(&mut source.targets)]);
        }
        for layer in &mut self.layers {
            if self.counts_by_source {
                layer.demand_se.resize(self.sources.len() * layer.demand_e.len(), 0);
            }
            fields.extend([
                &mut layer.demand_se[..],
                &mut layer.demand_e[..],
                std::slice::from_mut(&mut layer.dropped),
                std::slice::from_mut(&mut layer.rerouted),
                &mut layer.statistics,
            ]);
        }
        let mut words: Vec<i64> = fields.iter().flat_map(|field| field.iter().copied()).collect();
        communicator.all_reduce(&mut words).await?;
        fields.into_iter().flatten().zip(words).for_each(|(word, sum)| *word = sum);
        Ok(())
    }

    /// The greatest demand for any expert in any layer.
    pub fn demand_max(&self) -> u64 {
        self.layers.iter().flat_map(|layer| &layer.demand_e).max().map_or(0, |&demand| demand as u64)
    }

    /// The tokens whose loss counts, or 1 if there are none.
    pub fn targets(&self) -> f64 {
        self.heldout.iter().map(|source| source.targets).sum::<i64>().max(1) as f64
    }
}

pub(crate) fn add_words(sums: &mut [i64], part: &[i64]) {
    sums.iter_mut().zip(part).for_each(|(sum, word)| *sum = sum.wrapping_add(*word));
}
