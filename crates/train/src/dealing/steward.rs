//! The steward of a pass, which begins the microbatches, keeps the [`Ledger`] and the book, and says when all is done.
//!
//! Invariants:
//! - It tells a host that the pass is complete only if it counts that host's sums.
//! - A host's results are in the sums of all layers. So the pass ends if one that has taken work can no longer be checked.
//! - Every host that it names as a leaver is out before the pass is complete, so no notice disturbs a step that is being saved.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use trimtab_net::collectives::{MeshError, MeshErrorKind};

use super::ledger::{Ledger, Run};
use super::requests::Request;
use super::{Dealing, Entry};
use crate::batch::Batch;
use crate::context::Context;
use crate::cross_check::checker;
use crate::error::garbled;
use crate::exec::{Address, Place, encode};
use crate::lots::Leavers;
use crate::{OUT_ONE_IN_MAX, TrainError};

/// Its rank. A pass cannot go on without it.
pub(crate) const STEWARD: usize = 0;

pub(super) struct Steward {
    ledger: Mutex<Ledger>,
    /// The ranks that have taken work and have yet to be checked, each with the spans of that work.
    unchecked: Mutex<BTreeMap<usize, BTreeSet<usize>>>,
    /// After a fault, the spans that have not computed since.
    unserved: Mutex<Option<BTreeSet<usize>>>,
    changed: Notify,
}

/// What a replica tells the steward.
#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    /// The sender has taken the run. The answer is a grant, or `None`.
    Taken {
        run: Run,
        span: usize,
        is_repeat: bool,
        /// Whether its results count without a further check.
        is_trusted: bool,
    },
    /// They do now.
    Checked,
    Ended {
        run: Run,
        span: usize,
        is_whole: bool,
    },
    /// No replica of the span that begins `at` a layer has room. The answer says whether to overdraw.
    NoRoom {
        run: Run,
        at: Place,
        attempt: usize,
    },
    /// The sender leaves, and these ranks have its share.
    HandedIn {
        heirs: Vec<usize>,
    },
    /// For the book.
    Filed(Place, Entry, bytes::Bytes),
}

fn leave_out(ledger: &mut Ledger, peer: usize, heirs: Option<Vec<usize>>) -> Result<(), TrainError> {
    let has_replicas = ledger.leave_out(peer, heirs);
    if has_replicas { Ok(()) } else { Err(MeshError { peer, kind: MeshErrorKind::Closed }.into()) }
}

/// Whether the pass could go on `without` these ranks.
fn outlives(dealing: &Dealing, context: &Context, without: &BTreeSet<usize>) -> bool {
    let checks = |span, &rank: &usize| checker(context, span, rank).is_some_and(|it| without.contains(&it));
    let mut on_probation = context.checks.ranks_on_probation.iter().filter(|it| !without.contains(it));
    !without.contains(&STEWARD)
        && !on_probation.any(|rank| (0..dealing.spans.len()).any(|span| checks(span, rank)))
        && OUT_ONE_IN_MAX * without.len() <= context.placement.hosts.len()
        && dealing.spans.iter().all(|span| span.replicas.iter().any(|it| !without.contains(&it.rank)))
}

impl Steward {
    pub fn new(ledger: Ledger) -> Self {
        Self {
            ledger: Mutex::new(ledger),
            unchecked: Mutex::default(),
            unserved: Mutex::default(),
            changed: Notify::new(),
        }
    }

    pub fn replays(&self) -> usize {
        self.ledger.lock().replays()
    }

    fn note_computed(&self, span: usize) {
        self.unserved.lock().iter_mut().for_each(|spans| _ = spans.remove(&span));
    }

    pub fn hear(&self, dealing: &Dealing, from: usize, report: Report) -> Result<(), TrainError> {
        let (ledger, peers) = (&mut *self.ledger.lock(), &dealing.peers);
        if ledger.out().contains(&from) {
            return Ok(());
        }
        self.changed.notify_one();
        match report {
            Report::Taken { run: run @ Run { number, microbatch }, span, is_repeat, is_trusted } => {
                // A run is dealt on while its experts compute.
                span.checked_sub(1).into_iter().for_each(|before| self.note_computed(before));
                if !is_trusted {
                    self.unchecked.lock().entry(from).or_default().insert(span);
                }
                let layers = dealing.spans.get(span).ok_or_else(|| garbled(from))?.layers.clone();
                let (grant, at) =
                    (ledger.grant(run, span, from, is_repeat), |layer| Place { microbatch, layer });
                peers.of_run(number).send(from, Address::Grant(at(layers.start)), vec![encode(&grant)])?;
                let mut places = layers.map(at).filter(|_| grant.is_some());
                places.try_for_each(|at| dealing.book.note_holder(peers, at, (from, number)))
            }
            Report::Checked => {
                self.unchecked.lock().remove(&from);
                Ok(())
            }
            Report::Ended { run, span, is_whole } => {
                ledger.end(run, span, from, is_whole);
                is_whole.then(|| self.note_computed(span));
                Ok(())
            }
            Report::NoRoom { run, at, attempt } => {
                let answer = encode(&ledger.may_overdraw(run));
                peers.of_run(run.number).send(from, Address::Overdraft { at, attempt }, vec![answer])
            }
            Report::HandedIn { heirs } => {
                peers.send(from, Address::Released, Vec::new())?;
                leave_out(ledger, from, Some(heirs))
            }
            Report::Filed(at, entry, bytes) => dealing.book.write(peers, at, entry, bytes),
        }
    }

    /// One of the ranks that are `out`, if some host's work cannot be checked without it.
    fn missed_for_checks(&self, context: &Context, out: &BTreeSet<usize>) -> Option<usize> {
        let unchecked = self.unchecked.lock();
        let work = unchecked.iter().flat_map(|(&rank, spans)| spans.iter().map(move |&span| (rank, span)));
        let mut needed = work.flat_map(|(rank, span)| checker(context, span, rank).into_iter().chain([rank]));
        needed.find(|rank| out.contains(rank))
    }

    /// Lets the `leavers` hand in their shares. If the pass cannot outlive them all, only those go that cannot wait for its end. If it
    /// cannot outlive those either, it ends at once.
    fn let_leave(&self, dealing: &Dealing, batch: &Batch, leavers: &Leavers) -> Result<(), TrainError> {
        let (gone, hosts) = (dealing.gone.borrow().clone(), batch.context.placement.hosts.len());
        if leavers.step.is_some_and(|step| step != batch.step) {
            return Ok(());
        }
        let outlives = |ranks: &BTreeSet<usize>| outlives(dealing, batch.context, &(&gone | ranks));
        let chosen = if outlives(&leavers.ranks) { &leavers.ranks } else { &leavers.pressed };
        let ranks = Vec::from_iter(chosen.difference(&gone).copied());
        let Some(&peer) = ranks.first() else { return Ok(()) };
        if !outlives(chosen) {
            tracing::info!(
                step = batch.step,
                "the pass ends, since it needs hosts that cannot wait for its end"
            );
            return Err(MeshError { peer, kind: MeshErrorKind::Closed }.into());
        }
        dealing.open.note_leavers(&ranks);
        let (word, ledger) = (Request::Leaving { ranks }, self.ledger.lock());
        (0..hosts)
            .filter(|rank| !ledger.out().contains(rank))
            .try_for_each(|rank| dealing.request(rank, &word))
    }

    /// Leads the pass until it is complete.
    pub async fn run(&self, dealing: &Dealing, batch: &Batch<'_>) -> Result<(), TrainError> {
        let (hosts, communicator) = (0..batch.context.placement.hosts.len(), batch.peers.communicator());
        let deal = |run: Run| async move {
            let rank = match dealing.deal(batch, run, 0, |_| ()).await {
                Err(TrainError::Mesh(error)) if communicator.is_excluded(error.peer) => error.peer,
                outcome => outcome?,
            };
            Ok::<_, TrainError>((run, rank))
        };
        let (mut deals, mut open) = (FuturesUnordered::new(), Vec::from_iter(0..dealing.spans.len()));
        let (mut out, mut notices) = (dealing.open.watch_out(), dealing.open.watch_notices());
        notices.mark_changed();
        if dealing.finishes_an_earlier_pass {
            out.mark_changed();
        }
        loop {
            if out.has_changed().is_ok_and(|has_changed| has_changed) {
                *self.unserved.lock() = Some((0..dealing.spans.len()).collect());
            }
            if notices.has_changed().is_ok_and(|has_changed| has_changed) {
                let notices = notices.borrow_and_update().clone();
                self.let_leave(dealing, batch, &notices)?;
            }
            {
                let ledger = &mut *self.ledger.lock();
                for peer in Vec::from_iter(out.borrow_and_update().difference(ledger.out()).copied()) {
                    leave_out(ledger, peer, None)?;
                }
                if let Some(peer) = Some(ledger.out())
                    .filter(|it| !it.is_empty())
                    .and_then(|it| self.missed_for_checks(batch.context, it))
                {
                    tracing::info!(
                        step = batch.step,
                        "the pass ends, since a host's work can no longer be checked"
                    );
                    return Err(MeshError { peer, kind: MeshErrorKind::Closed }.into());
                }
                // A host that leaves would take its share along.
                if ledger.is_complete() && dealing.gone.borrow().is_subset(ledger.out()) {
                    tracing::debug!(step = batch.step, replays = ledger.replays(), "the pass is complete");
                    let word = Request::Complete {
                        out: ledger.out().iter().copied().collect(),
                        handed_in: ledger.handed_in(),
                        unchecked: self.unchecked.lock().keys().copied().collect(),
                    };
                    let mut counted = hosts.filter(|rank| !ledger.out().contains(rank));
                    return counted.try_for_each(|rank| dealing.request(rank, &word));
                }
                if self.unserved.lock().take_if(|spans| spans.is_empty()).is_some() {
                    let mut counted = hosts.clone().filter(|rank| !ledger.out().contains(rank));
                    counted.try_for_each(|rank| dealing.request(rank, &Request::Served))?;
                }
                for span in open.extract_if(.., |&mut span| ledger.has_all(span) && ledger.out().is_empty()) {
                    let mut replicas = dealing.spans[span].replicas.iter();
                    replicas.try_for_each(|it| dealing.request(it.rank, &Request::HasAll { span }))?;
                }
                deals.extend(std::iter::from_fn(|| ledger.begin()).map(|run| deal(run).boxed()));
            }
            tokio::select! {
                biased;
                Some(dealt) = deals.next() => dealt.map(|(run, rank)| self.ledger.lock().note_dealt(run, rank))?,
                () = self.changed.notified() => {}
                Ok(()) = out.changed() => out.mark_changed(),
                Ok(()) = notices.changed() => notices.mark_changed(),
            }
        }
    }
}
