//! Where hosts hold whole layers, any replica of a span takes any microbatch, and no schedule says which.
//!
//! A *visit* is one microbatch in one span on one replica. While its experts compute, the replica deals it to one of the
//! next span's, by their queues, their loads and its links to them. The gradient comes back the same way. The host on which
//! a microbatch ends deals the one that is a window later to the first span.
//!
//! Invariants:
//! - At most a window of microbatches is in flight, and the replicas of each span together have room for so many. A
//!   microbatch therefore never waits for room, and no replica takes more than it has room for.
//! - The oldest unfinished microbatch is in flight and waits for no later one, so a pass cannot deadlock.
//! - A span is *closed* once the last window of microbatches has gone through it, since all others have ended by then.

mod bids;
mod directory;
mod offers;
mod units;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::{try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce, oneshot};
use tokio::time::Instant;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::BatchLayout;
use trimtab_job::placement::{Bucket, MachineSpeeds, Replica};

pub(crate) use bids::Standing;
pub(crate) use units::Units;

use self::bids::{Bid, Leg, Size, Workload};
use self::directory::Directory;
use self::offers::Request;
use self::units::layers_adding_to;
use crate::batch::{Batch, Direction, Microbatch};
use crate::context::Context;
use crate::error::garbled;
use crate::exec::{Address, Place};
use crate::routing::shares_capacity;
use crate::{TrainError, microbatch};

/// Each replica of the first span begins with so many microbatches. The rest of the window goes to those that get on.
const OPENING_VISITS: usize = 2;
/// A visit's operations for each multiply-add of its forward pass.
const FLOP_PER_MAC: f64 = 6.0;

/// One host's side of the dealing in one pass.
pub(crate) struct Dealing {
    pub directory: Directory,
    spans: Vec<Span>,
    window: usize,
    /// The microbatches that are in flight from the start.
    opening: usize,
    standing: Arc<Mutex<Standing>>,
    state: Mutex<State>,
    /// By rank.
    requests_sent: Mutex<BTreeMap<usize, usize>>,
}

struct Span {
    layers: Range<usize>,
    replicas: Vec<Replica>,
    /// This host's place among them.
    position: Option<usize>,
    /// The microbatches that this host has taken.
    arrivals: mpsc::UnboundedSender<usize>,
    unstarted: Mutex<Option<mpsc::UnboundedReceiver<usize>>>,
    /// On the first replica, a permit for each of the last microbatches that has gone through.
    last_ones: Semaphore,
    /// How many this host has taken, once the span is closed.
    visits: SetOnce<usize>,
}

struct State {
    workload: Workload,
    /// [`busy_s`], when the host last measured its pace.
    busy_s: f64,
    /// By span.
    taken: Vec<usize>,
    /// The ranks from which a microbatch has come to the start of a span, and to which it has gone there.
    senders: BTreeMap<Place, usize>,
    receivers: BTreeMap<Place, usize>,
    /// By span and microbatch, for the visits that are still on their way forward.
    on_forwarded: BTreeMap<(usize, usize), oneshot::Sender<()>>,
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
        (step, layout): (u64, &BatchLayout),
        in_flight: usize,
        standing: Arc<Mutex<Standing>>,
    ) -> Self {
        let span = |layers: &Range<usize>| {
            let (replicas, (arrivals, unstarted)) = (context.replicas(layers.start, step), mpsc::unbounded());
            Span {
                layers: layers.clone(),
                position: replicas.iter().position(|it| it.rank == context.rank),
                replicas,
                arrivals,
                unstarted: Mutex::new(Some(unstarted)),
                last_ones: Semaphore::new(0),
                visits: SetOnce::new(),
            }
        };
        let spans = Vec::from_iter(context.holders.spans.iter().map(|it| span(&it.layers)));
        let rooms = spans.iter().map(|span| span.replicas.iter().map(|it| it.room).sum());
        let window = rooms.fold(in_flight.min(layout.microbatches), usize::min);
        let rows = layout.tokens() as f64 * rows_per_token(context, 0..context.model().moe_layers());
        let excess_rows = standing.lock().excess_rows;
        let state = State {
            workload: Workload::new(excess_rows, rows_max(context, rows), layout.microbatches),
            busy_s: busy_s(context),
            taken: vec![0; spans.len()],
            senders: BTreeMap::new(),
            receivers: BTreeMap::new(),
            on_forwarded: BTreeMap::new(),
            units: Units::default(),
            sealed: Units::default(),
        };
        Self {
            directory: Directory::default(),
            opening: opening_ranks(&spans[0].replicas).count().min(window),
            spans,
            window,
            standing,
            state: Mutex::new(state),
            requests_sent: Mutex::default(),
        }
    }

    fn own_spans(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.spans.len()).filter(|&span| self.spans[span].position.is_some())
    }

    /// The visits to a layer of experts that the plan expects of this host, among so many `microbatches`.
    pub fn planned_visits(&self, context: &Context, microbatches: usize) -> usize {
        let share = |layer| {
            let Span { replicas, position, .. } = &self.spans[context.holders.span_of(layer)];
            position.map_or(0.0, |it| replicas[it].share)
        };
        ((0..context.model().moe_layers()).map(share).sum::<f64>() * microbatches as f64).ceil() as usize
    }

    /// Takes this host's part of the first microbatches. Call it before [`Self::listen`], so that they find room.
    pub fn open(&self, batch: &Batch) -> Result<(), TrainError> {
        let rank = batch.context.rank;
        let own = (0..self.opening).zip(opening_ranks(&self.spans[0].replicas)).filter(|&(_, it)| it == rank);
        own.into_iter().try_for_each(|(microbatch, _)| self.take(batch, Place { microbatch, layer: 0 }, rank))
    }

    /// Runs this host's visits until its spans are closed. `passed` is told of each bucket to which one has added.
    pub async fn run(&self, batch: &Batch<'_>, passed: &(dyn Fn(Bucket) + Sync)) -> Result<(), TrainError> {
        let serve = |span: usize| {
            let arrivals = self.spans[span].unstarted.lock().take().expect("a pass runs once");
            let visit = move |number| self.visit(batch, span, number, passed);
            try_join(self.close(batch, span), arrivals.map(Ok).try_for_each_concurrent(None, visit)).boxed()
        };
        try_join_all(Vec::from_iter(self.own_spans().map(serve))).await?;
        if batch.is_training {
            batch.context.pool.progress.finish();
        }
        Ok(())
    }

    async fn visit(
        &self,
        batch: &Batch<'_>,
        span: usize,
        number: usize,
        passed: &(dyn Fn(Bucket) + Sync),
    ) -> Result<(), TrainError> {
        let (model, Span { layers, replicas, .. }) = (batch.context.model(), &self.spans[span]);
        let microbatch = Microbatch { number, turn: number };
        let passed = |bucket: Bucket| {
            let layer = bucket.index() / 2;
            let tied = Bucket::Stage(model.head_stage);
            let is_tied = layer == model.moe_layers() && layer != model.head_stage;
            for bucket in [bucket].into_iter().chain(is_tied.then_some(tied)) {
                self.state.lock().units.add(bucket, layer, number);
                passed(bucket);
            }
        };
        let [(on_forwarded, forwarded), (on_answered, answered)] =
            [oneshot::channel::<()>(), oneshot::channel()];
        self.state.lock().on_forwarded.insert((span, number), on_forwarded);
        let share = microbatch::visit(batch, microbatch, layers.clone(), &passed, on_answered);
        let begin = async |microbatch: usize, end: usize| match span == 0 && microbatch < end {
            true => self.deal(batch, Place { microbatch, layer: 0 }).await.map(drop),
            false => Ok(()),
        };
        // Each of the two ends when its sender is dropped.
        let on_the_way_up = async {
            let _ = forwarded.await;
            if number + self.window >= batch.layout.microbatches {
                self.request(batch, replicas[0].rank, &Request::Last { span })?;
            }
            begin(number + self.opening, self.window).await
        };
        let on_the_way_down = async {
            let _ = answered.await;
            self.advance(batch.context, (span, number), None);
            begin(number + self.window, batch.layout.microbatches).await
        };
        futures::try_join!(batch.lot.run(batch, microbatch, share), on_the_way_up, on_the_way_down).map(drop)
    }

    /// Waits until this host will be dealt nothing more in the span. The word spreads along a binary tree.
    async fn close(&self, batch: &Batch<'_>, span: usize) -> Result<(), TrainError> {
        let Span { replicas, position, arrivals, last_ones, visits, .. } = &self.spans[span];
        let position = position.expect("it is one of this host's");
        match position.checked_sub(1) {
            Some(before) => {
                drop(batch.peers.receive(replicas[before / 2].rank, Address::Closed { span }).await?)
            }
            None => drop(last_ones.acquire_many(self.window as u32).await),
        }
        arrivals.close_channel();
        let _ = visits.set(self.state.lock().taken[span]);
        let mut children = replicas.iter().skip(2 * position + 1).take(2);
        children.try_for_each(|child| batch.peers.send(child.rank, Address::Closed { span }, Vec::new()))
    }

    /// How often this host's visits pass a bucket. That is known once their spans are closed.
    pub async fn passes(&self, context: &Context, bucket: Bucket) -> usize {
        let mut passes = 0;
        for layer in layers_adding_to(context.model(), bucket) {
            let span = &self.spans[context.holders.span_of(layer)];
            passes += if span.position.is_some() { *span.visits.wait().await } else { 0 };
        }
        passes.saturating_sub(planted(Bug::SumsLeaveBeforeTheLastVisit).into())
    }

    /// Call it just before the bucket's sums are taken away.
    pub fn seal(&self, bucket: Bucket) {
        let State { units, sealed, .. } = &mut *self.state.lock();
        units.seal(bucket, sealed);
    }

    /// What is in the sums that have left this host.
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

    /// Moves a visit on to its `next` leg, or frees its room.
    fn advance(&self, context: &Context, visit: (usize, usize), next: Option<Leg>) {
        let state = &mut *self.state.lock();
        state.on_forwarded.remove(&visit);
        let [macs, visit_macs] = state.workload.advance(visit, next);
        if macs > 0.0 {
            let before_s = std::mem::replace(&mut state.busy_s, busy_s(context));
            self.standing.lock().pace.observe(state.busy_s - before_s, macs, visit_macs);
        }
    }

    /// `None` unless this host is a replica of a span that begins there.
    fn bid(&self, batch: &Batch, Place { microbatch, layer }: Place) -> Option<Bid> {
        let span = self.spans.binary_search_by_key(&layer, |span| span.layers.start).ok()?;
        let room = self.spans[span].replicas[self.spans[span].position?].room;
        let size = (microbatch < batch.layout.microbatches).then(|| self.size(batch, span, microbatch))?;
        let ordinary =
            FLOP_PER_MAC / MachineSpeeds::ORDINARY.thread_flop_per_s / batch.context.pool.threads() as f64;
        let seconds_per_mac = self.standing.lock().pace.seconds_per_mac().unwrap_or(ordinary);
        Some(self.state.lock().workload.bid((span, microbatch), size, room, seconds_per_mac))
    }

    fn take(
        &self,
        batch: &Batch,
        at @ Place { microbatch, layer }: Place,
        from: usize,
    ) -> Result<(), TrainError> {
        let span = batch.context.holders.span_of(layer);
        self.spans[span].arrivals.unbounded_send(microbatch).map_err(|_| garbled(from))?;
        {
            let state = &mut *self.state.lock();
            state.workload.take((span, microbatch), self.size(batch, span, microbatch));
            state.taken[span] += 1;
            state.senders.insert(at, from);
        }
        for layer in self.spans[span].layers.clone().filter(|&it| it < batch.context.model().moe_layers()) {
            let at = Place { microbatch, layer };
            let steward = (microbatch >= batch.layout.partitions).then(|| self.steward(batch, at));
            let leader = shares_capacity(batch).then(|| batch.capacity_leader(layer));
            let mut told = steward.into_iter().chain(leader.filter(|&it| Some(it) != steward));
            told.try_for_each(|rank| self.request(batch, rank, &Request::Holds(at)))?;
        }
        Ok(())
    }

    /// The replica through which the partition's progress reaches this microbatch.
    pub fn steward(&self, batch: &Batch, Place { microbatch, layer }: Place) -> usize {
        let replicas = &self.spans[batch.context.holders.span_of(layer)].replicas;
        replicas[(batch.layout.partition_of(microbatch) + layer) % replicas.len()].rank
    }

    pub fn send_progress(&self, batch: &Batch, to: Place, progress: Bytes) -> Result<(), TrainError> {
        self.request(batch, self.steward(batch, to), &Request::Progress(to, progress))
    }

    /// Replaces the estimate of a visit's rows in one layer by the `rows` that its experts get.
    pub fn note_routed(&self, batch: &Batch, Place { microbatch, layer }: Place, rows: u64) {
        let tokens = (batch.layout.sequences_in(microbatch) * batch.layout.seq_len) as f64;
        self.state.lock().workload.rows +=
            rows as f64 - tokens * rows_per_token(batch.context, layer..layer + 1);
    }

    fn link_s(&self, rank: usize) -> f64 {
        self.standing.lock().links.get(&rank).map_or(0.0, |link| link.there_and_back_s())
    }

    /// Chooses the replica to which a microbatch goes on. `at` has the first layer of the next span.
    pub async fn deal_on(&self, batch: &Batch<'_>, at: Place) -> Result<(), TrainError> {
        let rank = self.deal(batch, at).await?;
        self.state.lock().receivers.insert(at, rank);
        self.standing.lock().links.entry(rank).or_default().note_dealt();
        Ok(())
    }

    /// The other end of a microbatch's way across the start of a span, for the host that has it `is_above` or below.
    pub fn partner(&self, at: Place, is_above: bool) -> usize {
        let state = self.state.lock();
        if is_above { state.senders[&at] } else { state.receivers[&at] }
    }

    /// Call it when a microbatch's hidden states have been sent across the start of a span. It times their way.
    pub async fn note_sent(&self, batch: &Batch<'_>, at: Place) -> Result<(), TrainError> {
        let (visit, to, sent) = (self.visit_below(batch, at), self.partner(at, false), Instant::now());
        self.advance(batch.context, visit, Some(Leg::Away));
        batch.peers.receive(to, Address::Arrived(at)).await?;
        self.standing.lock().links.entry(to).or_default().note_arrival(sent, Instant::now());
        Ok(())
    }

    /// Call it when they have arrived, or their gradient has.
    pub fn note_received(&self, batch: &Batch, at: Place, direction: Direction) -> Result<(), TrainError> {
        match direction {
            Direction::Forward => {
                return batch.peers.send(self.partner(at, true), Address::Arrived(at), Vec::new());
            }
            Direction::Backward => {
                self.advance(batch.context, self.visit_below(batch, at), Some(Leg::Backward))
            }
        }
        Ok(())
    }

    fn visit_below(&self, batch: &Batch, at: Place) -> (usize, usize) {
        (batch.context.holders.span_of(at.layer - 1), at.microbatch)
    }
}

/// The load limit of one host, where all together put so many `rows` through experts.
pub(crate) fn rows_max(Context { placement, .. }: &Context, rows: f64) -> f64 {
    placement.parallelism.stage_load_max * rows / placement.hosts.len() as f64
}

/// The ranks of the first microbatches, which all hosts know without asking.
fn opening_ranks(replicas: &[Replica]) -> impl Iterator<Item = usize> {
    let of_round = |round| replicas.iter().filter(move |it| it.room > round).map(|it| it.rank);
    (0..OPENING_VISITS).flat_map(of_round)
}

/// Those that the experts of some `layers` have kept in recent steps.
fn rows_per_token(context: &Context, layers: Range<usize>) -> f64 {
    layers.map(|layer| context.holders.kept.of_layer(layer)).sum::<f64>() * context.model().top_k as f64
}
