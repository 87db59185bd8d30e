//! The lot that a group is computing, and how the group winds it up when it is cut off from the other hosts.
//!
//! The group goes on for as long as it can. It gives up the microbatches whose routing waits for another group, and begins
//! no more once the next generation is ready for the rest.
//!
//! Invariant: a microbatch that waits for routing has added to no gradient, so giving it up leaves the sums clean. If one
//! that is given up has added all the same, its host keeps no part, and the lot is void.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, pending};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio::time::Instant;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::Bucket;
use trimtab_net::collectives::MeshError;

use super::gates::Gates;
use super::part::{Ledger, Loads, LotId, add_loads};
use super::survival::Outages;
use super::{Keeper, Label, Part, PassKey};
use crate::TrainError;
use crate::accounting::Accounts;
use crate::batch::{Batch, Microbatch};
use crate::context::Context;
use crate::exec::{Address, Place, decode, encode};
use crate::replicas::{PackedSum, Replicas};
use crate::routing::{Speculation, Told, waits_for};

/// A host's hold on the lot that its trainer is computing.
#[derive(Clone, Default)]
pub struct OpenLot(pub(super) Arc<Signals>);

#[derive(Default)]
pub(super) struct Signals {
    pub outages: Outages,
    pub is_open: watch::Sender<bool>,
    cut_off: SetOnce<MeshError>,
    called_in: SetOnce<()>,
    /// When the first of the group's hosts that have a notice must go.
    departure: watch::Sender<Option<Instant>>,
}

impl OpenLot {
    /// Whether the trainer has work that is worth going on with after its generation has ended.
    pub fn is_open(&self) -> bool {
        *self.0.is_open.borrow()
    }

    /// Completes when it has none.
    pub async fn closed(&self) {
        drop(self.0.is_open.subscribe().wait_for(|is_open| !is_open).await);
    }

    /// Completes with the error that the step will end with, once it has wound up its lot. With whole layers it completes
    /// while there are [broken links](Self::broken_links), with the error of one.
    pub async fn cut_off(&self) -> MeshError {
        let mut broken = self.0.outages.broken.subscribe();
        tokio::select! {
            biased;
            &error = self.0.cut_off.wait() => error,
            Ok(errors) = broken.wait_for(|errors| !errors.is_empty()) => errors[0],
        }
    }

    /// Has a group that is cut off begin no further microbatches.
    pub fn call_in(&self) {
        let _ = self.0.called_in.set(());
    }

    /// Has the group deliver what it has finished just before one of its hosts `leaves_at`, if a pass lasts so long.
    pub fn hand_in_before(&self, leaves_at: Instant) {
        self.0.departure.send_modify(|at| *at = Some(at.map_or(leaves_at, |at| at.min(leaves_at))));
    }

    pub(super) fn watch_departure(&self) -> watch::Receiver<Option<Instant>> {
        self.0.departure.subscribe()
    }
}

/// What the hosts of a group that is cut off tell each other.
#[derive(Serialize, Deserialize)]
enum Notice {
    /// This microbatch will never be routed.
    Blocked { microbatch: usize },
    /// The sender has begun so many microbatches. The group begins as many as any of its hosts has.
    Begun { turns: usize },
}

/// One host's side of its group's lot in one pass.
pub(crate) struct Lot<'a> {
    /// `None` if nothing of this pass is to outlive its generation.
    kept: Option<(&'a Keeper, PassKey, Speculation)>,
    /// Whether the group closes a lot at the end of the pass, and whether also before.
    has_other_groups: bool,
    is_delivered: bool,
    pub(super) gates: Gates,
    /// Says that the sums and the accounts include the lots of earlier generations.
    pub(super) has_adopted: SetOnce<()>,
    pub(super) has_ended: SetOnce<()>,
    /// By turn.
    given_up: Vec<SetOnce<()>>,
    /// How many microbatches the group begins, once it has been called in.
    turns_max: SetOnce<usize>,
    is_closed: SetOnce<()>,
    empty: Accounts,
    work: Mutex<Work>,
}

#[derive(Default)]
struct Work {
    turns_begun: usize,
    is_called_in: bool,
    notices_sent: usize,
    /// By microbatch. One that this host has no work in has no entry.
    in_flight: BTreeMap<usize, Accounts>,
    /// The microbatches that have reached the head here.
    turned_back: BTreeSet<usize>,
    finished: BTreeSet<usize>,
    unfinished: Vec<usize>,
    /// Of the microbatches that this host has finished in this pass.
    accounts: Accounts,
    /// Of the parts that it has adopted. Their microbatches are among the `finished`.
    adopted: Accounts,
    adopted_loads: Loads,
    /// By bucket.
    sealed: BTreeMap<usize, Vec<PackedSum>>,
    told: BTreeMap<Place, Told>,
}

impl<'a> Lot<'a> {
    /// For a group with so many `turns`. It is kept only if it has a `key`.
    pub fn new(
        context: &'a Context,
        key: Option<PassKey>,
        speculation: Speculation,
        turns: usize,
        empty: Accounts,
    ) -> Self {
        let plan = &context.placement.parallelism;
        let has_other_groups = plan.groups.len() > 1;
        let is_delivered = plan.delivery_bytes > 0
            && plan.groups[context.group()].len() > 1
            && turns > plan.memory.microbatches_in_flight;
        let keeper = context.keeper.as_ref().filter(|_| has_other_groups || is_delivered);
        let kept = keeper.zip(key).map(|(keeper, key)| (keeper, key, speculation));
        kept.iter().for_each(|(keeper, ..)| _ = keeper.open.0.is_open.send_replace(has_other_groups));
        Self {
            kept,
            has_other_groups,
            is_delivered,
            gates: Gates::new(context.chunks.buckets().count()),
            has_adopted: SetOnce::new(),
            has_ended: SetOnce::new(),
            given_up: (0..turns).map(|_| SetOnce::new()).collect(),
            turns_max: SetOnce::new(),
            is_closed: SetOnce::new(),
            work: Mutex::new(Work { accounts: empty.clone(), adopted: empty.clone(), ..Work::default() }),
            empty,
        }
    }

    /// Keeps the accounts of one visit apart, since that may be given up or add nothing.
    pub fn for_one_visit(&self, context: &'a Context) -> Self {
        Self::new(context, None, Speculation::default(), 0, self.empty.clone())
    }

    pub(super) fn no_accounts(&self) -> Accounts {
        self.empty.clone()
    }

    /// Takes in the accounts of such a visit.
    pub fn count_visit(&self, visit: &Self) {
        visit.work.lock().in_flight.values().for_each(|accounts| self.work.lock().accounts.merge(accounts));
    }

    /// Whether the group goes on when it is cut off, and keeps all that it has finished.
    pub fn is_kept(&self) -> bool {
        self.kept.is_some() && self.has_other_groups
    }

    pub(super) fn keeper_if_delivered(&self) -> Option<&'a Keeper> {
        self.kept.filter(|_| self.is_delivered).map(|(keeper, ..)| keeper)
    }

    pub(super) fn has_begun_all(&self) -> bool {
        self.work.lock().turns_begun == self.given_up.len()
    }

    pub(super) fn adopt(&self, label: &Label, (accounts, told): Ledger) {
        let work = &mut *self.work.lock();
        work.adopted.merge(&accounts);
        add_loads(&mut work.adopted_loads, &label.loads);
        work.finished.extend(&label.finished);
        work.told.extend(told);
    }

    /// Waits until a bucket's sums may be taken away. Call it once every microbatch has passed the bucket.
    pub async fn release(&self, batch: &Batch<'_>, replicas: &Replicas, bucket: Bucket) {
        self.has_adopted.wait().await;
        let is_guarded = self.keeper_if_delivered().is_some() && !planted(Bug::LotCopiedAfterTheReduction);
        if is_guarded && replicas.has_sums(batch.context, batch.model, bucket).await {
            // The reduction counts as one more turn, which no delivery may include.
            self.gates.enter(bucket.index(), self.given_up.len()).await;
        }
    }

    /// Call it before a microbatch adds to a bucket's sums.
    pub async fn enter(&self, microbatch: Microbatch, bucket: Bucket) {
        self.gates.enter(bucket.index(), microbatch.turn).await;
    }

    /// The same for all that the backward pass of a dense `stage` can add to.
    pub async fn enter_stage(&self, context: &Context, microbatch: Microbatch, stage: usize) {
        let model = context.model();
        // A user's own model may use a weight in any later stage.
        let is_shared = |it| context.job.runs_code() || stage == model.moe_layers() && it == model.head_stage;
        for earlier in (0..=stage).filter(|&it| it == stage || is_shared(it)) {
            self.enter(microbatch, Bucket::Stage(earlier)).await;
        }
    }

    /// Call it once a microbatch will add nothing more to a bucket's sums.
    pub fn note_passed(&self, microbatch: Microbatch, bucket: Bucket) {
        self.gates.pass([bucket.index()], microbatch.turn);
    }

    /// What this host has counted of a microbatch. It counts only once that has finished.
    pub fn accounts(&self, microbatch: usize) -> MappedMutexGuard<'_, Accounts> {
        MutexGuard::map(self.work.lock(), |work| {
            work.in_flight.entry(microbatch).or_insert_with(|| self.empty.clone())
        })
    }

    /// Call it before a microbatch adds to any gradient.
    pub fn note_turning_back(&self, microbatch: usize) {
        self.work.lock().turned_back.insert(microbatch);
    }

    pub fn note_told(&self, at: Place, told: Told) {
        if self.kept.is_some() {
            self.work.lock().told.insert(at, told);
        }
    }

    /// Does this host's `share` of a microbatch, unless the group leaves that out. Call it in the order of the turns.
    pub async fn run(
        &self,
        batch: &Batch<'_>,
        Microbatch { number, turn }: Microbatch,
        share: impl Future<Output = Result<(), TrainError>>,
    ) -> Result<(), TrainError> {
        let is_finished = self.admits(turn).await
            && tokio::select! {
                biased;
                _ = self.given_up[turn].wait() => false,
                outcome = self.unless_blocked(batch, number, share) => outcome.map(|()| true)?,
            };
        if is_finished && self.work.lock().in_flight.contains_key(&number) {
            self.gates.enter(self.gates.last(), turn).await;
        }
        let work = &mut *self.work.lock();
        match work.in_flight.remove(&number) {
            _ if !is_finished => work.unfinished.push(number),
            Some(accounts) => {
                work.accounts.merge(&accounts);
                work.finished.insert(number);
            }
            None => {}
        }
        self.gates.pass(0..=self.gates.last(), turn);
        Ok(())
    }

    async fn admits(&self, turn: usize) -> bool {
        let is_begun = {
            let work = &mut *self.work.lock();
            work.turns_begun += usize::from(!work.is_called_in);
            !work.is_called_in
        };
        is_begun || turn < *self.turns_max.wait().await
    }

    /// Runs `work`, which needs other groups. If they are out of reach it never ends, and the lot goes on without it.
    pub async fn unless_cut_off<T>(
        &self,
        batch: &Batch<'_>,
        work: impl Future<Output = Result<T, TrainError>>,
    ) -> Result<T, TrainError> {
        match work.await {
            Err(TrainError::Mesh(_)) if self.goes_on_alone(batch) => pending().await,
            outcome => outcome,
        }
    }

    /// The same for `work` without which `microbatch`, of any group, cannot be routed.
    pub async fn unless_blocked(
        &self,
        batch: &Batch<'_>,
        microbatch: usize,
        work: impl Future<Output = Result<(), TrainError>>,
    ) -> Result<(), TrainError> {
        let outcome = work.await;
        if matches!(outcome, Err(TrainError::Mesh(_))) && self.goes_on_alone(batch) {
            self.give_up(batch, microbatch);
            self.announce(batch, &Notice::Blocked { microbatch });
            return pending().await;
        }
        outcome
    }

    fn goes_on_alone(&self, batch: &Batch) -> bool {
        self.is_kept() && batch.peers.communicator().is_cut_off()
    }

    /// Gives up a microbatch, and all that wait for its routing.
    fn give_up(&self, batch: &Batch, blocked: usize) {
        for (given_up, &microbatch) in self.given_up.iter().zip(batch.own_microbatches()) {
            if microbatch == blocked || waits_for(batch, microbatch, blocked) {
                let _ = given_up.set(());
            }
        }
    }

    fn announce(&self, batch: &Batch, notice: &Notice) {
        let (work, notice) = (&mut *self.work.lock(), encode(notice));
        for peer in batch.context.others_in_group() {
            // A host that has left needs no notice.
            let _ =
                batch.peers.send(peer, Address::Notice { number: work.notices_sent }, vec![notice.clone()]);
        }
        work.notices_sent += 1;
    }

    /// Call it when every microbatch has been through [`Self::run`].
    pub fn end(&self, batch: &Batch) {
        let _ = self.has_ended.set(());
        self.close_if_complete(batch);
    }

    /// Takes this host's final sums of a bucket whose weights have passed their check.
    pub fn seal(&self, batch: &Batch, bucket: Bucket, sums: Vec<PackedSum>) {
        self.work.lock().sealed.insert(bucket.index(), sums);
        self.close_if_complete(batch);
    }

    fn close_if_complete(&self, batch: &Batch) {
        let is_complete = self.has_ended.initialized() && self.work.lock().sealed.len() == self.gates.last();
        let Some((keeper, ..)) = self.kept.filter(|_| is_complete && self.is_kept()) else { return };
        let mut sums = Vec::from_iter(std::mem::take(&mut self.work.lock().sealed).into_values());
        if planted(Bug::LotPartlyAdded) {
            sums[1].clear();
        }
        if let Some(part) = self.part_without_sums(batch, None) {
            keeper.lots.keep(vec![part.with_sums(sums)], batch.context.placement.parallelism.delivery_bytes);
        }
        let _ = self.is_closed.set(());
    }

    /// This host's part of what has been finished, unless a microbatch that was given up has added to the sums. In a
    /// delivery, exactly the first so many `turns` must have been.
    pub(super) fn part_without_sums(&self, batch: &Batch, turns: Option<usize>) -> Option<Part> {
        let (Batch { context, peers, .. }, work) = (batch, &*self.work.lock());
        let is_clean = work.unfinished.iter().all(|it| !work.turned_back.contains(it));
        let (keeper, key, speculation) = self.kept.filter(|_| is_clean)?;
        let told = Vec::from_iter(work.told.iter().filter(|(at, _)| work.finished.contains(&at.microbatch)));
        let mut loads = Loads::from([(keeper.author(context.rank), work.accounts.rows())]);
        add_loads(&mut loads, &work.adopted_loads);
        let label = Label {
            lot: LotId { generation: keeper.generation, pass: peers.pass(), group: context.group(), turns },
            key,
            parts: context.others_in_group().count() + 1,
            position: context.holders.coordinates[context.rank].position,
            finished: work.finished.iter().copied().collect(),
            unfinished: work.unfinished.clone(),
            led: told.iter().map(|(at, _)| **at).collect(),
            buckets: Vec::new(),
            loads,
            speculation,
        };
        let mut accounts = work.accounts.clone();
        accounts.merge(&work.adopted);
        let ledger = encode(&(accounts, told));
        Some(Part { label, ledger, sums: Vec::new() })
    }

    /// Waits for the mesh to fail, lets the group finish what it can, and returns the failure.
    pub async fn wind_up(&self, batch: &Batch<'_>) -> TrainError {
        let failure = batch.peers.communicator().failure().await;
        if let Some((keeper, ..)) = self.kept.filter(|_| self.goes_on_alone(batch)) {
            let _ = keeper.open.0.cut_off.set(failure);
            let agree = async {
                self.agree_on_the_end(batch, &keeper.open).await;
                pending().await
            };
            tokio::select! {
                biased;
                _ = self.is_closed.wait() => batch.peers.communicator().close().await,
                () = agree => {}
            }
        }
        failure.into()
    }

    async fn agree_on_the_end(&self, batch: &Batch<'_>, open: &OpenLot) {
        let peers = Vec::from_iter(batch.context.others_in_group().map(|peer| (peer, SetOnce::new())));
        let listen = async |(peer, begun): &(usize, SetOnce<usize>)| {
            for number in 0.. {
                let Ok(parts) = batch.peers.receive(*peer, Address::Notice { number }).await else { break };
                match decode(*peer, &parts.concat()) {
                    Ok(Notice::Blocked { microbatch }) => self.give_up(batch, microbatch),
                    Ok(Notice::Begun { turns }) => {
                        let _ = begun.set(turns);
                        open.call_in();
                    }
                    Err(_) => break,
                }
            }
            // A host that has left has done all that it ever will.
            let _ = begun.set(usize::MAX);
        };
        let settle = async {
            open.0.called_in.wait().await;
            let mut turns = {
                let work = &mut *self.work.lock();
                work.is_called_in = true;
                work.turns_begun
            };
            self.announce(batch, &Notice::Begun { turns });
            for (_, begun) in &peers {
                turns = turns.max(*begun.wait().await);
            }
            let _ = self.turns_max.set(turns);
        };
        let mut listening = Vec::new();
        peers.iter().for_each(|peer| listening.push(listen(peer)));
        futures::join!(join_all(listening), settle);
    }

    /// The accounts of all finished microbatches, with those that this host has adopted.
    pub fn take_accounts(&self, Batch { context, carried, .. }: &Batch) -> Accounts {
        let work = &mut *self.work.lock();
        let (mut loads, macs) = (work.accounts.rows(), work.accounts.macs);
        let earlier = carried.done.rows.get(context.rank).into_iter().flatten();
        loads.iter_mut().zip(earlier).for_each(|(load, rows)| *load += rows);
        work.accounts.merge(&work.adopted);
        // The host's speed is measured by this pass's work alone.
        Accounts { loads, macs, ..std::mem::take(&mut work.accounts) }
    }
}

impl Drop for Lot<'_> {
    fn drop(&mut self) {
        self.kept.iter().for_each(|(keeper, ..)| _ = keeper.open.0.is_open.send_replace(false));
    }
}
