//! A host's part of the batch: a contiguous run of packs, which may be empty, dealt round the waves.
//!
//! Within a zone, ranks hold runs in the order of the batch, so a scan over ranks follows canonical order. An
//! *assignment* is one choice of one token, numbered `token * top_k + choice` over the whole batch.

use std::ops::{Range, RangeInclusive};

use trimtab_data::DataError;
use trimtab_engine_native::{ModelConfig, Tape};
use trimtab_job::Geometry;

use super::districts::Districts;

/// Which host holds which packs of one batch.
pub(super) struct Division {
    pub geometry: Geometry,
    pub districts: Districts,
    /// The rank at position `p` holds the packs `starts[p]..starts[p + 1]`.
    starts: Vec<usize>,
}

impl Division {
    /// Divides each district's zones among its hosts. `shares` is by rank.
    pub fn new(geometry: Geometry, districts: Districts, shares: &[u32]) -> Self {
        let mut starts = vec![0];
        for district in 0..districts.count {
            let packs = geometry.packs_in(districts.zones(district, geometry.zones));
            let shares = districts.ranks(district).map(|rank| shares[rank] as usize);
            let total: usize = shares.clone().sum();
            starts.extend(shares.scan(0, |so_far, share| {
                *so_far += share;
                Some(packs.start + (*so_far * packs.len() + total / 2) / total)
            }));
        }
        Self { geometry, districts, starts }
    }

    pub fn packs_of(&self, rank: usize) -> Range<usize> {
        let position = self.districts.position(rank);
        self.starts[position]..self.starts[position + 1]
    }

    pub fn sequences_of(&self, rank: usize) -> Range<usize> {
        let packs = self.packs_of(rank);
        self.geometry.pack(packs.start).start..self.geometry.pack(packs.end).start
    }

    /// The ranks that hold any of `sequences`, which must not be empty.
    pub fn holders(&self, sequences: Range<usize>) -> impl Iterator<Item = usize> {
        let position = |sequence: usize| {
            self.starts.partition_point(|&start| start <= sequence / self.geometry.pack_sequences) - 1
        };
        RangeInclusive::new(position(sequences.start), position(sequences.end - 1))
            .map(|position| self.districts.rank_at(position))
            .filter(|&rank| !self.packs_of(rank).is_empty())
    }
}

/// One pack's tokens and activations. Its memory is reused from step to step.
#[derive(Default)]
pub(super) struct Pack {
    pub sequences: Range<usize>,
    pub first_assignment: u32,
    /// The data source of each sequence.
    pub sources: Vec<usize>,
    pub inputs: Vec<u32>,
    pub targets: Vec<u32>,
    /// `[tokens, hidden]`: the residual stream on the way up, and its gradient on the way down.
    pub stream: Vec<f32>,
    /// By assignment: the gradient of the scores, in the layer on the way down.
    pub d_scores: Vec<f32>,
    pub layers: Vec<PackLayer>,
}

/// What one layer remembers of one pack.
#[derive(Default)]
pub(super) struct PackLayer {
    pub tape: Tape,
    /// By assignment: the chosen expert.
    pub experts: Vec<u32>,
    /// By assignment: that expert's raw score.
    pub scores: Vec<f32>,
}

impl Pack {
    /// Makes this the pack of `sequences`. `read` fills in a sequence's tokens and returns their source.
    pub fn fill(
        &mut self,
        config: &ModelConfig,
        sequences: Range<usize>,
        read: impl Fn(usize, &mut [u32]) -> Result<usize, DataError>,
    ) -> Result<(), DataError> {
        let mut window = vec![0; config.seq_len + 1];
        self.sources.clear();
        self.inputs.clear();
        self.targets.clear();
        for sequence in sequences.clone() {
            self.sources.push(read(sequence, &mut window)?);
            self.inputs.extend(&window[..config.seq_len]);
            self.targets.extend(&window[1..]);
        }
        self.first_assignment = (sequences.start * config.seq_len * config.top_k) as u32;
        self.sequences = sequences;
        let assignments = self.inputs.len() * config.top_k;
        self.stream.resize(self.inputs.len() * config.hidden, 0.0);
        self.d_scores.resize(assignments, 0.0);
        self.layers.resize_with(config.layers, PackLayer::default);
        for layer in &mut self.layers {
            layer.experts.resize(assignments, 0);
            layer.scores.resize(assignments, 0.0);
        }
        Ok(())
    }

    pub fn assignments(&self) -> usize {
        self.d_scores.len()
    }

    /// This pack's sequences in one slice, each with its index in the pack.
    pub fn in_slice(&self, geometry: Geometry, slice: usize) -> impl Iterator<Item = (usize, usize)> + use<> {
        self.sequences.clone().enumerate().filter(move |&(_, sequence)| geometry.slice_of(sequence) == slice)
    }
}

/// A pack, and a row for each of its assignments.
pub(super) type WithRows<'a, Row> = (&'a mut Pack, &'a mut [Row]);

/// Pairs each pack with its run of `by_assignment`, which covers all of `packs` in order.
pub(super) fn with_assignments<'a, Row>(
    packs: &'a mut [Pack],
    mut by_assignment: &'a mut [Row],
) -> Vec<WithRows<'a, Row>> {
    let pair = |pack: &'a mut Pack| {
        let rows = by_assignment.split_off_mut(..pack.assignments()).expect("a row for each assignment");
        (pack, rows)
    };
    packs.iter_mut().map(pair).collect()
}
