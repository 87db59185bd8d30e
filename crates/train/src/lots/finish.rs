//! How a generation finishes a step from the shares that earlier ones have left. Their sums go straight to its owners.
//!
//! Invariant: the shares' lists go into the step's report, so it is saved only if they have every unit exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::Bucket;
use trimtab_model::ChunkGradient;

use super::PassKey;
use super::share::{Counted, Held, Shares};
use crate::accounting::Accounts;
use crate::context::Context;
use crate::dealing::{Earlier, Routes, STEWARD, Units};
use crate::error::garbled;
use crate::exec::{Address, Peers, Phase, Task, URGENT, decode, encode};
use crate::replicas::{PackedSum, add_packed_gradient, pack_gradient};
use crate::state::Gradients;
use crate::{TrainError, Trainer};

impl Shares {
    fn own(&self) -> impl DoubleEndedIterator<Item = &Held> {
        self.0.iter().filter_map(|it| it.held.as_ref())
    }

    /// The microbatches that have run twice.
    fn replayed(&self) -> usize {
        self.0.iter().map(|it| it.label.replayed).sum()
    }
}

impl Trainer {
    /// The result of a pass, if earlier generations have left shares of it. What those lack runs again.
    /// All hosts call it together.
    pub(crate) async fn finish_from_shares(
        &mut self,
        key: PassKey,
    ) -> Result<Option<(Accounts, Gradients)>, TrainError> {
        self.shares.0.retain(|it| it.label.key.step >= key.step);
        let mut shares = Shares(self.shares.0.extract_if(.., |it| it.label.key == key).collect());
        let (mut done, context, microbatches) = (Units::default(), &self.context, self.layout.microbatches);
        shares.0.iter().for_each(|it| done.extend(&it.label.units));
        let lacking = done.lacking(context.model(), microbatches);
        let router = shares.0.iter().find(|it| it.label.has_routes);
        let can_run_again =
            context.has_whole_layers() && router.is_some() && done.suit_the_spans(&context.holders);
        if !self.takes_work(key.step) || lacking > 0 && !can_run_again {
            context.keeper.iter().for_each(|keeper| keeper.lots.forget_shares_of(key));
            return Ok(None);
        }
        tracing::debug!(target: "step", rank = context.rank, has_all_shares = lacking == 0);
        shares.own().next_back().inspect(|held| context.pool.timer.add(held.spent));
        let replayed = shares.replayed();
        let (accounts, gradients) = match router.filter(|_| lacking > 0) {
            Some(router) => {
                let routes = self.routes_from(router).await?;
                let crowding = self.take_crowding_shares(&mut shares, &done).await?;
                self.pass_without(crowding, key, Earlier { done, routes }).await?
            }
            None => self.no_pass().await?,
        };
        self.carried_microbatches = microbatches.saturating_sub(lacking + replayed);
        self.is_dealt = true;
        self.add_shares(&shares, accounts, gradients).await.map(Some)
    }

    /// Takes out the `shares` of the hosts that have no room for them beside a pass.
    async fn take_crowding_shares(&self, shares: &mut Shares, done: &Units) -> Result<Shares, TrainError> {
        let has_room = self.give_way(done).is_none_or(|way| way.has_room());
        let answers = self.peers.communicator().all_gather(encode(&has_room)).await?;
        let answers = answers.iter().enumerate().map(|(rank, answer)| decode(rank, answer));
        let have_room: Vec<bool> = answers.collect::<Result<_, _>>()?;
        Ok(Shares(shares.0.extract_if(.., |it| !have_room[it.rank]).collect()))
    }

    /// Runs a pass once the `crowding` shares have gone to their owners, and adds them to its result. They then outlive no further loss.
    async fn pass_without(
        &mut self,
        crowding: Shares,
        key: PassKey,
        earlier: Earlier,
    ) -> Result<(Accounts, Gradients), TrainError> {
        if crowding.0.is_empty() {
            return self.training_pass(key, earlier).await;
        }
        let (accounts, gradients) = self.no_pass().await?;
        let (early_accounts, early_sums) = self.add_shares(&crowding, accounts, gradients).await?;
        let lots = self.context.keeper.as_ref().expect("it has kept shares").lots.clone();
        if crowding.own().next().is_some() {
            tracing::debug!(target: "step", rank = self.context.rank, "its shares have gone to their owners early");
            lots.forget_shares_of(key);
        }
        drop(crowding);
        let task = Task { phase: Phase::Exchange, priority: URGENT, name: "add gradients", index: 0 };
        let early_sums =
            self.context.pool.map(task, early_sums.into_values().collect(), |it| pack_gradient(&it)).await;
        let _memory = lots.charges().charge(early_sums.iter().map(|it| it.len() as u64).sum());
        // A share takes its memory until the last owner has it.
        self.peers.communicator().all_reduce(&mut []).await?;

        let (mut accounts, gradients) = self.training_pass(key, earlier).await?;
        add_accounts(&mut accounts, &early_accounts);
        let (context, rank) = (&self.context, self.context.rank);
        let with_length = |(chunk, sum)| (chunk, sum, context.chunks.parameters(chunk));
        let add = |((chunk, mut sum, parameters), early): ((u32, ChunkGradient, usize), Bytes)| {
            add_packed_gradient(&mut sum, parameters, &early).map(|()| (chunk, sum)).ok_or(())
        };
        let sums = Vec::from_iter(gradients.into_iter().map(with_length).zip(early_sums));
        let corrupt = |()| TrainError::Corrupt { rank, what: "a gradient sum".to_owned() };
        Ok((accounts, context.pool.try_map(task, sums, add).await.map_err(corrupt)?.into_iter().collect()))
    }

    /// Brings the routes that a share has to the steward.
    async fn routes_from(
        &mut self,
        Counted { rank, held, .. }: &Counted,
    ) -> Result<Option<Bytes>, TrainError> {
        let (peers, address) = (self.peers.next_pass(), Address::CarriedLedger { part: 0 });
        if let Some(Held { share, .. }) = held {
            peers.send(STEWARD, address, Vec::from_iter(share.routes.as_ref().map(Routes::to_bytes)))?;
        }
        if peers.rank() != STEWARD {
            return Ok(None);
        }
        peers.receive(*rank, address).await?.pop().map(Some).ok_or_else(|| garbled(*rank))
    }

    async fn no_pass(&mut self) -> Result<(Accounts, Gradients), TrainError> {
        self.state.settle().await?;
        let accounts = self.empty_accounts(true, None);
        let gradients = self.state.owned.keys().map(|&chunk| (chunk, ChunkGradient::default())).collect();
        Ok((Accounts { loads: accounts.rows(), ..accounts }, gradients))
    }

    async fn add_shares(
        &mut self,
        shares: &Shares,
        mut accounts: Accounts,
        gradients: Gradients,
    ) -> Result<(Accounts, Gradients), TrainError> {
        self.state.settle().await?;
        let (peers, context) = (&self.peers.next_pass(), &self.context);
        let sum = |(chunk, gradient)| (chunk, Arc::new(Mutex::new(gradient)));
        let sums = &BTreeMap::from_iter(gradients.into_iter().map(sum));
        let mut arrivals = Vec::new();
        for (part, Counted { rank, label, held }) in shares.0.iter().enumerate() {
            for bucket in context.chunks.buckets().filter(|it| label.buckets.contains(&it.index())) {
                let address = Address::CarriedSums { part, bucket: bucket.index() };
                if let Some(Held { share, .. }) = held {
                    send_to_owners(context, peers, (bucket, address), &share.sums[bucket.index()])?;
                }
                if sums.range(context.chunks.of_bucket(bucket)).next().is_some() {
                    arrivals.push((*rank, bucket, address));
                }
            }
        }
        let owned = &self.state.owned;
        let receive = async |(from, bucket, address): (usize, Bucket, Address)| {
            let mut additions = Vec::new();
            let message = peers.receive(from, address).await?;
            for PackedSum { chunk, weights_checksum, bytes } in PackedSum::from_message(from, &message)? {
                let (sum, owned) = sums.get(&chunk).zip(owned.get(&chunk)).ok_or_else(|| garbled(from))?;
                if owned.working.checksum() != weights_checksum {
                    return Err(TrainError::Refused("work that was carried over had other weights".into()));
                }
                additions.push((sum.clone(), context.chunks.parameters(chunk), bytes));
            }
            let task = Task {
                phase: Phase::Exchange,
                priority: URGENT,
                name: "add gradients",
                index: bucket.index(),
            };
            let add = |(sum, parameters, bytes): (Arc<Mutex<ChunkGradient>>, usize, Bytes)| {
                add_packed_gradient(&mut sum.lock(), parameters, &bytes).ok_or(())
            };
            context.pool.try_map(task, additions, add).await.map_err(|()| garbled(from))
        };
        try_join_all(Vec::from_iter(arrivals.into_iter().map(receive))).await?;

        shares.own().for_each(|held| add_accounts(&mut accounts, &held.share.accounts));
        Ok((accounts, sums.iter().map(|(&chunk, sum)| (chunk, std::mem::take(&mut *sum.lock()))).collect()))
    }
}

fn add_accounts(accounts: &mut Accounts, more: &Accounts) {
    accounts.units.extend(&more.units);
    accounts.merge(more);
    accounts.loads.iter_mut().zip(&more.loads).for_each(|(load, rows)| *load += rows);
}

/// Every owner of one of the bucket's chunks gets a message, which may be empty.
fn send_to_owners(
    context: &Context,
    peers: &Peers,
    (bucket, address): (Bucket, Address),
    sums: &[PackedSum],
) -> Result<(), TrainError> {
    let owner = |chunk: u32| context.placement.owners[chunk as usize] as usize;
    let mut owners = Vec::from_iter(BTreeSet::from_iter(context.chunks.of_bucket(bucket).map(owner)));
    // Everyone starts with the rank after their own, so that no host is everyone's first.
    owners.sort_by_key(|&rank| rank < context.rank);
    let times = 1 + usize::from(planted(Bug::LotCountedTwice));
    owners.into_iter().try_for_each(|rank| {
        let of_owner = sums.iter().filter(|sum| owner(sum.chunk) == rank);
        let of_owner = of_owner.flat_map(|sum| std::iter::repeat_n(sum, times));
        peers.send(rank, address, PackedSum::to_message(of_owner))
    })
}
