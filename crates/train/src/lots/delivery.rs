//! A group with a long pass closes a lot every so often, and each host gives a copy of its part to another, its *mirror*.
//!
//! 1. The group's first host calls for a delivery.
//! 2. Each host closes its gates, and says how many turns have begun to add to its sums. The lot has the most of those.
//! 3. Each copies its sums as those turns pass, and sends the part to its mirror.
//! 4. When all have both parts, they free the lots that this one includes.
//!
//! Invariants:
//! - The running sums are only read, so a delivery changes nothing about the pass but its time.
//! - There is none once any host has taken its sums away to reduce them.
//! - Until step 4 the last lot stays whole, so the loss of any one host leaves every part of one of the two.

use std::time::Duration;

use futures::future::{OptionFuture, pending, try_join, try_join_all};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep_until};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::Bucket;

use super::pace::{Effort, Pace};
use super::{Keeper, Kept, Part};
use crate::TrainError;
use crate::batch::Batch;
use crate::exec::{Address, encode};
use crate::replicas::Replicas;

/// The exchanges of one delivery.
#[derive(Clone, Copy)]
enum Round {
    Call,
    Turns,
    Done,
}

struct Deliveries<'a> {
    batch: &'a Batch<'a>,
    replicas: &'a Replicas,
    keeper: &'a Keeper,
    /// The ranks of the group's first host, of this host's mirror, and of the host whose mirror this one is.
    caller: usize,
    mirror: usize,
    mirrored: usize,
    /// The attempts so far.
    number: usize,
    turns_delivered: usize,
}

/// This host's part in the deliveries of a pass. It runs beside the microbatches.
pub(crate) async fn deliver(batch: &Batch<'_>, replicas: &Replicas) -> Result<(), TrainError> {
    let Batch { context, lot, peers, .. } = batch;
    let Some(keeper) = lot.keeper_if_delivered() else { return Ok(()) };
    let ranks = &context.placement.parallelism.groups[context.group()];
    // Groups are in the order of racks and machines, so the host that is half way round is the least likely to fail with this one.
    let ahead = |by| ranks[(context.holders.coordinates[context.rank].position + by) % ranks.len()] as usize;
    let (caller, mirror, mirrored) =
        (ranks[0] as usize, ahead(ranks.len() / 2), ahead(ranks.len().div_ceil(2)));
    let deliveries =
        Deliveries { batch, replicas, keeper, caller, mirror, mirrored, number: 0, turns_delivered: 0 };
    let until_cut_off = async {
        let outcome = tokio::select! {
            biased;
            outcome = deliveries.run() => outcome,
            failure = peers.communicator().failure() => Err(failure.into()),
        };
        lot.gates.open(0..=lot.gates.last());
        outcome
    };
    lot.unless_cut_off(batch, until_cut_off).await
}

impl Deliveries<'_> {
    async fn run(mut self) -> Result<(), TrainError> {
        let (context, plan) = (self.batch.context, &self.batch.context.placement.parallelism);
        let planned = || self.effort(plan.delivery_bytes as usize / 4, None);
        let Kept { effort, interval_min, .. } = *self.keeper.lots.0.lock();
        let mut pace =
            Pace::new(effort.unwrap_or_else(planned), plan.groups.len(), interval_min, Instant::now());
        loop {
            let is_due = context.rank == self.caller && self.wait_until_due(&pace).await;
            if !self.spread(Round::Call, is_due).await? {
                return Ok(());
            }
            let called_at = Instant::now();
            let effort = self.attempt().await?;
            pace.note(called_at, effort, Instant::now());
            self.number += 1;
        }
    }

    /// Returns `false` if the microbatches end first.
    async fn wait_until_due(&self, pace: &Pace) -> bool {
        let (lot, mut leaves_at) = (&self.batch.lot, self.keeper.open.watch_departure());
        let in_turn = async {
            sleep_until(pace.next_in_turn()).await;
            // The end of the pass would have to wait for so late a delivery.
            if lot.has_begun_all() {
                pending().await
            }
        };
        let last = async {
            loop {
                let at = leaves_at.borrow_and_update().and_then(|at| pace.last_before(at));
                tokio::select! {
                    biased;
                    Some(()) = OptionFuture::from(at.map(sleep_until)) => break,
                    _ = leaves_at.changed() => {}
                }
            }
        };
        tokio::select! {
            biased;
            _ = lot.has_ended.wait() => false,
            () = in_turn => true,
            () = last => true,
        }
    }

    /// Returns nothing if there was nothing to deliver.
    async fn attempt(&mut self) -> Result<Option<Effort>, TrainError> {
        let (Batch { lot, peers, .. }, called_at) = (self.batch, Instant::now());
        let address = Address::MirroredPart { number: self.number };
        let give = async {
            let is_checked = self.keeper.lots.0.lock().is_checked;
            let vote = Some(lot.gates.close_from(0)).filter(|_| is_checked);
            let turns = self.agree(Round::Turns, vote, |a, b| Some(a?.max(b?))).await?;
            let possible = self.turns_delivered + 1..=self.batch.own_microbatches().len();
            let Some(turns) = turns.filter(|turns| possible.contains(turns)) else {
                lot.gates.open(0..=lot.gates.last());
                return peers.send(self.mirror, address, Vec::new()).map(|()| None);
            };
            lot.gates.close_from(turns);
            if planted(Bug::LotFreedBeforeItsSuccessorIsMirrored) {
                self.keeper.lots.forget_up_to(self.batch.step);
            }
            let (part, packing) = self.copy(turns).await?;
            peers.send(self.mirror, address, part.to_message())?;
            self.note("has given");
            Ok(Some((part, turns, packing)))
        };
        let (copy, own) = try_join(peers.receive(self.mirrored, address), give).await?;
        let Some((own, turns, packing)) = own else { return Ok(None) };
        let effort = Effort { length: Some(called_at.elapsed()), ..self.effort(own.bytes(), Some(packing)) };
        let label = own.label.clone();
        let parts = vec![own, Part::from_message(self.mirrored, copy)?];
        self.keeper.lots.keep(parts, self.batch.context.placement.parallelism.delivery_bytes);
        self.note("has taken");
        let effort = self.agree(Round::Done, effort, Effort::max).await?;
        let included = self.batch.own_microbatches()[..turns].iter().chain(&self.batch.carried.of_own_group);
        self.keeper.lots.supersede(&label, &included.copied().collect());
        (self.keeper.lots.0.lock().effort, self.turns_delivered) = (Some(effort), turns);
        if self.batch.context.rank == self.caller {
            let (step, Effort { cost, length }) = (self.batch.step, effort);
            tracing::debug!(step, turns, ?cost, ?length, "the group has delivered its sums");
        }
        Ok(Some(effort))
    }

    /// This host's part of the first so many `turns`, and how long it took to pack. Opens each gate as early as it can.
    async fn copy(&self, turns: usize) -> Result<(Part, Duration), TrainError> {
        let (Batch { context, lot, model, .. }, replicas) = (self.batch, self.replicas);
        lot.has_adopted.wait().await;
        let of_bucket = |bucket: Bucket| async move {
            if replicas.holds_any(bucket) && !planted(Bug::LotCopiedUnaligned) {
                lot.gates.aligned(bucket.index()).await;
            }
            let (sums, packing) = replicas.copy_sums(context, model, bucket).await;
            lot.gates.open([bucket.index()]);
            let checking = replicas.check_now(context, model, bucket).await?;
            Ok::<_, TrainError>((sums, packing + checking))
        };
        let ledger = async {
            lot.gates.aligned(lot.gates.last()).await;
            let part = lot.part_without_sums(self.batch, Some(turns));
            lot.gates.open([lot.gates.last()]);
            Ok(part)
        };
        let (buckets, part) = try_join(try_join_all(context.chunks.buckets().map(of_bucket)), ledger).await?;
        let (sums, times): (_, Vec<Duration>) = buckets.into_iter().unzip();
        // Only a group that is cut off gives microbatches up, and its deliveries end with that.
        let Some(part) = part else { return pending().await };
        Ok((part.with_sums(sums), times.iter().sum::<Duration>() / context.pool.threads().max(1) as u32))
    }

    fn effort(&self, bytes: usize, packing: Option<Duration>) -> Effort {
        let (context, hosts) = (self.batch.context, &self.batch.context.placement.hosts);
        let leaves_the_machine = hosts[self.mirror].machine != hosts[context.rank].machine;
        Effort::of(bytes, packing, context.pool.threads(), leaves_the_machine)
    }

    /// Combines a value of each of the group's hosts, and gives all of them the result.
    async fn agree<T: Serialize + DeserializeOwned>(
        &self,
        round: Round,
        mut value: T,
        combine: fn(T, T) -> T,
    ) -> Result<T, TrainError> {
        let Batch { context, peers, .. } = self.batch;
        if context.rank == self.caller {
            for peer in Vec::from_iter(context.others_in_group()) {
                value = combine(value, peers.receive_value(peer, self.address(round)).await?);
            }
        } else {
            peers.send(self.caller, self.address(round), vec![encode(&value)])?;
            self.note("has answered");
        }
        let value = self.spread(round, value).await?;
        self.note("has agreed");
        Ok(value)
    }

    /// Gives all of the group's hosts the caller's `value`.
    async fn spread<T: Serialize + DeserializeOwned>(&self, round: Round, value: T) -> Result<T, TrainError> {
        let Batch { context, peers, .. } = self.batch;
        if context.rank != self.caller {
            return peers.receive_value(self.caller, self.address(round)).await;
        }
        let message = vec![encode(&value)];
        context
            .others_in_group()
            .try_for_each(|peer| peers.send(peer, self.address(round), message.clone()))?;
        Ok(value)
    }

    fn address(&self, round: Round) -> Address {
        Address::Delivery { number: self.number, round: round as usize }
    }

    /// Logs a stage, which fault tests aim their kills at.
    fn note(&self, stage: &'static str) {
        tracing::debug!(target: "delivery", number = self.number, stage);
    }
}
