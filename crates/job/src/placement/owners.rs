//! Which host owns each checkpoint chunk.
//!
//! Invariants:
//! - No host owns more than an even share, rounded up, of any layer's experts, or of all experts.
//! - No host owns more of the other chunks' bytes than an even share and the largest of them.
//! - A chunk leaves its owner only if that host is gone or is above one of those shares.
//! - An expert and its adapters have one owner.

use std::collections::{BTreeMap, BTreeSet};

use trimtab_balance::Controller;
use trimtab_model::{ChunkSize, ModelDescription};

use crate::JobSpec;

/// Where a chunk has been until now.
#[derive(Clone, Debug, Default)]
pub struct OwnerHint {
    /// The rank of its last owner, if that host still takes part.
    pub last_owner: Option<u32>,
    /// The ranks that have a saved copy on their own disks.
    pub on_disk: Vec<u32>,
}

/// The sizes of the chunks that are to be owned.
pub(super) struct StateSizes {
    layers: usize,
    experts: usize,
    chunks_per_expert: usize,
    /// Of one expert in each layer, from the largest to the smallest.
    pub expert_bytes: Vec<u64>,
    /// The dense chunks and the controllers, in the order of their numbers.
    other_bytes: Vec<u64>,
    others_total_bytes: u64,
    pub largest_other_bytes: u64,
}

impl StateSizes {
    pub fn new(spec: &JobSpec, model: &ModelDescription) -> Self {
        Self::counting(model, ChunkSize::bytes, Controller::saved_bytes_max(&spec.balance, model.experts))
    }

    /// Only the chunks that change, and only those that are frozen.
    pub fn trained_and_frozen(spec: &JobSpec, model: &ModelDescription) -> [Self; 2] {
        let controller_bytes = Controller::saved_bytes_max(&spec.balance, model.experts);
        [
            Self::counting(model, ChunkSize::state_bytes, controller_bytes),
            Self::counting(model, ChunkSize::frozen_bytes, 0),
        ]
    }

    fn counting(model: &ModelDescription, bytes: fn(ChunkSize) -> u64, controller_bytes: u64) -> Self {
        let dense = model.stages.iter().flat_map(|stage| &stage.chunks).copied().map(bytes);
        let mut expert_bytes =
            Vec::from_iter((0..model.moe_layers()).map(|it| model.sum_in_expert(it, bytes)));
        expert_bytes.sort_by(|a, b| b.cmp(a));
        let other_bytes =
            Vec::from_iter(dense.chain(std::iter::repeat_n(controller_bytes, model.moe_layers())));
        Self {
            layers: model.moe_layers(),
            experts: model.experts,
            chunks_per_expert: model.chunks_per_expert(),
            expert_bytes,
            others_total_bytes: other_bytes.iter().sum(),
            largest_other_bytes: other_bytes.iter().copied().max().unwrap_or(0),
            other_bytes,
        }
    }

    /// The most experts that `count` of so many hosts own together.
    pub fn most_experts(&self, hosts: usize, count: usize) -> u64 {
        let all = self.layers * self.experts;
        all.min(count * all.div_ceil(hosts)) as u64
    }

    /// The most that those experts take.
    fn most_expert_bytes(&self, hosts: usize, count: usize) -> u64 {
        let (mut left, in_layer) =
            (self.most_experts(hosts, count), self.experts.min(count * self.experts.div_ceil(hosts)));
        let of_layer = |bytes: &u64| {
            let taken = left.min(in_layer as u64);
            left -= taken;
            taken * bytes
        };
        self.expert_bytes.iter().map(of_layer).sum()
    }

    /// The most state that `count` of so many hosts own together.
    pub fn most_bytes(&self, hosts: usize, count: usize) -> u64 {
        self.most_expert_bytes(hosts, count)
            + self.others_total_bytes.min(count as u64 * self.others_bytes_max(hosts))
    }

    /// The state of a host with the most experts and an even share of the rest.
    pub fn usual_bytes(&self, hosts: usize) -> u64 {
        self.most_expert_bytes(hosts, 1) + self.others_total_bytes.div_ceil(hosts as u64)
    }

    /// An expert's chunks are taken to be equal.
    pub fn largest_chunk_bytes(&self) -> u64 {
        let of_experts = self.expert_bytes.first().map_or(0, |bytes| bytes / self.chunks_per_expert as u64);
        of_experts.max(self.largest_other_bytes)
    }

    fn others_bytes_max(&self, hosts: usize) -> u64 {
        self.others_total_bytes / hosts as u64 + self.largest_other_bytes
    }

    /// `ranks` lists all hosts, group after group. Experts without a hint are dealt round them in that order, which
    /// gives every position within the groups an equal part of each layer.
    pub fn assign(&self, ranks: &[u32], hint: impl Fn(u32) -> OwnerHint) -> Vec<u32> {
        let experts = self.layers * self.experts;
        let (each, others) = (self.chunks_per_expert, self.other_bytes.len());
        let chunks = (0..each * experts).step_by(each).chain(each * experts..each * experts + others);
        let hints = Vec::from_iter(chunks.map(|chunk| hint(chunk as u32)));
        let mut owners = self.deal_experts(ranks, &hints[..experts]);
        self.level_experts(ranks.len(), &hints, &mut owners);
        let mut owners =
            Vec::from_iter(owners.into_iter().flat_map(|owner| std::iter::repeat_n(owner, each)));
        owners.extend(self.deal_others(ranks, &hints[experts..]));
        owners
    }

    /// Levels each layer by itself.
    fn deal_experts(&self, ranks: &[u32], hints: &[OwnerHint]) -> Vec<u32> {
        let share = self.experts.div_ceil(ranks.len());
        let (mut owners, mut in_all) = (vec![None; hints.len()], vec![0usize; ranks.len()]);
        for (owners, hints) in owners.chunks_mut(self.experts).zip(hints.chunks(self.experts)) {
            let mut in_layer = vec![0; ranks.len()];
            for (owner, hint) in owners.iter_mut().zip(hints) {
                if let Some(rank) = hint.last_owner.filter(|&rank| in_layer[rank as usize] < share) {
                    *owner = Some(rank);
                    in_layer[rank as usize] += 1;
                    in_all[rank as usize] += 1;
                }
            }
        }
        for (owners, hints) in owners.chunks_mut(self.experts).zip(hints.chunks(self.experts)) {
            let mut in_layer = vec![0; ranks.len()];
            owners.iter().flatten().for_each(|&rank| in_layer[rank as usize] += 1);
            for (owner, hint) in owners.iter_mut().zip(hints).filter(|(owner, _)| owner.is_none()) {
                let with_room = hint.on_disk.iter().filter(|&&rank| in_layer[rank as usize] < share);
                *owner =
                    with_room.min_by_key(|&&rank| (in_layer[rank as usize], in_all[rank as usize])).copied();
                if let Some(rank) = *owner {
                    in_layer[rank as usize] += 1;
                    in_all[rank as usize] += 1;
                }
            }
            let taker =
                |(order, &rank): (usize, &u32)| (in_layer[rank as usize], in_all[rank as usize], order);
            let mut takers = BTreeSet::from_iter(ranks.iter().enumerate().map(taker));
            for owner in owners.iter_mut().filter(|owner| owner.is_none()) {
                let (of_layer, of_all, order) = takers.pop_first().expect("a job has hosts");
                in_all[*owner.insert(ranks[order]) as usize] += 1;
                takers.insert((of_layer + 1, of_all + 1, order));
            }
        }
        owners.into_iter().map(|rank| rank.expect("every expert has been dealt")).collect()
    }

    /// Gives the surplus of each host to the emptiest. That has fewer in some layer, so each layer can stay level.
    fn level_experts(&self, hosts: usize, hints: &[OwnerHint], owners: &mut [u32]) {
        let (layer_share, share) = (self.experts.div_ceil(hosts), owners.len().div_ceil(hosts));
        let (mut owned, mut in_layer) = (vec![Vec::new(); hosts], BTreeMap::<_, usize>::new());
        for (chunk, &rank) in owners.iter().enumerate() {
            owned[rank as usize].push(chunk);
            *in_layer.entry((rank, chunk / self.experts)).or_default() += 1;
        }
        let mut takers = BTreeSet::from_iter(owned.iter().map(Vec::len).zip(0..).filter(|it| it.0 < share));
        for (giver, mut chunks) in (0..).zip(owned) {
            // Those that have to be read from a disk anyway go first.
            chunks.sort_by_key(|&chunk| hints[chunk].last_owner != Some(giver));
            while chunks.len() > share {
                let (count, taker) = takers.pop_first().expect("some host is below the mean");
                let has_room = |chunk: &usize| {
                    in_layer.get(&(taker, chunk / self.experts)).is_none_or(|&count| count < layer_share)
                };
                let chunk = chunks.remove(chunks.iter().rposition(has_room).expect("the giver has more"));
                *in_layer.entry((taker, chunk / self.experts)).or_default() += 1;
                owners[chunk] = taker;
                takers.insert((count + 1, taker));
            }
        }
    }

    fn deal_others(&self, ranks: &[u32], hints: &[OwnerHint]) -> Vec<u32> {
        let mut left = Vec::from_iter(0..hints.len());
        left.sort_by_key(|&index| std::cmp::Reverse(self.other_bytes[index]));
        let (mut owners, mut bytes) = (vec![0; hints.len()], vec![0; ranks.len()]);
        let mean = self.others_total_bytes / ranks.len() as u64;
        for stays in [true, false] {
            left.retain(|&index| {
                let (hint, size) = (&hints[index], self.other_bytes[index]);
                let owned = |rank: &u32| bytes[*rank as usize];
                let rank = match stays {
                    true => {
                        hint.last_owner.filter(|it| owned(it) + size <= self.others_bytes_max(ranks.len()))
                    }
                    false => hint.on_disk.iter().copied().min_by_key(owned).filter(|it| owned(it) < mean),
                };
                let Some(rank) = rank else { return true };
                owners[index] = rank;
                bytes[rank as usize] += size;
                false
            });
        }
        // The last ranks were dealt the fewest experts.
        let takers = ranks.iter().rev().enumerate().map(|(order, &rank)| (bytes[rank as usize], order, rank));
        let mut takers = BTreeSet::from_iter(takers);
        for index in left {
            let (bytes, order, rank) = takers.pop_first().expect("a job has hosts");
            owners[index] = rank;
            takers.insert((bytes + self.other_bytes[index], order, rank));
        }
        owners
    }
}
