//! How a pass on whole layers goes on after its generation has ended, without the hosts that are out.
//!
//! Its links fail singly, and it waits for the leader to say who is out. It then sends no more gradients to owners, and ends with
//! a share on each host, from which a later generation finishes the step.
//!
//! Invariants:
//! - A host that is out has no link to this one, so nothing that it sends from then on is heard.
//! - The steward alone decides who hands in its share. Such a *leaver* is out as soon as its link has ended, which is no fault.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use tokio::sync::{SetOnce, watch};
use trimtab_net::collectives::{Communicator, MeshError, MeshErrorKind};

use super::{OpenLot, PassKey};
use crate::TrainError;

/// A pass that has lost more than one host in so many begins again. What is left of its line would be slow, and far from level.
pub const OUT_ONE_IN_MAX: usize = 3;

/// Some hosts that are asked to leave a pass on whole layers.
#[derive(Clone)]
pub struct Notices {
    /// The step that they must leave. Without one it is any.
    pub step: Option<u64>,
    /// As in the pass.
    pub ranks: BTreeSet<usize>,
    /// Whether the step may end before they go. They then stay if the pass could not outlive them.
    pub may_end_in_time: bool,
}

/// All that have been asked to leave one step.
#[derive(Clone, Default)]
pub(crate) struct Leavers {
    pub step: Option<u64>,
    pub ranks: BTreeSet<usize>,
    /// Those of them that cannot wait for its end.
    pub pressed: BTreeSet<usize>,
}

/// What a host and its pass tell each other.
#[derive(Default)]
pub(super) struct Outages {
    key: parking_lot::Mutex<Option<PassKey>>,
    /// The links that have failed, to hosts that are not out.
    pub broken: watch::Sender<Vec<MeshError>>,
    out: watch::Sender<BTreeSet<usize>>,
    leavers: watch::Sender<BTreeSet<usize>>,
    /// Both of those together.
    gone: watch::Sender<BTreeSet<usize>>,
    notices: watch::Sender<Leavers>,
    wound_up: SetOnce<()>,
    /// Whether the steward has said so. Hosts that are quicker to seal their shares then close their links.
    is_complete: AtomicBool,
    times_served: AtomicU32,
}

impl OpenLot {
    /// The step of the pass on whole layers that is open.
    pub fn step(&self) -> Option<u64> {
        self.0.outages.key.lock().map(|key| key.step)
    }

    /// The ranks for which that pass waits, since their links have failed and they are not out.
    pub fn broken_links(&self) -> Vec<usize> {
        let Outages { broken, out, is_complete, .. } = &self.0.outages;
        let is_awaited = |peer: &usize| !is_complete.load(Relaxed) && !out.borrow().contains(peer);
        broken.borrow().iter().map(|error| error.peer).filter(is_awaited).collect()
    }

    /// Whether its steward has said that every layer has every microbatch.
    pub fn is_complete(&self) -> bool {
        self.0.outages.is_complete.load(Relaxed)
    }

    pub(crate) fn note_complete(&self) {
        self.0.outages.is_complete.store(true, Relaxed);
    }

    /// Rises whenever its steward says that every layer has computed since the last fault.
    pub fn times_served(&self) -> u32 {
        self.0.outages.times_served.load(Relaxed)
    }

    pub(crate) fn note_served(&self) {
        self.0.outages.times_served.fetch_add(1, Relaxed);
    }

    /// Tells that pass that its generation is over.
    pub fn wind_up(&self) {
        let _ = self.0.outages.wound_up.set(());
    }

    /// The same, and has it go on without these `ranks`. All of its other hosts must be told so too, in any order.
    pub fn leave_out(&self, ranks: &[usize]) {
        self.wind_up();
        self.0.outages.gone.send_modify(|gone| gone.extend(ranks));
        self.0.outages.broken.send_modify(|broken| broken.retain(|error| !ranks.contains(&error.peer)));
        self.0.outages.out.send_modify(|out| out.extend(ranks));
    }

    /// Whether it has been told so.
    pub fn is_wound_up(&self) -> bool {
        self.0.outages.wound_up.initialized()
    }

    /// Asks some hosts to hand in their shares and end, beside those that were asked before for the same step. Only the steward
    /// must be told, and it may be between two passes.
    pub fn ask_to_leave(&self, Notices { step, ranks, may_end_in_time }: Notices) {
        self.0.outages.notices.send_modify(|known| {
            if known.step != step {
                *known = Leavers { step, ..Leavers::default() };
            }
            known.pressed.extend(ranks.iter().filter(|_| !may_end_in_time));
            known.ranks.extend(ranks);
        });
    }

    pub(crate) fn watch_notices(&self) -> watch::Receiver<Leavers> {
        self.0.outages.notices.subscribe()
    }

    /// Takes in the steward's word that these ranks hand in their shares.
    pub(crate) fn note_leavers(&self, leavers: &[usize]) {
        self.wind_up();
        for ranks in [&self.0.outages.leavers, &self.0.outages.gone] {
            ranks.send_modify(|ranks| ranks.extend(leavers));
        }
    }

    pub(crate) fn watch_gone(&self) -> watch::Receiver<BTreeSet<usize>> {
        self.0.outages.gone.subscribe()
    }

    pub(crate) fn watch_out(&self) -> watch::Receiver<BTreeSet<usize>> {
        self.0.outages.out.subscribe()
    }
}

/// Keeps a pass open, and its mesh tolerant, until it is dropped.
pub(crate) struct Survival<'a> {
    open: &'a OpenLot,
    communicator: &'a Communicator,
    /// Whether this host has handed in its share. Its links then end because it closes them.
    has_left: AtomicBool,
}

impl<'a> Survival<'a> {
    pub fn begin(open: &'a OpenLot, communicator: &'a Communicator, key: PassKey) -> Self {
        communicator.set_tolerant(true);
        *open.0.outages.key.lock() = Some(key);
        open.0.outages.is_complete.store(false, Relaxed);
        open.0.is_open.send_replace(true);
        Self { open, communicator, has_left: AtomicBool::new(false) }
    }

    /// Passes news between the host and the mesh. It ends only if this host itself is out.
    pub async fn follow(&self) -> TrainError {
        let (mut out, mut leavers, rank) =
            (self.open.watch_out(), self.watch_leavers(), self.communicator.rank());
        let mut known = Vec::<MeshError>::new();
        loop {
            let leaving = leavers.borrow_and_update().clone();
            let left = known
                .iter()
                .map(|error| error.peer)
                .filter(|it| leaving.contains(it) && !out.borrow().contains(it));
            if let left @ [_, ..] = &Vec::from_iter(left)[..] {
                self.open.leave_out(left);
            }
            let ranks = out.borrow_and_update().clone();
            if ranks.contains(&rank) {
                return MeshError { peer: rank, kind: MeshErrorKind::Closed }.into();
            }
            ranks.iter().for_each(|&peer| self.communicator.exclude(peer));
            if !self.has_left() {
                let broken = known.iter().filter(|error| !ranks.contains(&error.peer));
                self.open.0.outages.broken.send_replace(broken.copied().collect());
            }
            tokio::select! {
                biased;
                _ = out.changed() => {}
                _ = leavers.changed() => {}
                broken = self.communicator.outages(&known) => known = broken,
            }
        }
    }

    pub(super) fn watch_leavers(&self) -> watch::Receiver<BTreeSet<usize>> {
        self.open.0.outages.leavers.subscribe()
    }

    pub fn is_wound_up(&self) -> bool {
        self.open.is_wound_up()
    }

    pub async fn wound_up(&self) {
        self.open.0.outages.wound_up.wait().await;
    }

    /// Call it when this host has handed in its share. Returns the error that its step ends with, which names itself.
    pub fn note_left(&self) -> TrainError {
        self.has_left.store(true, Relaxed);
        MeshError { peer: self.communicator.rank(), kind: MeshErrorKind::Closed }.into()
    }

    pub fn has_left(&self) -> bool {
        self.has_left.load(Relaxed)
    }

    /// Leaves the mesh once the others have all that this host has sent, and returns the error that the step ends with.
    pub async fn leave(&self) -> TrainError {
        // A link that is still being opened, to a host that has left, ends only when that is out.
        tokio::select! {
            biased;
            () = self.communicator.close() => {}
            _ = self.follow() => {}
        }
        let out = self.open.0.outages.out.borrow().first().copied();
        let peer = out.filter(|_| !self.has_left()).unwrap_or(self.communicator.rank());
        MeshError { peer, kind: MeshErrorKind::Closed }.into()
    }
}

impl Drop for Survival<'_> {
    fn drop(&mut self) {
        self.communicator.set_tolerant(false);
        *self.open.0.outages.key.lock() = None;
        self.open.0.outages.broken.send_replace(Vec::new());
        self.open.0.is_open.send_replace(false);
    }
}
