//! Choosing experts, slice after slice, each with a bias corrected by the slices before it alone.
//!
//! Each group of sequences steers by its own statistics. A group may span hosts; all of them then add up its
//! statistics after each slice and make the same nudge. Scores are computed a sequence at a time, and only
//! those of the chosen experts are kept.

use bytes::Bytes;
use trimtab_balance::{Steering, top_k};

use super::packs::{Division, Pack, PackLayer};
use super::rows::wrong_size;
use super::stopwatch::Phase;
use super::trainer::Kernels;
use super::worker::{Worker, add_words, drain_words, reset_words, words};
use super::{TrainError, Trainer};

/// A group that this host takes part in.
struct Group {
    steering: Steering,
    /// The other hosts that hold some of its sequences.
    partners: Vec<usize>,
    /// Whether this host holds its first sequence, and so speaks for it at the end of the step.
    reports: bool,
}

impl Trainer {
    /// Routes this host's tokens, and returns its part of the controller's statistics for the step.
    pub(super) async fn steer(&mut self, layer: usize, division: &Division) -> Result<Vec<i64>, TrainError> {
        let (geometry, controller) = (&division.geometry, &self.state.controllers[layer]);
        let (slice_words, step_words) = (controller.slice_words(), controller.step_words());
        let (first_group, mut groups) = self.my_groups(layer, division);
        for worker in self.crew.scratches() {
            reset_words(&mut worker.slice_statistics, groups.len() * slice_words);
            reset_words(&mut worker.step_statistics, step_words);
        }
        for slice in 0..geometry.slices {
            let kernels = &self.kernels;
            let packs = self.packs.iter_mut().filter(|pack| pack.in_slice(geometry, slice).next().is_some());
            let route = |worker: &mut Worker, pack: &mut Pack| {
                for (index, sequence) in pack.in_slice(geometry, slice) {
                    let group = sequence / geometry.group_sequences - first_group;
                    choose(kernels, worker, layer, &mut pack.layers[layer], index, |worker, chosen| {
                        let Worker { values: scores, slice_statistics, step_statistics, .. } = worker;
                        let first_token = (sequence * geometry.seq_len) as u64;
                        let statistics = &mut slice_statistics[group * slice_words..][..slice_words];
                        groups[group].steering.choose(
                            scores,
                            first_token,
                            chosen,
                            statistics,
                            step_statistics,
                        );
                    });
                }
            };
            self.crew.each(packs.collect(), route).await;
            self.peers.watch.lap(Phase::Routing);
            if slice_words > 0 {
                self.nudge(&mut groups, slice_words, geometry.groups() == 1).await?;
            }
        }
        let mut statistics = vec![0; step_words];
        self.crew.scratches().for_each(|worker| drain_words(&mut statistics, &mut worker.step_statistics));
        groups.iter().filter(|group| group.reports).for_each(|group| group.steering.report(&mut statistics));
        Ok(statistics)
    }

    /// Routes this host's tokens as an exported model would, and tells the controller nothing.
    pub(super) async fn route_with_saved_bias(&mut self, layer: usize) {
        let (kernels, bias) = (&self.kernels, self.state.controllers[layer].bias());
        let route = |worker: &mut Worker, pack: &mut Pack| {
            for index in 0..pack.sequences.len() {
                choose(kernels, worker, layer, &mut pack.layers[layer], index, |worker, chosen| {
                    top_k(&worker.values, bias, kernels.model.config().top_k, chosen);
                });
            }
        };
        self.crew.each(self.packs.iter_mut().collect(), route).await;
        self.peers.watch.lap(Phase::Routing);
    }

    /// The number of this host's first group, and all of them. When the whole batch is one group, even a host
    /// with no sequences takes part, because the statistics then go round in an all-reduce.
    fn my_groups(&self, layer: usize, division: &Division) -> (usize, Vec<Group>) {
        let (geometry, rank) = (&division.geometry, self.peers.rank());
        let mine = division.sequences_of(rank);
        let numbers = match geometry.groups() {
            1 => 0..1,
            _ if mine.is_empty() => 0..0,
            _ => mine.start / geometry.group_sequences..mine.end.div_ceil(geometry.group_sequences),
        };
        let group = |number| {
            let sequences = geometry.group(number);
            let tokens = sequences.len() * geometry.seq_len;
            Group {
                steering: self.state.controllers[layer].steering(self.state.step + 1, tokens),
                reports: mine.contains(&sequences.start),
                partners: division.holders(sequences).filter(|&holder| holder != rank).collect(),
            }
        };
        (numbers.start, numbers.map(group).collect())
    }

    /// Sums each group's statistics of the slice just routed over its hosts, and nudges its bias.
    async fn nudge(
        &mut self,
        groups: &mut [Group],
        slice_words: usize,
        global: bool,
    ) -> Result<(), TrainError> {
        let mut sums = vec![0; groups.len() * slice_words];
        self.crew.scratches().for_each(|worker| drain_words(&mut sums, &mut worker.slice_statistics));
        if global {
            self.peers.all_reduce(&mut sums).await?;
        } else {
            // Runs of sequences are contiguous, so two hosts share at most one group.
            let (mut shared, mut outgoing) = (Vec::new(), Vec::new());
            for (index, (group, mine)) in groups.iter().zip(sums.chunks(slice_words)).enumerate() {
                let mine = Bytes::copy_from_slice(bytemuck::cast_slice(mine));
                shared.extend(group.partners.iter().map(|&partner| (partner, index)));
                outgoing.extend(group.partners.iter().map(|&partner| (partner, mine.clone())));
            }
            for ((partner, index), theirs) in
                shared.into_iter().zip(self.peers.exchange_with(outgoing).await?)
            {
                if theirs.len() != slice_words * size_of::<i64>() {
                    return Err(wrong_size(partner));
                }
                add_words(&mut sums[index * slice_words..][..slice_words], words(&theirs));
            }
        }
        groups.iter_mut().zip(sums.chunks(slice_words)).for_each(|(group, sum)| group.steering.nudge(sum));
        self.peers.watch.lap(Phase::Steering);
        Ok(())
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
