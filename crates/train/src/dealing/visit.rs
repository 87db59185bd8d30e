//! One run in one span on one replica.
//!
//! A visit is given up when the gradient will never come from above, or its hidden states will never come from below. One
//! that has them goes on without the host below, since its own span may lack the microbatch.
//!
//! Invariant: a visit adds and lists nothing until it has turned back, and is never given up afterwards. Its accounts count only
//! if its gradients do. So a host's sums, its lists and its accounts always cover the same microbatches.

use std::pin::pin;
use std::sync::{Arc, OnceLock};

use futures::future::try_join;
use parking_lot::Mutex;
use tokio::sync::{SetOnce, oneshot};
use tokio::time::Instant;
use trimtab_job::placement::Bucket;

use super::bids::Leg;
use super::ledger::{Grant, Run};
use super::repeat::Search;
use super::requests::Request;
use super::steward::Report;
use super::{Dealing, STEWARD};
use crate::batch::{Batch, Direction, Microbatch};
use crate::exec::{Address, Place};
use crate::{TrainError, microbatch};

pub(crate) struct Visit {
    pub(super) run: Run,
    pub(super) span: usize,
    /// See [`super::repeat`].
    pub(super) is_repeat: bool,
    /// The host from which it has the run, and then the one that is to get the gradient.
    sender: Mutex<usize>,
    /// The replica of the next span that has taken the run, or may have.
    receiver: Mutex<Option<usize>>,
    grant: OnceLock<Grant>,
    stage: Mutex<Stage>,
    /// Ends it before its gradient has come.
    stop: SetOnce<Stop>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Stage {
    Taken,
    HasInput,
    TurnedBack,
}

#[derive(Clone, Copy, PartialEq)]
enum Stop {
    GivenUp,
    /// It has passed its hidden states on, and no span up to its own lacks the microbatch.
    NoGradientNeeded,
}

impl Visit {
    pub(super) fn new(run: Run, span: usize, from: usize, is_repeat: bool) -> Self {
        let ((grant, stop), receiver) = (Default::default(), Mutex::new(is_repeat.then_some(from)));
        Self {
            run,
            span,
            is_repeat,
            sender: Mutex::new(from),
            receiver,
            grant,
            stage: Mutex::new(Stage::Taken),
            stop,
        }
    }

    pub(super) fn key(&self) -> (usize, u32) {
        (self.span, self.run.number)
    }

    fn grant(&self) -> Grant {
        *self.grant.get().expect("a visit begins with its grant")
    }

    pub fn adds(&self) -> bool {
        self.grant().adds
    }

    pub(super) fn sender(&self) -> usize {
        *self.sender.lock()
    }

    fn receiver(&self) -> usize {
        self.receiver.lock().expect("it has been dealt")
    }
}

fn visit_of<'a>(batch: &Batch<'a>) -> &'a Visit {
    batch.visit.expect("a dealt microbatch has its visit's batch")
}

impl Dealing {
    /// `passed` is told of each bucket to which the visit has added.
    pub(super) async fn visit(
        &self,
        batch: &Batch<'_>,
        visit: Arc<Visit>,
        passed: &(dyn Fn(Bucket) + Sync),
    ) -> Result<(), TrainError> {
        let (&Visit { run, span, .. }, lot) = (&*visit, batch.lot.for_one_visit(batch.context));
        let mut peers = self.peers.of_run(run.number);
        peers.is_repeat = visit.is_repeat;
        let own = &Batch { peers, lot: &lot, visit: Some(&visit), ..batch.clone() };
        let stop = tokio::select! {
            biased;
            &stop = visit.stop.wait() => Some(stop),
            outcome = self.work(own, passed) => match outcome {
                Err(error) if *visit.stage.lock() == Stage::TurnedBack => return Err(error),
                outcome => self.peers.unless_out(outcome)?.unwrap_or(Some(Stop::GivenUp)),
            },
        };
        if stop.is_none() && visit.adds() {
            batch.lot.count_visit(&lot);
        }
        if stop == Some(Stop::GivenUp) {
            let below = span.checked_sub(1).map(|span| (visit.sender(), span, true));
            let above = visit.receiver.lock().map(|rank| (rank, span + 1, false));
            for (rank, span, is_from_above) in below.into_iter().chain(above) {
                self.request(rank, &Request::GivenUp { run: run.number, span, is_from_above })?;
            }
        }
        stop.map_or(Ok(()), |_| self.end(own, false))
    }

    async fn work(
        &self,
        batch: &Batch<'_>,
        passed: &(dyn Fn(Bucket) + Sync),
    ) -> Result<Option<Stop>, TrainError> {
        let (visit @ &Visit { run, span, .. }, model) = (visit_of(batch), batch.context.model());
        let granted = batch.peers.receive_value(STEWARD, Address::Grant(self.place(run, span))).await?;
        let Some(grant): Option<Grant> = granted else { return Ok(Some(Stop::GivenUp)) };
        let _ = visit.grant.set(grant);
        // The only span waits for no other, and may add at any moment.
        if self.spans.len() == 1 {
            *visit.stage.lock() = Stage::TurnedBack;
        }
        let list = |bucket: Bucket| {
            let layer = bucket.index() / 2;
            let is_tied = layer == model.moe_layers() && layer != model.head_stage;
            let tied = is_tied.then_some(Bucket::Stage(model.head_stage));
            for bucket in [bucket].into_iter().chain(tied).filter(|_| grant.adds) {
                self.state.lock().units.add(bucket, layer, run.microbatch);
                passed(bucket);
            }
        };
        // Experts that have kept none of its rows wait for no gradient, and are passed while the visit may still be given up.
        let unlisted = Mutex::new(Vec::new());
        let passed = |bucket| {
            let unlisted = &mut *unlisted.lock();
            unlisted.push(bucket);
            if *visit.stage.lock() == Stage::TurnedBack {
                unlisted.drain(..).for_each(list);
            }
        };
        let microbatch = Microbatch { number: run.microbatch, turn: run.microbatch };
        let (on_answered, answered) = oneshot::channel::<()>();
        let share =
            microbatch::visit(batch, microbatch, self.spans[span].layers.clone(), &passed, on_answered);
        // The sender is dropped when only postponed gradients are left. After an error this is not polled again.
        let end = async {
            let _ = answered.await;
            self.end(batch, true)
        };
        try_join(share, end).await.map(|_| None)
    }

    /// Frees the visit's room, and tells the steward.
    fn end(&self, batch: &Batch, is_whole: bool) -> Result<(), TrainError> {
        let visit @ &Visit { run, span, .. } = visit_of(batch);
        let is_counted = is_whole && visit.adds();
        self.advance(batch.context, visit.key(), None, is_counted);
        let state = &mut *self.state.lock();
        state.visits.remove(&visit.key());
        self.promise_memory(batch, state);
        state.counted[span] += usize::from(is_counted);
        self.report(Report::Ended { run, span, is_whole })
    }

    /// Call it when a neighbour has given up its visit of the same run.
    pub(super) fn give_up(&self, key: (usize, u32), is_from_above: bool) {
        let Some(visit) = self.state.lock().visits.get(&key).cloned() else { return };
        if *visit.stage.lock() < if is_from_above { Stage::TurnedBack } else { Stage::HasInput } {
            let _ = visit.stop.set(Stop::GivenUp);
        }
    }

    /// Chooses the replica to which a microbatch goes on.
    pub async fn deal_on(&self, batch: &Batch<'_>) -> Result<(), TrainError> {
        let visit = visit_of(batch);
        if visit.is_repeat {
            return Ok(());
        }
        self.deal(batch, visit.run, visit.span + 1, |rank| *visit.receiver.lock() = Some(rank)).await?;
        self.standing.lock().links.entry(visit.receiver()).or_default().note_dealt();
        Ok(())
    }

    /// The other end of a microbatch's way across the start of a span, for the host that has it `is_above` or below.
    pub fn partner(&self, batch: &Batch, is_above: bool) -> usize {
        if is_above { visit_of(batch).sender() } else { visit_of(batch).receiver() }
    }

    /// Call it when a microbatch's hidden states have been sent across the start of a span. It times their way.
    pub async fn note_sent(&self, batch: &Batch<'_>, at: Place) -> Result<(), TrainError> {
        let (visit, sent) = (visit_of(batch), Instant::now());
        self.advance(batch.context, visit.key(), Some(Leg::Away), true);
        if visit.is_repeat {
            return batch.peers.send(visit.receiver(), Address::Arrived(at), Vec::new());
        }
        batch.peers.receive(visit.receiver(), Address::Arrived(at)).await?;
        self.standing.lock().links.entry(visit.receiver()).or_default().note_arrival(sent, Instant::now());
        if visit.grant() == (Grant { adds: false, passes_gradient: false }) {
            let _ = visit.stop.set(Stop::NoGradientNeeded);
        }
        Ok(())
    }

    /// Call it when they have arrived, or their gradient has.
    pub fn note_received(&self, batch: &Batch, at: Place, direction: Direction) -> Result<(), TrainError> {
        let visit = visit_of(batch);
        match direction {
            Direction::Forward => {
                let is_last = visit.span + 1 == self.spans.len();
                *visit.stage.lock() = if is_last { Stage::TurnedBack } else { Stage::HasInput };
                batch.peers.send(visit.sender(), Address::Arrived(at), Vec::new())
            }
            Direction::Backward => {
                *visit.stage.lock() = Stage::TurnedBack;
                self.advance(batch.context, visit.key(), Some(Leg::Backward), true);
                Ok(())
            }
        }
    }

    /// Waits until the gradient may go to the span below. Returns false if that has no use for it.
    pub async fn may_send_gradient(&self, batch: &Batch<'_>) -> Result<bool, TrainError> {
        let visit @ &Visit { run, span, .. } = visit_of(batch);
        if !visit.grant().passes_gradient {
            return Ok(false);
        }
        let first = visit.sender();
        // The wait ends with this block. Left in its queue, it would take a credit that nobody uses or returns.
        let other = {
            let (mut credit, mut search) =
                (pin!(self.wait_for_credit(span, first)), Search::new(self, run, first));
            loop {
                let (found, is_last_try) = tokio::select! {
                    biased;
                    may_send = &mut credit => match may_send || span > 1 {
                        true => return Ok(may_send),
                        false => (search.candidate().await?, true),
                    },
                    found = search.quicker(), if span == 1 => (Some(found?), false),
                };
                match found {
                    Some((rank, terms)) if search.hand_to(rank, terms).await? => break rank,
                    _ if is_last_try => return Ok(false),
                    _ => {}
                }
            }
        };
        self.request(first, &Request::GivenUp { run: run.number, span: 0, is_from_above: true })?;
        *visit.sender.lock() = other;
        // The steward must know of the repeat before this visit ends.
        tokio::select! {
            biased;
            () = self.departure(other) => return Ok(false),
            is_ready = batch.peers.receive(other, Address::Arrived(self.place(run, span))) => is_ready?,
        };
        Ok(self.wait_for_credit(span, other).await)
    }

    /// Returns false if `rank` is gone. A host that leaves has no time to wait.
    async fn wait_for_credit(&self, span: usize, rank: usize) -> bool {
        tokio::select! {
            biased;
            () = self.departure(rank) => false,
            () = self.take_credit(span, rank) => true,
            () = self.departure(self.peers.rank()) => true,
        }
    }

    /// Call it when the gradient from above has passed this span.
    pub fn note_used(&self, batch: &Batch) -> Result<(), TrainError> {
        let visit = visit_of(batch);
        self.request(visit.receiver(), &Request::Used { span: visit.span + 1 })
    }
}
