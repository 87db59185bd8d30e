//! Choosing experts, slice after slice, each with a bias corrected by the slices before it alone.
//!
//! Each group of sequences steers by its own statistics. A group may span hosts; all of them then add up its
//! statistics after each slice and make the same nudge. Scores are computed a sequence at a time, and only
//! those of the chosen experts are kept.

use std::cell::LazyCell;

use trimtab_balance::{Steering, top_k};
use trimtab_collectives::{add_packed, pack};

use super::packs::{Division, Pack, PackLayer};
use super::rows::wrong_size;
use super::stopwatch::Phase;
use super::trainer::Kernels;
use super::wave::Wave;
use super::worker::{Statistics, Worker, drain_words, reset_words};
use super::{TrainError, Trainer};

/// A group that this host takes part in.
struct Group {
    steering: Steering,
    /// The other hosts that hold some of its sequences.
    partners: Vec<usize>,
    /// Whether this host holds its first sequence, and so speaks for it at the end of the step.
    reports: bool,
}

/// The groups that this host takes part in, in one layer.
pub(super) struct Groups {
    /// The number of the first.
    first: usize,
    groups: Vec<Group>,
}

impl Trainer {
    /// Begins to steer `layer` in the next step. When the whole batch is one group, even a host with no sequences
    /// takes part, because the statistics then go round in an all-reduce.
    pub(super) fn groups(&self, layer: usize, division: &Division) -> Groups {
        let (geometry, controller) = (&division.geometry, &self.state.controllers[layer]);
        let mine = division.sequences_of(self.rank);
        let numbers = match geometry.groups() {
            1 => 0..1,
            _ if mine.is_empty() => 0..0,
            _ => mine.start / geometry.group_sequences..mine.end.div_ceil(geometry.group_sequences),
        };
        for mut worker in self.crew.scratches() {
            worker.statistics.resize_with(self.state.controllers.len(), Statistics::default);
            reset_words(&mut worker.statistics[layer].slice, numbers.len() * controller.slice_words());
            reset_words(&mut worker.statistics[layer].step, controller.step_words());
        }
        let group = |number| {
            let sequences = geometry.group(number);
            Group {
                steering: controller.steering(self.state.step + 1, sequences.len() * geometry.seq_len),
                reports: mine.contains(&sequences.start),
                partners: division.holders(sequences).filter(|&holder| holder != self.rank).collect(),
            }
        };
        Groups { first: numbers.start, groups: numbers.map(group).collect() }
    }

    /// This host's part of the controller's statistics for the step, once every wave has been routed.
    pub(super) fn step_statistics(&self, layer: usize, Groups { groups, .. }: &Groups) -> Vec<i64> {
        let mut sums = vec![0; self.state.controllers[layer].step_words()];
        self.crew
            .scratches()
            .for_each(|mut worker| drain_words(&mut sums, &mut worker.statistics[layer].step));
        groups.iter().filter(|group| group.reports).for_each(|group| group.steering.report(&mut sums));
        sums
    }
}

impl Wave<'_> {
    /// Routes the wave's tokens, going on from where earlier waves left `groups`.
    ///
    /// Returns this host's statistics of the last slice, if they are still to be summed over all hosts. They can then
    /// travel with the counts, which saves a round.
    pub(super) async fn steer(&mut self, layer: usize, groups: &mut Groups) -> Result<Vec<i64>, TrainError> {
        let (geometry, kernels) = (self.division.geometry, &self.trainer.kernels);
        let slice_words = self.trainer.state.controllers[layer].slice_words();
        for slice in geometry.slices_in(self.number) {
            let packs = self.packs.iter_mut().filter(|pack| pack.in_slice(geometry, slice).next().is_some());
            let route = |worker: &mut Worker, pack: &mut Pack| {
                for (index, sequence) in pack.in_slice(geometry, slice) {
                    let group = sequence / geometry.group_sequences - groups.first;
                    choose(kernels, worker, layer, &mut pack.layers[layer], index, |worker, chosen| {
                        let Statistics { slice, step } = &mut worker.statistics[layer];
                        let first_token = (sequence * geometry.seq_len) as u64;
                        let slice = &mut slice[group * slice_words..][..slice_words];
                        groups.groups[group].steering.choose(
                            &worker.values,
                            first_token,
                            chosen,
                            slice,
                            step,
                        );
                    });
                }
            };
            self.turn.hurry(Phase::Routing, packs.collect(), route).await;
            if slice_words == 0 {
                continue;
            }
            let mut sums = self.take_statistics(layer, groups.groups.len() * slice_words);
            if geometry.groups() > 1 {
                self.sum_in_groups(&groups.groups, &mut sums, slice_words).await?;
            } else if slice + 1 < geometry.slices_in(self.number).end {
                self.turn.wait(self.peers.all_reduce(&mut sums)).await?;
            } else {
                return Ok(sums);
            }
            self.turn.enter(Phase::Steering);
            groups.nudge(&sums);
        }
        Ok(Vec::new())
    }

    /// Routes the wave's tokens as an exported model would, and tells the controller nothing.
    pub(super) async fn route_with_saved_bias(&mut self, layer: usize) {
        let (kernels, bias) = (&self.trainer.kernels, self.trainer.state.controllers[layer].bias());
        let route = |worker: &mut Worker, pack: &mut Pack| {
            for index in 0..pack.sequences.len() {
                choose(kernels, worker, layer, &mut pack.layers[layer], index, |worker, chosen| {
                    top_k(&worker.values, bias, kernels.model.config().top_k, chosen);
                });
            }
        };
        self.turn.compute(Phase::Routing, self.packs.iter_mut().collect(), route).await;
    }

    /// This host's statistics of the slice just routed, group after group.
    fn take_statistics(&self, layer: usize, words: usize) -> Vec<i64> {
        let mut sums = vec![0; words];
        for mut worker in self.trainer.crew.scratches() {
            drain_words(&mut sums, &mut worker.statistics[layer].slice);
        }
        sums
    }

    /// Adds to each group's statistics those of its other hosts.
    async fn sum_in_groups(
        &mut self,
        groups: &[Group],
        sums: &mut [i64],
        slice_words: usize,
    ) -> Result<(), TrainError> {
        // Runs of sequences are contiguous, so two hosts share at most one group.
        let (mut shared, mut outgoing) = (Vec::new(), Vec::new());
        for (index, (group, mine)) in groups.iter().zip(sums.chunks(slice_words)).enumerate() {
            let mine = LazyCell::new(|| pack(mine));
            shared.extend(group.partners.iter().map(|&partner| (partner, index)));
            outgoing.extend(group.partners.iter().map(|&partner| (partner, (*mine).clone())));
        }
        let incoming = self.turn.wait(self.peers.exchange_with(outgoing)).await?;
        for ((partner, index), theirs) in shared.into_iter().zip(incoming) {
            let sum = &mut sums[index * slice_words..][..slice_words];
            add_packed(&theirs, sum).ok_or_else(|| wrong_size(partner))?;
        }
        Ok(())
    }
}

impl Groups {
    /// Corrects each group's bias by its summed statistics of one slice, if there are any.
    pub fn nudge(&mut self, sums: &[i64]) {
        if let Some(slice_words) = sums.len().checked_div(self.groups.len()).filter(|&words| words > 0) {
            let each = self.groups.iter_mut().zip(sums.chunks(slice_words));
            each.for_each(|(group, sum)| group.steering.nudge(sum));
        }
    }
}

/// Scores the sequence at `index` in a pack into `worker.values`, has `select` choose, and keeps the outcome.
fn choose(
    kernels: &Kernels,
    worker: &mut Worker,
    layer: usize,
    pack: &mut PackLayer,
    index: usize,
    select: impl FnOnce(&mut Worker, &mut [u32]),
) {
    let config = kernels.model.config();
    let (values, assignments) = (config.seq_len * config.hidden, config.seq_len * config.top_k);
    let normed = &pack.tape.normed()[index * values..][..values];
    worker.values.resize(config.seq_len * config.experts, 0.0);
    kernels.model.router_scores(&kernels.dense, layer, normed, &mut worker.values, &mut worker.scratch);
    let chosen = &mut pack.experts[index * assignments..][..assignments];
    select(worker, chosen);
    let kept = pack.scores[index * assignments..].chunks_mut(config.top_k);
    for ((kept, chosen), scores) in
        kept.zip(chosen.chunks(config.top_k)).zip(worker.values.chunks(config.experts))
    {
        kept.iter_mut().zip(chosen).for_each(|(kept, &expert)| *kept = scores[expert as usize]);
    }
}
