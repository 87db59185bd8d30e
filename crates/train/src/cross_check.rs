//! Finding a host that computes wrongly, by computing a sample of its units again on other hosts.
//!
//! A unit gives the same bits on every host, so any difference is an error. Samples travel round a ring of the hosts
//! that hold their span's dense weights. The next computes each again beside its own work, and passes those that differ on
//! to a third.
//!
//! Invariants:
//! - No host joins the step's all-reduce before it has settled every sample that was sent to it.
//! - A ring is not mended when a host is out. The samples that it leaves unchecked are made up for in later passes, and the pass
//!   counts only if each of its hosts [has been checked](is_checked) all the same.
//! - Both the host that has found a difference and the one whose unit it was have doubts from then on, even if no third decides.
//! - A host verifies the weights that it used before its result counts against it, so a flipped bit in them is
//!   reported as damaged memory and not as wrong arithmetic.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{OptionFuture, try_join, try_join_all, try_join4};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce, mpsc};
use trimtab_job::placement::unsettled_bytes_max;
use trimtab_model::{Directions, Weights};

use crate::TrainError;
use crate::batch::Batch;
use crate::context::Context;
use crate::error::{TaskError, garbled};
use crate::exec::{Address, Phase, Priority, SamplePiece, Task, URGENT, decode, encode};
use crate::replicas::LoadedExpert;
use crate::sampling::calculation::Calculation;
use crate::sampling::token_chunk::Replay;
use crate::sampling::{Results, Sample, Taken, TakenSamples, Unit, expert_chunk};

/// A message's `hop` says which host it is for: the one that checks, or the one that decides.
const TO_SECOND: usize = 0;
const TO_THIRD: usize = 1;

/// A sample's unit and results, which come with the last piece of its input.
type Header = Option<(Unit, Results)>;

/// A layer, and an index in it.
type ExpertName = (usize, u32);

/// The ranks before and after a host in a span's ring, if it is in that.
fn neighbours_of(context: &Context, span: usize, rank: usize) -> Option<[usize; 2]> {
    let mut ring = context.holders.spans[span].ranks.clone();
    ring.sort_unstable();
    let place = ring.binary_search(&(rank as u32)).ok()?;
    Some([ring.len() - 1, 1].map(|ahead| ring[(place + ahead) % ring.len()] as usize))
}

fn neighbours(context: &Context, span: usize) -> Option<[usize; 2]> {
    neighbours_of(context, span, context.rank)
}

/// The host that computes the samples of `rank` in a span again.
pub(crate) fn checker(context: &Context, span: usize, rank: usize) -> Option<usize> {
    neighbours_of(context, span, rank).map(|[_, next]| next)
}

/// Whether this host's units in a pass may count, once its samples are settled. A host that is always wrong, or one on probation
/// that is wrong at all, would have been found out.
pub(crate) fn is_checked(Batch { context, samplings, .. }: &Batch) -> bool {
    match context.is_on_probation() {
        true => !samplings.iter().any(|it| it.has_lost_one.load(Relaxed)),
        false => context.was_ever_checked(),
    }
}

/// The hosts that this one trades samples with.
pub(crate) fn peers(context: &Context) -> impl Iterator<Item = usize> {
    (0..context.holders.spans.len()).filter_map(|span| neighbours(context, span)).flatten()
}

/// This host's part in the checks of a pass. It runs beside the microbatches. `taken` is by span.
pub(crate) async fn run(batch: &Batch<'_>, taken: Vec<TakenSamples>) -> Result<(), TrainError> {
    let spans = taken.into_iter().enumerate().filter(|_| batch.is_training);
    try_join_all(spans.map(|(span, taken)| run_ring(batch, span, taken))).await.map(drop)
}

async fn run_ring(
    batch: &Batch<'_>,
    span: usize,
    TakenSamples(mut taken): TakenSamples,
) -> Result<(), TrainError> {
    let Some([previous, next]) = neighbours(batch.context, span) else { return Ok(()) };
    let (sent, watched_by_next, watched) = Default::default();
    let (ring, peers) = (Ring { batch, span, previous, next, sent, watched_by_next, watched }, &batch.peers);
    let (sizes, mut unsettled) = mpsc::unbounded_channel();
    let room_kib = unsettled_bytes_max(batch.context.model()) >> 10;
    let room = &Semaphore::new(room_kib);
    let send_own = async {
        let sizes = sizes;
        // By recording, the next message of each token chunk whose input is on its way.
        let mut under_way = BTreeMap::new();
        let withdraw = |message| peers.send(next, Address::Sample(message), Vec::new());
        loop {
            match taken.recv().await.unwrap_or(Taken::End) {
                Taken::Piece { recording, input } => {
                    let message = under_way.entry(recording).or_insert_with(|| ring.begin(TO_SECOND));
                    peers.send(next, Address::Sample(*message), vec![encode(&Header::None), input])?;
                    message.piece += 1;
                }
                Taken::Withdrawn { recording } => under_way.remove(&recording).map_or(Ok(()), withdraw)?,
                Taken::Sample(sample, recording) => {
                    let begun = recording.and_then(|it| under_way.remove(&it));
                    let message = begun.unwrap_or_else(|| ring.begin(TO_SECOND));
                    let size = batch.samplings[span].bytes_of(&sample);
                    // Samples share their expert's weights while they wait here, but each that has left may have a copy.
                    let kib = if sample.expert.is_some() { room_kib.min(size >> 10) } else { 0 };
                    let _ =
                        sizes.send((message.number, sample.unit, size, room.acquire_many(kib as u32).await));
                    ring.send(message, sample).await?;
                }
                Taken::End => break,
            }
        }
        under_way.into_values().try_for_each(withdraw)?;
        ring.end(TO_SECOND)
    };
    let note_one_settled = move |(number, unit, size, taken_room)| async move {
        let was_checked = batch.context.was_ever_checked();
        match peers.unless_out(peers.receive_value(next, Address::SampleSettled { span, number }).await)? {
            Some(true) => batch.context.keeper.iter().for_each(|keeper| keeper.lots.note_checked(unit)),
            Some(false) => batch.context.doubt_lots(),
            None => batch.samplings[span].has_lost_one.store(true, Relaxed),
        }
        if !was_checked && batch.context.was_ever_checked() && !batch.context.is_on_probation() {
            batch.dealing.iter().try_for_each(|dealing| dealing.report_checked())?;
        }
        batch.samplings[span].unsettled_bytes.send_modify(|bytes| *bytes -= size);
        drop(taken_room);
        Ok::<_, TrainError>(())
    };
    let note_settled = stream::poll_fn(move |context| unsettled.poll_recv(context))
        .map(Ok)
        .try_for_each_concurrent(None, note_one_settled)
        .boxed();
    let check = async {
        ring.review_all(TO_SECOND).await?;
        ring.end(TO_THIRD)
    };
    try_join4(send_own, note_settled, check, ring.review_all(TO_THIRD)).await.map(drop)
}

/// A message is a [`Header`], a piece of a sample's input, and its expert unless the receiver has that. An empty
/// message is the last.
struct Ring<'a> {
    batch: &'a Batch<'a>,
    span: usize,
    previous: usize,
    next: usize,
    /// Samples begun so far, for the second host and for the third.
    sent: [AtomicUsize; 2],
    /// The watched experts whose weights have left.
    watched_by_next: Mutex<BTreeSet<ExpertName>>,
    /// The packed weights of the previous rank's.
    watched: Mutex<BTreeMap<ExpertName, Arc<SetOnce<Vec<Bytes>>>>>,
}

impl Ring<'_> {
    /// The address of the next sample's first message.
    fn begin(&self, hop: usize) -> SamplePiece {
        SamplePiece { span: self.span, hop, number: self.sent[hop].fetch_add(1, Relaxed), piece: 0 }
    }

    async fn send(&self, message: SamplePiece, sample: Sample) -> Result<(), TrainError> {
        let Sample { unit, input, expert, results, .. } = sample;
        let context = self.batch.context;
        self.verify_weights(unit, expert.clone()).await?;
        let mut parts = vec![encode(&Header::Some((unit, results))), input];
        if let Some(expert) = expert.filter(|_| self.sends_weights(message.hop, unit)) {
            let pack = move || expert.pack();
            parts.extend(context.pool.run(task(URGENT), pack).await.map_err(|error| error.on(context.rank))?);
        }
        self.batch.peers.send(self.next, Address::Sample(message), parts)
    }

    fn end(&self, hop: usize) -> Result<(), TrainError> {
        self.batch.peers.send(self.next, Address::Sample(self.begin(hop)), Vec::new())
    }

    /// Whether the next rank needs the weights with this sample. Call it once for each.
    fn sends_weights(&self, hop: usize, unit: Unit) -> bool {
        let Unit::ExpertChunk { layer, expert, is_watched } = unit else { return false };
        !self.batch.context.holders.holds_expert(self.next, layer, expert as usize)
            && (!is_watched || hop == TO_THIRD || self.watched_by_next.lock().insert((layer, expert)))
    }

    /// The weights that came with this sample or with an earlier one. Empty if this host holds them.
    async fn sent_weights(&self, unit: Unit, sent: Vec<Bytes>) -> Vec<Bytes> {
        let (context, Unit::ExpertChunk { layer, expert, is_watched: true }) = (self.batch.context, unit)
        else {
            return sent;
        };
        if context.holders.holds_expert(context.rank, layer, expert as usize) {
            return Vec::new();
        }
        let kept = self.watched.lock().entry((layer, expert)).or_default().clone();
        if !sent.is_empty() {
            let _ = kept.set(sent);
        }
        kept.wait().await.clone()
    }

    async fn verify_weights(&self, unit: Unit, expert: Option<Arc<LoadedExpert>>) -> Result<(), TrainError> {
        let (context, guarded) = match expert {
            Some(expert) => (self.batch.context, vec![expert.weights.clone()]),
            None if matches!(unit, Unit::Calculation { .. }) => return Ok(()),
            None => (self.batch.context, self.batch.model.guarded_stages().await),
        };
        let verified = context.pool.try_map(task(URGENT), guarded, |weights| weights.check()).await;
        verified.map(drop).map_err(|error| error.on(context.rank))
    }

    /// It is empty if the previous rank has no more to send, or is out.
    async fn receive(&self, message: SamplePiece) -> Result<Vec<Bytes>, TrainError> {
        let peers = &self.batch.peers;
        Ok(peers
            .unless_out(peers.receive(self.previous, Address::Sample(message)).await)?
            .unwrap_or_default())
    }

    /// Messages are taken at once, since a link holds only so much. The sender bounds how many are unsettled.
    async fn review_all(&self, hop: usize) -> Result<(), TrainError> {
        let Batch { context, peers, step, .. } = self.batch;
        // Twice as many threads as can just keep up.
        let (threads, one_in) = (context.pool.threads(), context.checks_one_in(self.previous, *step));
        let reviews = &Semaphore::new((2 * threads).div_ceil(one_in as usize).min(threads));
        let receive = move |number| async move {
            let parts = self.receive(SamplePiece { span: self.span, hop, number, piece: 0 }).await?;
            Ok((!parts.is_empty()).then_some(((number, parts), number + 1)))
        };
        let settle = move |(number, parts)| async move {
            let disputed =
                self.review(SamplePiece { span: self.span, hop, number, piece: 0 }, parts, reviews).await?;
            let agrees = disputed.is_none();
            OptionFuture::from(disputed.map(|it| self.send(self.begin(TO_THIRD), it))).await.transpose()?;
            if hop == TO_SECOND {
                let address = Address::SampleSettled { span: self.span, number };
                peers.send(self.previous, address, vec![encode(&agrees)])?;
            }
            Ok(())
        };
        stream::try_unfold(0, receive).try_for_each_concurrent(None, settle).await
    }

    /// Computes a sample again, given its first message. Returns it if the next rank must decide.
    async fn review(
        &self,
        message: SamplePiece,
        parts: Vec<Bytes>,
        reviews: &Semaphore,
    ) -> Result<Option<Sample>, TrainError> {
        let Batch { context, step, .. } = self.batch;
        let ((unit, mut results), pieces, expert, result) = match self.open(&parts)? {
            // It is brief, so it takes no turn.
            (Some(header @ (unit @ Unit::Calculation { .. }, _)), input) => {
                (header, vec![input.clone()], None, self.compute(unit, input, None).await?)
            }
            (Some(header @ (unit, _)), input) => {
                let weights = self.sent_weights(unit, parts[2..].to_vec()).await;
                let _turn = reviews.acquire().await;
                let expert = self.expert_of(unit, weights).await?;
                let result = self.compute(unit, input.clone(), expert.clone()).await?;
                (header, vec![input], expert, result)
            }
            (None, first) => {
                let Some((header, pieces, result)) = self.keep_pace(message, first).await? else {
                    return Ok(None);
                };
                (header, pieces, None, result)
            }
        };
        if results.all_equal(result) {
            return Ok(None);
        }
        context.doubt_lots();
        // With only two hosts there is no third, but one that errs now and then contradicts itself.
        let input = Bytes::from(pieces.concat());
        results.add(context.rank, [result, self.compute(unit, input.clone(), expert.clone()).await?]);
        self.verify_weights(unit, expert.clone()).await?;
        results.judge(&input, *step, unit.describe(*step))?;
        Ok(Some(Sample { unit, input, earlier_input_bytes: 0, expert, results }))
    }

    fn open(&self, parts: &[Bytes]) -> Result<(Header, Bytes), TrainError> {
        let [header, input, ..] = parts else { return Err(garbled(self.previous)) };
        Ok((decode(self.previous, header)?, input.clone()))
    }

    /// Plays a token chunk's pieces as they come. It takes no turn, since it waits for the first host most of the time.
    /// `None` if the rest never comes.
    async fn keep_pace(
        &self,
        mut message: SamplePiece,
        first: Bytes,
    ) -> Result<Option<((Unit, Results), Vec<Bytes>, u32)>, TrainError> {
        let (arrived, mut to_play) = mpsc::unbounded_channel();
        let receive = async move {
            let (mut header, mut piece, mut pieces) = (None, first, Vec::new());
            loop {
                let _ = arrived.send(piece.clone());
                pieces.push(piece);
                if let Some(header) = header {
                    return Ok(Some((header, pieces)));
                }
                message.piece += 1;
                let parts = self.receive(message).await?;
                if parts.is_empty() {
                    return Ok(None);
                }
                (header, piece) = self.open(&parts)?;
            }
        };
        let play = self.play(stream::poll_fn(move |context| to_play.poll_recv(context)).boxed());
        let (whole, result) = try_join(receive, play).await?;
        Ok(whole.map(|(header, pieces)| (header, pieces, result)))
    }

    async fn expert_of(&self, unit: Unit, sent: Vec<Bytes>) -> Result<Option<Arc<LoadedExpert>>, TrainError> {
        let (context, Unit::ExpertChunk { layer, expert, .. }) = (self.batch.context, unit) else {
            return Ok(None);
        };
        if sent.is_empty() {
            let held = self.batch.model.experts(layer).await.get(&expert);
            return held.cloned().map(Some).ok_or_else(|| garbled(self.previous));
        }
        let (engine, chunks, from) = (context.engine.clone(), context.chunks.clone(), self.previous);
        let load = move || LoadedExpert::unpack(engine, &chunks, (layer, expert), from, &sent).map(Arc::new);
        context
            .pool
            .run(task(review_priority(context)), load)
            .await
            .map(Some)
            .map_err(|error| error.on(context.rank))
    }

    /// The checksum of the unit's result on this host. The first host did compute it, so a recording that cannot be
    /// played gives a result that differs.
    async fn compute(
        &self,
        unit: Unit,
        input: Bytes,
        expert: Option<Arc<LoadedExpert>>,
    ) -> Result<u32, TrainError> {
        if let Unit::Calculation { layer, .. } = unit {
            return self.calculate(layer, input).await;
        }
        let Some(expert) = expert else { return self.play(stream::iter([input]).boxed()).await };
        let (context, step) = (self.batch.context, self.batch.step);
        let (engine, format, tamper) = (context.engine.clone(), context.format, context.checks.tamper);
        let replay = move |weights: &dyn Weights| {
            Ok(expert_chunk::replay(&*engine, weights, step, format, tamper, &input)?)
        };
        let result = context
            .pool
            .run(task(review_priority(context)), move || {
                expert.weights.with_weights(Directions::Both, replay)
            })
            .await;
        Ok(result.map_err(|error| error.on(context.rank))?.unwrap_or_default())
    }

    /// [`Self::compute`] for a calculation. It is urgent, so that few of them wait in memory.
    async fn calculate(&self, layer: usize, input: Bytes) -> Result<u32, TrainError> {
        let (context, step, from) = (self.batch.context, self.batch.step, self.previous);
        let controller = self.batch.controllers.get(layer).ok_or_else(|| garbled(from))?.clone();
        let format = context.format;
        let repeat = move || decode::<Calculation>(from, &input).ok()?.repeat(&controller, step, format);
        Ok(context.pool.run(task(URGENT), repeat).await.unwrap_or_default())
    }

    /// [`Self::compute`] for a token chunk.
    async fn play(&self, mut pieces: BoxStream<'_, Bytes>) -> Result<u32, TrainError> {
        let Batch { context, model, .. } = self.batch;
        let stages = model.stages_to(context.model().moe_layers()).await.weights;
        let mut replay = Replay::new(context.engine.clone(), stages, context.format, context.checks.tamper);
        // Left for last, a token chunk would keep one thread busy and all others waiting.
        let priority = match context.pool.threads() {
            _ if context.has_whole_layers() => self.batch.after_the_front(),
            1 => review_priority(context),
            _ => Priority::Dense(0),
        };
        while let Some(piece) = pieces.next().await {
            let played = context.pool.run(task(priority), move || replay.play(&piece)).await;
            replay = played.map_err(|error| TaskError::from(error).on(context.rank))?;
        }
        Ok(replay.finish().unwrap_or_default())
    }
}

/// Samples fill the waits for the group's other hosts. A host that is a group by itself has no such waits, nor has the busiest
/// replica of a whole layer, and the previous rank would stand still until it had run out of microbatches.
pub(crate) fn review_priority(context: &Context) -> Priority {
    let never_waits = context.others_in_group().next().is_none() && context.placement.hosts.len() > 1;
    if never_waits || context.has_whole_layers() { Priority::Dense(0) } else { Priority::WhenIdle }
}

fn task(priority: Priority) -> Task {
    Task { phase: Phase::Checking, priority, name: "cross-check", index: 0 }
}
