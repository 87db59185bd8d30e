//! One wave's assignments in one layer, on their way to the experts: who is dropped, and which row goes where.
//!
//! All of it follows from the scanned counts, with no further talk. A host's *slots* are the places that it
//! computes: its portions of the plan, end to end. A dispatch parcel is rows, then each row's slot, then the
//! weights of the experts that its receiver borrows. On the way back their gradients take that place.

use std::ops::Range;

use bytes::Bytes;
use trimtab_balance::{Plan, Portion, Queues, can_plan_apart};
use trimtab_job::Geometry;

use super::districts::Districts;
use super::packs::Pack;
use super::record::LayerRecord;
use super::rows::{Seating, cut_trailer, wrong_size};
use super::wave::Wave;
use super::{TrainError, Trainer};

const SLOT_BYTES: usize = size_of::<u32>();

/// What every host of a district knows of a layer once the counts are in. It names hosts by their places, and
/// numbers the queues from the district's first.
pub(super) struct Schedule {
    pub layer: usize,
    /// Rows stay within these: the job's, or all hosts as one if that would leave some district too much work.
    pub districts: Districts,
    /// This host's.
    place: usize,
    /// The wave's first slice, from which `queues` counts them.
    first_slice: usize,
    /// The district's first queue among all the wave's.
    first_queue: usize,
    queues: Queues,
    plan: Plan,
    /// The steward of each queue's expert.
    stewards: Vec<u32>,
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
    pub borrowed: Option<Loan>,
}

/// An expert that another host of the district stewards.
pub(super) struct Loan {
    pub steward: usize,
    pub weights: Vec<f32>,
}

impl Inbound {
    /// Rows that this host computes with borrowed weights.
    pub fn spilled_rows(&self) -> u64 {
        self.portions.iter().filter(|it| it.borrowed.is_some()).map(|it| it.slots.len() as u64).sum()
    }
}

impl Wave<'_> {
    /// This host's assignments in one layer: `[slice][zone][expert]`.
    pub(super) fn count(&self, layer: usize) -> Vec<i64> {
        let (geometry, experts) = (&self.division.geometry, self.trainer.job.spec.model.experts);
        let slices = geometry.slices_in(self.number);
        let mut counts = vec![0; slices.len() * geometry.zones * experts];
        for pack in self.packs.iter() {
            let by_sequence = pack.layers[layer].experts.chunks(pack.assignments() / pack.sequences.len());
            for (sequence, chosen) in pack.sequences.clone().zip(by_sequence) {
                let run = (geometry.slice_of(sequence) - slices.start) * geometry.zones
                    + geometry.zone_of(sequence);
                let counts = &mut counts[run * experts..][..experts];
                chosen.iter().for_each(|&expert| counts[expert as usize] += 1);
            }
        }
        counts
    }

    /// Plans the work of this host's district.
    pub(super) fn plan(&self, layer: usize, queues: Queues, spill: bool) -> Schedule {
        let (Trainer { pieces, rank, hosts, pace, .. }, geometry) = (self.trainer, &self.division.geometry);
        let (experts, block_rows) = (queues.demand().len(), geometry.block_rows as u64);
        let queues_of = |districts: Districts, district| {
            let zones = districts.zones(district, geometry.zones);
            zones.start * experts..zones.end * experts
        };
        let job_mean_rows = queues.kept().iter().sum::<u64>() / *hosts as u64;

        // Later zones lose more to capacity, and few hosts make unequal districts.
        let wanted = self.division.districts;
        let can_keep_apart = (0..wanted.count).all(|district| {
            let rows: u64 = queues.kept()[queues_of(wanted, district)].iter().sum();
            can_plan_apart(rows.div_ceil(wanted.ranks(district).len() as u64), job_mean_rows, block_rows)
        });
        let districts = if can_keep_apart { wanted } else { Districts::whole(*hosts) };

        let (district, shares) = (districts.of(*rank), pace.block_shares());
        let shares: Vec<u32> = districts.ranks(district).map(|rank| shares[rank]).collect();
        let steward = |home| districts.place(districts.steward(district, home)) as u32;
        let mine = queues_of(districts, district);
        let stewards = Vec::from_iter(pieces.homes(layer, *hosts).map(steward)).repeat(mine.len() / experts);
        let plan =
            Plan::new(&queues.kept()[mine.clone()], block_rows, &stewards, &shares, job_mean_rows, spill);
        let (place, first_slice) = (districts.place(*rank), geometry.slices_in(self.number).start);
        Schedule { layer, districts, place, first_slice, first_queue: mine.start, queues, plan, stewards }
    }
}

impl Schedule {
    /// The experts that this host lends, each with the place of its borrower, in the order of their queues.
    pub fn lent(&self) -> Vec<(u32, usize)> {
        let stewarded = (0..).zip(&self.stewards).filter(|&(_, &steward)| steward as usize == self.place);
        let portions = stewarded.flat_map(|(queue, _)| self.plan.of_queue(queue));
        let lent = portions.filter(|portion| portion.host as usize != self.place);
        lent.map(|portion| (self.expert(portion), portion.host as usize)).collect()
    }

    /// Adds what this wave's counts tell to the layer's record.
    pub fn add_figures(&self, record: &mut LayerRecord) {
        record.demand.iter_mut().zip(self.queues.demand()).for_each(|(sum, demand)| *sum += demand);
        record.dropped += self.queues.dropped();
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
                let zone_queues = geometry.zone_of(sequence) * self.queues.demand().len();
                for &expert in chosen {
                    let queue = zone_queues + expert as usize;
                    if let Some(place) = self.queues.take_place(slice, queue) {
                        let to =
                            destinations[queue - self.first_queue].iter().find(|to| place < to.places.end);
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

    /// Opens the dispatch parcels that this host received. Fails unless they fill each of its slots exactly once.
    pub fn receive(
        &self,
        mut parcels: Vec<Bytes>,
        row_bytes: usize,
        expert_parameters: usize,
    ) -> Result<Inbound, TrainError> {
        let mut portions = Vec::new();
        let mut slots = 0;
        for portion in self.plan.of_host(self.place as u32) {
            let first = slots;
            slots += rows(portion) as usize;
            portions.push(LocalPortion { expert: self.expert(portion), slots: first..slots, borrowed: None });
        }
        for portion in portions.iter_mut().rev() {
            let steward = self.stewards[portion.expert as usize] as usize;
            if steward != self.place {
                let weights = cut_trailer(&mut parcels, steward, expert_parameters * size_of::<f32>())?;
                portion.borrowed = Some(Loan { steward, weights: bytemuck::pod_collect_to_vec(&weights) });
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
                format!("rows for layer {} were lost or repeated on the way to their experts", self.layer);
            return Err(TrainError::Refused(problem));
        }
        Ok(Inbound { seating: Seating { by_peer, rows: slots, row_bytes }, portions, parcels })
    }

    fn expert(&self, portion: &Portion) -> u32 {
        portion.queue % self.queues.demand().len() as u32
    }

    /// For each queue, where each of its portions goes.
    fn destinations(&self) -> Vec<Vec<Destination>> {
        let mut slots_used = vec![0; self.plan.loads().len()];
        let mut destination = |portion: &Portion| {
            let host = portion.host as usize;
            let first_slot = slots_used[host];
            slots_used[host] += rows(portion);
            Destination { host, places: portion.places.clone(), first_slot }
        };
        let queues = 0..self.stewards.len() as u32;
        queues.map(|queue| self.plan.of_queue(queue).iter().map(&mut destination).collect()).collect()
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
