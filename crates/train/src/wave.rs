//! A wave: a part of the batch that goes up and down the layers beside the others.
//!
//! Hosts are never equally fast from one moment to the next, so each exchange waits for somebody. With a second
//! wave there is work to do meanwhile. Waves meet only in integer sums and in each layer's [`Baton`], so the order
//! in which they happen to run cannot change a bit.

use super::Trainer;
use super::baton::Baton;
use super::packs::{Division, Pack};
use super::peers::Peers;
use super::record::LayerRecord;
use super::routing::Groups;
use super::turn::Turn;

/// What a wave keeps from step to step.
pub(super) struct Track {
    pub packs: Vec<Pack>,
    pub peers: Peers,
}

/// This host's part in one wave of one batch.
pub(super) struct Wave<'a> {
    pub number: usize,
    pub trainer: &'a Trainer,
    pub division: &'a Division,
    pub packs: &'a mut Vec<Pack>,
    pub peers: &'a mut Peers,
    pub turn: Turn<'a>,
}

/// What a wave leaves to the next in one layer.
pub(super) struct Routed {
    /// The steering so far.
    pub groups: Groups,
    /// Demand, drops and spill so far.
    pub record: LayerRecord,
}

impl Trainer {
    /// The waves of a batch. `tracks` are the trainer's own, taken out of it meanwhile.
    pub(super) fn waves<'a>(
        &'a self,
        tracks: &'a mut [Track],
        division: &'a Division,
    ) -> impl Iterator<Item = Wave<'a>> {
        tracks.iter_mut().enumerate().map(move |(number, Track { packs, peers })| {
            let turn = Turn::new(&self.crew, &self.watch, number);
            Wave { number, trainer: self, division, packs, peers, turn }
        })
    }

    /// A baton for each layer of the next step.
    pub(super) fn batons(&self, division: &Division) -> Vec<Baton<Routed>> {
        let model = &self.job.spec.model;
        let record = LayerRecord { demand: vec![0; model.experts], ..LayerRecord::default() };
        let baton =
            |layer| Baton::new(Routed { groups: self.groups(layer, division), record: record.clone() });
        (0..model.layers).map(baton).collect()
    }

    /// This host's packs, wave after wave.
    pub(super) fn packs(&self) -> impl Iterator<Item = &Pack> {
        self.tracks.iter().flat_map(|track| &track.packs)
    }
}
