//! Held-out loss, as an exported model would score: with the saved bias if its class has one, and no drops.
//!
//! Invariant: an evaluation changes no state.

use trimtab_data::Heldout;
use trimtab_job::StepRecord;

use crate::accounting::Accounts;
use crate::pass::Purpose;
use crate::report::by_name;
use crate::{TrainError, Trainer};

impl Trainer {
    /// Fills in the figures of a step that evaluates.
    pub(crate) async fn evaluate(&mut self, record: &mut StepRecord) -> Result<(), TrainError> {
        for set in [None].into_iter().chain((0..self.eval_sets.len()).map(Some)) {
            let (losses, accounts) = self.score(set).await?;
            if let Some(set) = set.map(|number| &self.eval_sets[number]) {
                record
                    .heldout_by_set
                    .extend(weighted_mean(&losses, &set.weights).map(|it| (set.name.clone(), it)));
                continue;
            }
            record.heldout_loss = weighted_mean(&losses, &self.batches.weights(record.step));
            let named = self.source_names.iter().zip(losses);
            record.heldout_by_source = named.filter_map(|(name, loss)| Some((name.clone(), loss?))).collect();
            for (figures, layer) in record.layers.iter_mut().zip(&accounts.layers) {
                let by_source = layer.demand_se.chunks(layer.demand_e.len());
                let by_source = by_source.map(|demand| demand.iter().map(|&count| count as u64).collect());
                figures.demand_by_source = by_name(&self.source_names, by_source);
            }
        }
        Ok(())
    }

    /// What a pass over one of `eval.sets`, or else over the job's own data, starts counting from.
    pub(crate) fn empty_accounts(&self, is_training: bool, set: Option<usize>) -> Accounts {
        let sources = set.map_or(self.source_names.len(), |set| self.eval_sets[set].weights.len());
        let mut accounts = Accounts::new(&self.state.controllers, sources);
        accounts.counts_by_source =
            !is_training && set.is_none() && self.context.job.spec.source_counts(sources) > 0;
        accounts
    }

    /// The mean loss of each source, which has none if the loss mask covers its whole sample.
    async fn score(&mut self, set: Option<usize>) -> Result<(Vec<Option<f64>>, Accounts), TrainError> {
        let peers = self.peers.next_pass();
        let sample: &Heldout = set.map_or(&self.heldout, |set| &self.eval_sets[set].sample);
        let (read, layout) =
            (|sequence| sample.read(sequence), self.layout.for_evaluation(sample.sequences()));
        let (mut accounts, _) =
            self.pass(peers, layout, &read, Purpose { set, ..Purpose::default() }).await?;
        accounts.all_reduce(self.peers.communicator(), Vec::new()).await?;
        let losses =
            accounts.heldout.iter().map(|it| (it.targets > 0).then(|| it.loss.value() / it.targets as f64));
        let losses = Vec::from_iter(losses);
        if losses.iter().flatten().any(|loss| !loss.is_finite()) {
            return Err(TrainError::Diverged {
                step: self.state.step,
                tensor: "the held-out loss".to_owned(),
            });
        }
        Ok((losses, accounts))
    }
}

/// The mean of the losses that exist, by `weights` that add up to 1. `None` if none of those has any weight.
fn weighted_mean(losses: &[Option<f64>], weights: &[f64]) -> Option<f64> {
    let measured = || losses.iter().zip(weights).filter_map(|(loss, &weight)| Some(((*loss)?, weight)));
    let (sum, total) =
        measured().fold((0.0, 0.0), |(sum, total), (loss, weight)| (sum + loss * weight, total + weight));
    // A total that is 1 but for rounding would only disturb the last bit.
    (total > 0.0).then(|| if losses.contains(&None) { sum / total } else { sum })
}
