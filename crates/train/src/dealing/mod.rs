//! Where hosts hold whole layers, any replica of a span takes any microbatch, and no schedule says which.
//!
//! The [steward](steward) deals each *run* of a microbatch to the first span. A *visit* is one run in one span on one
//! replica. While its experts compute, the replica deals the run to one of the next span's, by their queues, their loads and
//! its links to them. The gradient comes back the same way.
//!
//! When a host is out, the microbatches in its sums and in its hands run again, and add only to the spans that lack them.
//! The [ledger] decides that, and the [book] has them routed as before.
//!
//! Invariant: at most a window of runs is in flight, and the replicas of each span together have room for so many. A run
//! therefore waits for room only just after a loss, until a replica has added the gradients to which it has lent that room, or
//! because those that have room are at their load limits.

mod bids;
mod book;
mod credit;
mod ledger;
mod offers;
mod repeat;
mod requests;
mod steward;
mod units;
mod visit;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::{OptionFuture, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::BatchLayout;
use trimtab_job::placement::{Bucket, MachineSpeeds, Replica};

pub(crate) use bids::Standing;
pub(crate) use book::{Entry, Routes};
pub(crate) use steward::STEWARD;
pub(crate) use units::Units;
pub(crate) use visit::Visit;

use self::bids::{Bid, Leg, Size, Workload};
use self::book::Book;
use self::credit::Credits;
use self::ledger::{Ledger, Run};
use self::steward::{Report, Steward};
use self::units::layers_adding_to;
use crate::batch::Batch;
use crate::context::Context;
use crate::error::garbled;
use crate::exec::{Address, Peers, Place};
use crate::{OpenLot, TrainError};

/// A visit's operations for each multiply-add of its forward pass.
const FLOP_PER_MAC: f64 = 6.0;
/// The part of a visit's work that it can postpone.
const POSTPONED_SHARE: f64 = 0.25;

/// What an earlier pass of the same key has left. Only the steward needs it.
#[derive(Default)]
pub(crate) struct Earlier {
    /// What is in the sums that count.
    pub done: Units,
    /// That pass's book. Without it nothing may be done.
    pub routes: Option<Bytes>,
}

/// One host's side of the dealing in one pass.
pub(crate) struct Dealing {
    /// It is empty on all hosts but the steward.
    pub book: Book,
    steward: Option<Steward>,
    /// For what concerns the whole pass.
    peers: Peers,
    /// It hears of nothing unless the pass can outlive a host.
    open: OpenLot,
    /// The ranks that are out, or are leaving.
    gone: watch::Receiver<BTreeSet<usize>>,
    /// Set once the pass is complete.
    pub last_word: SetOnce<LastWord>,
    spans: Vec<Span>,
    /// Only the steward knows.
    finishes_an_earlier_pass: bool,
    credits: Credits,
    standing: Arc<Mutex<Standing>>,
    state: Mutex<State>,
    /// The visits that this host has taken, until they are started.
    arrivals: mpsc::UnboundedSender<Arc<Visit>>,
    unstarted: Mutex<Option<mpsc::UnboundedReceiver<Arc<Visit>>>>,
    /// By rank.
    requests_sent: Mutex<BTreeMap<usize, usize>>,
}

/// What the steward has said of a complete pass.
pub(crate) struct LastWord {
    /// The ranks that have left, and whose heirs' stripes count.
    pub handed_in: Vec<usize>,
    /// Those that had yet to be checked.
    pub unchecked: Vec<usize>,
}

struct Span {
    layers: Range<usize>,
    replicas: Vec<Replica>,
    /// This host's place among them.
    position: Option<usize>,
    /// Whether an earlier pass has left nothing to add to it.
    is_done: bool,
    /// This host's visits that add to it, once it has every microbatch.
    visits: SetOnce<usize>,
}

struct State {
    workload: Workload,
    /// [`busy_s`], when the host last measured its pace.
    busy_s: f64,
    /// By span and run.
    visits: BTreeMap<(usize, u32), Arc<Visit>>,
    /// By span, the visits that the steward has been told to count.
    counted: Vec<usize>,
    units: Units,
    sealed: Units,
}

/// How long the mean thread has computed in this step.
fn busy_s(context: &Context) -> f64 {
    let seconds = context.pool.timer.task_seconds();
    (seconds.dense + seconds.routing + seconds.experts) / context.pool.threads() as f64
}

impl Dealing {
    /// For a pass that has at most so many microbatches `in_flight`.
    pub fn new(
        context: &Context,
        (peers, open): (Peers, OpenLot),
        (step, layout, in_flight): (u64, &BatchLayout, usize),
        standing: Arc<Mutex<Standing>>,
        Earlier { done, routes }: Earlier,
    ) -> Result<Self, TrainError> {
        let span = |layers: &Range<usize>| {
            let replicas = context.replicas(layers.start, step);
            let position = replicas.iter().position(|it| it.rank == context.rank);
            let is_done = done.of(layers.start).len() == layout.microbatches;
            Span { layers: layers.clone(), position, replicas, is_done, visits: SetOnce::new() }
        };
        let spans = Vec::from_iter(context.holders.spans.iter().map(|it| span(&it.layers)));
        let own = spans.iter().filter(|span| span.position.is_some());
        tracing::debug!(target: "step", fewest_replicas = own.map(|span| span.replicas.len()).min());
        let steward = (context.rank == STEWARD).then(|| {
            let done = Vec::from_iter(spans.iter().map(|span| done.of(span.layers.start)));
            let replicas = spans.iter().map(|span| span.replicas.clone()).collect();
            let is_done = |span: usize, microbatch| done[span].contains(&(microbatch as u32));
            Steward::new(Ledger::new(replicas, [layout.microbatches, in_flight], is_done))
        });
        let rows = layout.tokens() as f64 * rows_per_token(context, 0..context.model().moe_layers());
        let excess_rows = standing.lock().excess_rows;
        let state = State {
            workload: Workload::new(excess_rows, rows_max(context, rows), layout.microbatches),
            busy_s: busy_s(context),
            visits: BTreeMap::new(),
            counted: vec![0; spans.len()],
            units: Units::default(),
            sealed: Units::default(),
        };
        let (arrivals, unstarted) = mpsc::unbounded();
        peers.discard_earlier();
        Ok(Self {
            finishes_an_earlier_pass: routes.is_some(),
            book: routes.map_or_else(|| Ok(Book::default()), |it| Book::from_bytes(&it))?,
            steward,
            gone: open.watch_gone(),
            open,
            last_word: SetOnce::new(),
            spans,
            credits: Credits::default(),
            peers,
            standing,
            state: Mutex::new(state),
            arrivals,
            unstarted: Mutex::new(Some(unstarted)),
            requests_sent: Mutex::default(),
        })
    }

    fn own_spans(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.spans.len()).filter(|&span| self.spans[span].position.is_some())
    }

    /// The run's microbatch at the first layer of a span.
    fn place(&self, run: Run, span: usize) -> Place {
        Place { microbatch: run.microbatch, layer: self.spans[span].layers.start }
    }

    /// The visits to a layer of experts that the plan expects of this host, among so many `microbatches`.
    pub fn planned_visits(&self, context: &Context, microbatches: usize) -> usize {
        let share = |layer| {
            let Span { replicas, position, .. } = &self.spans[context.holders.span_of(layer)];
            position.map_or(0.0, |it| replicas[it].share)
        };
        ((0..context.model().moe_layers()).map(share).sum::<f64>() * microbatches as f64).ceil() as usize
    }

    /// Runs this host's visits until the pass is complete, or it has to leave. `passed` is told of each bucket to which one has added.
    pub async fn run(&self, batch: &Batch<'_>, passed: &(dyn Fn(Bucket) + Sync)) -> Result<(), TrainError> {
        let arrivals = self.unstarted.lock().take().expect("a pass runs once");
        let visits = arrivals.map(Ok).try_for_each_concurrent(None, |visit| self.visit(batch, visit, passed));
        let lead = OptionFuture::from(self.steward.as_ref().map(|it| it.run(self, batch)));
        let leave = async {
            self.departure(batch.context.rank).await;
            self.take_no_more();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            never = leave => never,
            outcome = try_join(lead.map(Option::transpose).boxed(), visits.boxed()) => outcome?,
        };
        (0..self.spans.len()).for_each(|span| self.close(span));
        if batch.is_training {
            batch.context.pool.progress.finish();
        }
        Ok(())
    }

    pub fn is_gone(&self, rank: usize) -> bool {
        self.gone.borrow().contains(&rank)
    }

    /// Waits until `rank` is gone.
    async fn departure(&self, rank: usize) {
        drop(self.gone.clone().wait_for(|gone| gone.contains(&rank)).await);
    }

    /// Tells the steward who has this host's share, and waits for its answer.
    pub async fn report_heirs(&self, heirs: Vec<usize>) -> Result<(), TrainError> {
        self.report(Report::HandedIn { heirs })?;
        self.peers.receive(STEWARD, Address::Released).await.map(drop)
    }

    fn close(&self, span: usize) {
        let _ = self.spans[span].visits.set(self.state.lock().counted[span]);
    }

    /// Takes in the steward's last word, which may be the first that this host hears of those who are `out`.
    fn complete(&self, out: &[usize], word: LastWord) {
        if !out.is_empty() {
            self.open.leave_out(out);
        }
        let _ = self.last_word.set(word);
        (0..self.spans.len()).for_each(|span| self.close(span));
        // What is left was taken from a host that is out, and will get no grant.
        self.take_no_more();
    }

    /// Also gives up the visits that have not turned back.
    fn take_no_more(&self) {
        self.arrivals.close_channel();
        let left = Vec::from_iter(self.state.lock().visits.keys().copied());
        left.into_iter().for_each(|visit| self.give_up(visit, true));
    }

    /// Whether this host's visits may add to a bucket.
    pub fn adds_to(&self, context: &Context, bucket: Bucket) -> bool {
        let mut spans =
            layers_adding_to(context.model(), bucket).map(|it| &self.spans[context.holders.span_of(it)]);
        spans.any(|span| span.position.is_some() && !span.is_done)
    }

    /// How often this host's visits pass a bucket. That is known once their spans have every microbatch.
    pub async fn passes(&self, context: &Context, bucket: Bucket) -> usize {
        if planted(Bug::SumsLeaveBeforeTheLastVisit) {
            return 1;
        }
        let mut passes = 0;
        for layer in layers_adding_to(context.model(), bucket) {
            let span = &self.spans[context.holders.span_of(layer)];
            passes += if span.position.is_some() { *span.visits.wait().await } else { 0 };
        }
        passes
    }

    /// Call it just before the bucket's sums are taken away.
    pub fn seal(&self, bucket: Bucket) {
        let State { units, sealed, .. } = &mut *self.state.lock();
        units.seal(bucket, sealed);
    }

    /// On the steward: its book, and how many runs have been replays.
    pub fn routes_and_replays(&self) -> (Option<Routes>, usize) {
        self.steward.as_ref().map_or((None, 0), |steward| (Some(self.book.close()), steward.replays()))
    }

    /// What is in the sums that have been taken away.
    pub fn take_units(&self) -> Units {
        std::mem::take(&mut self.state.lock().sealed)
    }

    fn size(&self, batch: &Batch, span: usize, microbatch: usize) -> Size {
        let (model, layers) = (batch.context.model(), self.spans[span].layers.clone());
        let tokens = (batch.layout.sequences_in(microbatch) * batch.layout.seq_len) as f64;
        let dense: u64 = model.stages[layers.clone()].iter().map(|stage| stage.macs_per_token).sum();
        let rows = tokens * rows_per_token(batch.context, layers);
        let macs = tokens * dense as f64 + rows * model.expert_macs_per_row as f64;
        Size { macs, rows: if batch.is_training { rows } else { 0.0 } }
    }

    /// Moves a visit on to its `next` leg, or frees its room. Only a last leg that `was_done` in full tells the host's pace.
    fn advance(&self, context: &Context, (span, run): (usize, u32), next: Option<Leg>, was_done: bool) {
        let state = &mut *self.state.lock();
        let [macs, visit_macs] = state.workload.advance((span, run as usize), next);
        if macs > 0.0 && was_done {
            let before_s = std::mem::replace(&mut state.busy_s, busy_s(context));
            self.standing.lock().pace.observe(state.busy_s - before_s, macs, visit_macs);
        }
    }

    /// `None` unless this host is a replica of the span.
    fn bid(&self, batch: &Batch, Run { number, microbatch }: Run, span: usize) -> Option<Bid> {
        let Span { replicas, position, .. } = self.spans.get(span)?;
        let size = (microbatch < batch.layout.microbatches).then(|| self.size(batch, span, microbatch))?;
        let ordinary =
            FLOP_PER_MAC / MachineSpeeds::ORDINARY.thread_flop_per_s / batch.context.pool.threads() as f64;
        let seconds_per_mac = self.standing.lock().pace.seconds_per_mac().unwrap_or(ordinary);
        // Replays raise the load limit as other runs do.
        let turn = (span, number.checked_sub(1)? as usize);
        let spare = &batch.context.spare;
        let has_memory = spare.can_promise(self.least_bytes(batch, span, microbatch));
        let room = if self.is_gone(batch.context.rank) { 0 } else { replicas[(*position)?].room };
        let workload = &mut self.state.lock().workload;
        workload.is_short_handed = !self.gone.borrow().is_empty();
        let bid = workload.bid(turn, size, if has_memory { room } else { 0 }, seconds_per_mac);
        let postponed_s = spare.lent_chunks() * POSTPONED_SHARE * size.macs * seconds_per_mac;
        Some(Bid { queue_s: bid.queue_s + postponed_s, ..bid })
    }

    /// The memory that a visit cannot do without.
    fn least_bytes(&self, batch: &Batch, span: usize, microbatch: usize) -> u64 {
        let tokens = batch.layout.sequences_in(microbatch) * batch.layout.seq_len;
        let plan = batch.context.placement.parallelism.whole_layers.as_ref();
        plan.map_or(0, |it| it.chunk_bytes(&self.spans[span].layers, tokens)[0])
    }

    /// Call it when the host's visits have changed.
    fn promise_memory(&self, batch: &Batch, state: &State) {
        let each = state.visits.values().map(|it| self.least_bytes(batch, it.span, it.run.microbatch));
        batch.context.spare.promise(each.sum());
    }

    fn take(&self, batch: &Batch, visit: Visit) -> Result<(), TrainError> {
        let (visit, state) = (Arc::new(visit), &mut *self.state.lock());
        let Visit { run, span, is_repeat, .. } = *visit;
        self.arrivals.unbounded_send(visit.clone()).map_err(|_| garbled(visit.sender()))?;
        state.workload.take((span, run.number as usize), self.size(batch, span, run.microbatch));
        state.visits.insert(visit.key(), visit);
        self.promise_memory(batch, state);
        let is_trusted = batch.context.was_ever_checked() && !batch.context.is_on_probation();
        self.report(Report::Taken { run, span, is_repeat, is_trusted })
    }

    /// Tells the steward that this host's work in the pass needs no further check.
    pub fn report_checked(&self) -> Result<(), TrainError> {
        self.report(Report::Checked)
    }

    /// Has the steward keep what the routing of other microbatches needs.
    pub fn file(&self, at: Place, entry: Entry, bytes: Bytes) -> Result<(), TrainError> {
        self.report(Report::Filed(at, entry, bytes))
    }

    /// Replaces the estimate of a visit's rows in one layer by the `rows` that its experts get, if those count as load.
    pub fn note_routed(&self, batch: &Batch, Place { microbatch, layer }: Place, rows: u64) {
        let tokens = (batch.layout.sequences_in(microbatch) * batch.layout.seq_len) as f64;
        let rows = if batch.adds() { rows } else { 0 };
        self.state.lock().workload.rows +=
            rows as f64 - tokens * rows_per_token(batch.context, layer..layer + 1);
    }

    fn link_s(&self, rank: usize) -> f64 {
        self.standing.lock().links.get(&rank).map_or(0.0, |link| link.there_and_back_s())
    }
}

/// The load limit of one host, where all together put so many `rows` through experts.
pub(crate) fn rows_max(Context { placement, .. }: &Context, rows: f64) -> f64 {
    placement.parallelism.stage_load_max * rows / placement.hosts.len() as f64
}

/// Those that the experts of some `layers` have kept in recent steps.
fn rows_per_token(context: &Context, layers: Range<usize>) -> f64 {
    layers.map(|layer| context.holders.kept.of_layer(layer)).sum::<f64>() * context.model().top_k as f64
}
