//! The steward of a pass, which begins the microbatches, keeps the [`Ledger`] and the book, and says when all is done.
//!
//! Invariants:
//! - It tells a host that the pass is complete only if it counts that host's sums.
//! - Every host that it names as a leaver is out before the pass is complete, so no notice disturbs a step that is being saved.

use std::collections::BTreeSet;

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
use crate::error::garbled;
use crate::exec::{Address, Place, encode};
use crate::{Notices, OUT_ONE_IN_MAX, TrainError};

/// Its rank. A pass cannot go on without it.
pub(crate) const STEWARD: usize = 0;

pub(super) struct Steward {
    ledger: Mutex<Ledger>,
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
    },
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

impl Steward {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger: Mutex::new(ledger), changed: Notify::new() }
    }

    pub fn replays(&self) -> usize {
        self.ledger.lock().replays()
    }

    pub fn hear(&self, dealing: &Dealing, from: usize, report: Report) -> Result<(), TrainError> {
        let (ledger, peers) = (&mut *self.ledger.lock(), &dealing.peers);
        if ledger.out().contains(&from) {
            return Ok(());
        }
        self.changed.notify_one();
        match report {
            Report::Taken { run: run @ Run { number, microbatch }, span, is_repeat } => {
                let layers = dealing.spans.get(span).ok_or_else(|| garbled(from))?.layers.clone();
                let (grant, at) =
                    (ledger.grant(run, span, from, is_repeat), |layer| Place { microbatch, layer });
                peers.of_run(number).send(from, Address::Grant(at(layers.start)), vec![encode(&grant)])?;
                let mut places = layers.map(at).filter(|_| grant.is_some());
                places.try_for_each(|at| dealing.book.note_holder(peers, at, (from, number)))
            }
            Report::Ended { run, span, is_whole } => {
                ledger.end(run, span, from, is_whole);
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

    /// Lets the hosts with `notices` hand in their shares. If the pass cannot outlive them, it has their whole notice or ends at once.
    fn let_leave(&self, dealing: &Dealing, batch: &Batch, notices: &Notices) -> Result<(), TrainError> {
        let (gone, hosts) = (dealing.gone.borrow().clone(), batch.context.placement.hosts.len());
        let ranks = Vec::from_iter(notices.ranks.difference(&gone).copied());
        let is_meant = notices.step.is_none_or(|step| step == batch.step);
        let Some(&peer) = ranks.first().filter(|_| is_meant) else { return Ok(()) };
        let without = BTreeSet::from_iter(gone.union(&notices.ranks).copied());
        let outlives_them = !without.contains(&STEWARD)
            && OUT_ONE_IN_MAX * without.len() <= hosts
            && dealing.spans.iter().all(|span| span.replicas.iter().any(|it| !without.contains(&it.rank)));
        if !outlives_them {
            let error = MeshError { peer, kind: MeshErrorKind::Closed };
            return if notices.may_end_in_time { Ok(()) } else { Err(error.into()) };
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
        loop {
            if notices.has_changed().is_ok_and(|has_changed| has_changed) {
                let notices = notices.borrow_and_update().clone();
                self.let_leave(dealing, batch, &notices)?;
            }
            {
                let ledger = &mut *self.ledger.lock();
                for peer in Vec::from_iter(out.borrow_and_update().difference(ledger.out()).copied()) {
                    leave_out(ledger, peer, None)?;
                }
                // A host that leaves would take its share along.
                if ledger.is_complete() && dealing.gone.borrow().is_subset(ledger.out()) {
                    tracing::debug!(step = batch.step, replays = ledger.replays(), "the pass is complete");
                    let word = Request::Complete {
                        out: ledger.out().iter().copied().collect(),
                        handed_in: ledger.handed_in(),
                    };
                    let mut counted = hosts.filter(|rank| !ledger.out().contains(rank));
                    return counted.try_for_each(|rank| dealing.request(rank, &word));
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
                Ok(()) = out.changed() => {}
                Ok(()) = notices.changed() => notices.mark_changed(),
            }
        }
    }
}
