//! One wave's assignments in one layer, on their way to the experts: who is dropped, and which row goes where.
//!
//! All of it follows from the scanned counts, with no further talk. A host's *slots* are the places that it
//! computes: its portions of the plan, end to end. A dispatch parcel is rows, then each row's slot, then the
//! weights of the experts that its receiver borrows. On the way back their gradients take that place.

use std::ops::Range;

use bytes::Bytes;
use trimtab_balance::{Plan, Portion, Queues};
use trimtab_job::Geometry;

use super::TrainError;
use super::packs::Pack;
use super::record::LayerRecord;
use super::rows::{Seating, cut_trailer, wrong_size};

const SLOT_BYTES: usize = size_of::<u32>();

/// What every host knows of a layer once the counts are in.
pub(super) struct Schedule {
    pub layer: usize,
    /// The wave's first slice, from which `queues` counts them.
    pub first_slice: usize,
    pub queues: Queues,
    pub plan: Plan,
    /// The home of each expert.
    pub homes: Vec<u32>,
}

/// A host as the sender of its own tokens' rows.
pub(super) struct Outbound {
    /// Indexed by assignment, pack after pack.
    pub seating: Seating,
    /// For each peer, the slot there of each row of its parcel.
    pub slots: Vec<Vec<u32>>,
    /// Assignments past capacity, each with its expert.
    pub dropped: Vec<(u32, u32)>,
}

/// A host as the one that computes some of the experts' queues.
pub(super) struct Inbound {
    /// Indexed by slot.
    pub seating: Seating,
    pub portions: Vec<LocalPortion>,
    /// The experts' inputs, kept for the backward pass.
    pub parcels: Vec<Bytes>,
}

/// A run of one expert's queue that this host computes. It starts at the start of a block.
pub(super) struct LocalPortion {
    pub expert: u32,
    pub slots: Range<usize>,
    /// The expert's weights, if its home is elsewhere.
    pub borrowed: Option<Vec<f32>>,
}

/// This host's assignments in one layer, for the `slices` of a wave: `[slice][expert]`.
pub(super) fn count(
    packs: &[Pack],
    layer: usize,
    geometry: &Geometry,
    slices: &Range<usize>,
    experts: usize,
) -> Vec<i64> {
    let mut counts = vec![0; slices.len() * experts];
    for pack in packs {
        let by_sequence = pack.layers[layer].experts.chunks(pack.assignments() / pack.sequences.len());
        for (sequence, chosen) in pack.sequences.clone().zip(by_sequence) {
            let counts = &mut counts[(geometry.slice_of(sequence) - slices.start) * experts..][..experts];
            chosen.iter().for_each(|&expert| counts[expert as usize] += 1);
        }
    }
    counts
}

impl Schedule {
    /// The portions of `rank`'s experts that other hosts compute, in the order of their experts.
    pub fn lent_by(&self, rank: usize) -> Vec<&Portion> {
        let at_home = (0..).zip(&self.homes).filter(|&(_, &home)| home as usize == rank);
        let portions = at_home.flat_map(|(expert, _)| self.plan.of_expert(expert));
        portions.filter(|portion| portion.host as usize != rank).collect()
    }

    /// Adds what this wave's counts tell to the layer's record.
    pub fn add_figures(&self, record: &mut LayerRecord) {
        let portions = (0..self.homes.len() as u32).flat_map(|expert| self.plan.of_expert(expert));
        let lent = portions.filter(|portion| portion.host != self.homes[portion.expert as usize]);
        record.demand.iter_mut().zip(self.queues.demand()).for_each(|(sum, demand)| *sum += demand);
        record.dropped += self.queues.dropped();
        record.spilled += lent.map(rows).sum::<u64>();
    }

    /// Gives each of this host's assignments its place in its expert's queue, and so its seat or its drop.
    pub fn seat(&mut self, packs: &[Pack], geometry: &Geometry, row_bytes: usize) -> Outbound {
        let hosts = self.plan.loads().len();
        let destinations = self.destinations();
        let assignments: usize = packs.iter().map(Pack::assignments).sum();
        let lists = || (0..hosts).map(|_| Vec::with_capacity(assignments / hosts * 5 / 4)).collect();
        let (mut by_peer, mut slots): (Vec<Vec<u32>>, Vec<Vec<u32>>) = (lists(), lists());
        let mut dropped = Vec::new();
        let mut index = 0;
        // Pack after pack is canonical order within every slice, which is all that the queues ask for.
        for pack in packs {
            let first_index = index;
            let per_sequence = pack.assignments() / pack.sequences.len();
            let by_sequence = pack.layers[self.layer].experts.chunks(per_sequence);
            for (sequence, chosen) in pack.sequences.clone().zip(by_sequence) {
                let slice = geometry.slice_of(sequence) - self.first_slice;
                for &expert in chosen {
                    if let Some(place) = self.queues.take_place(slice, expert) {
                        let to = destinations[expert as usize].iter().find(|to| place < to.places.end);
                        let to = to.expect("portions cover every kept place");
                        by_peer[to.host].push(index);
                        slots[to.host].push((to.first_slot + place - to.places.start) as u32);
                    } else {
                        dropped.push((pack.first_assignment + (index - first_index), expert));
                    }
                    index += 1;
                }
            }
        }
        Outbound { seating: Seating { by_peer, rows: assignments, row_bytes }, slots, dropped }
    }

    /// Opens the dispatch parcels that `rank` received. Fails unless they fill each of its slots exactly once.
    pub fn receive(
        &self,
        rank: usize,
        mut parcels: Vec<Bytes>,
        row_bytes: usize,
        expert_parameters: usize,
    ) -> Result<Inbound, TrainError> {
        let mut portions = Vec::new();
        let mut slots = 0;
        for portion in self.plan.of_host(rank as u32) {
            let first = slots;
            slots += rows(portion) as usize;
            portions.push(LocalPortion { expert: portion.expert, slots: first..slots, borrowed: None });
        }
        for portion in portions.iter_mut().rev() {
            let home = self.homes[portion.expert as usize] as usize;
            if home != rank {
                let weights = cut_trailer(&mut parcels, home, expert_parameters * size_of::<f32>())?;
                portion.borrowed = Some(bytemuck::pod_collect_to_vec(&weights));
            }
        }
        let mut by_peer: Vec<Vec<u32>> = Vec::with_capacity(parcels.len());
        for peer in 0..parcels.len() {
            let count = parcels[peer].len() / (row_bytes + SLOT_BYTES);
            by_peer.push(bytemuck::pod_collect_to_vec(&cut_trailer(&mut parcels, peer, count * SLOT_BYTES)?));
            if parcels[peer].len() != count * row_bytes {
                return Err(wrong_size(peer));
            }
        }
        if !fill_exactly(&by_peer, slots) {
            let problem =
                format!("rows for layer {} were lost or repeated on the way to rank {rank}", self.layer);
            return Err(TrainError::Refused(problem));
        }
        Ok(Inbound { seating: Seating { by_peer, rows: slots, row_bytes }, portions, parcels })
    }

    /// For each expert, where each of its portions goes.
    fn destinations(&self) -> Vec<Vec<Destination>> {
        let mut slots_used = vec![0; self.plan.loads().len()];
        let mut destination = |portion: &Portion| {
            let host = portion.host as usize;
            let first_slot = slots_used[host];
            slots_used[host] += rows(portion);
            Destination { host, places: portion.places.clone(), first_slot }
        };
        let experts = 0..self.homes.len() as u32;
        experts.map(|expert| self.plan.of_expert(expert).iter().map(&mut destination).collect()).collect()
    }
}

struct Destination {
    host: usize,
    places: Range<u64>,
    first_slot: u64,
}

fn rows(portion: &Portion) -> u64 {
    portion.places.end - portion.places.start
}

fn fill_exactly(by_peer: &[Vec<u32>], slots: usize) -> bool {
    let mut empty = vec![true; slots];
    let fill = |&slot: &u32| empty.get_mut(slot as usize).is_some_and(std::mem::take);
    by_peer.iter().flatten().all(fill) && !empty.contains(&true)
}
