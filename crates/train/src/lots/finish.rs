//! How a generation finishes a step from the shares that earlier ones have left. Their sums go straight to its owners.
//!
//! Invariant: the shares' lists go into the step's report, so it is saved only if they have every unit exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::Bucket;
use trimtab_model::ChunkGradient;

use super::PassKey;
use super::share::{Counted, Held, Shares};
use crate::accounting::Accounts;
use crate::context::Context;
use crate::dealing::Units;
use crate::error::garbled;
use crate::exec::{Address, Peers, Phase, Task, URGENT};
use crate::replicas::{PackedSum, add_packed_gradient};
use crate::state::Gradients;
use crate::{TrainError, Trainer};

impl Shares {
    fn lists(&self) -> impl Iterator<Item = &Units> + Clone {
        self.0.iter().map(|it| &it.label.units)
    }

    fn own(&self) -> impl DoubleEndedIterator<Item = &Held> {
        self.0.iter().filter_map(|it| it.held.as_ref())
    }

    /// The microbatches that have run twice.
    fn replayed(&self) -> usize {
        self.0.iter().map(|it| it.label.replayed).sum()
    }
}

impl Trainer {
    /// The result of a pass, if the shares of earlier generations spare it. All hosts call it together.
    pub(crate) async fn finish_from_shares(
        &mut self,
        key: PassKey,
    ) -> Result<Option<(Accounts, Gradients)>, TrainError> {
        self.shares.0.retain(|it| it.label.key.step >= key.step);
        let shares = Shares(self.shares.0.extract_if(.., |it| it.label.key == key).collect());
        let microbatches = self.layout.microbatches;
        let is_complete = || Units::check(self.context.model(), microbatches, shares.lists()).is_ok();
        if shares.0.is_empty() || self.checks_many(key.step) || !is_complete() {
            self.context.keeper.iter().for_each(|keeper| keeper.lots.forget_shares_of(key));
            return Ok(None);
        }
        tracing::debug!(target: "step", rank = self.context.rank, finishes = key.step);
        shares.own().next_back().inspect(|held| self.context.pool.timer.add(held.spent));
        self.carried_microbatches = microbatches.saturating_sub(shares.replayed());
        self.state.settle().await?;
        let mut accounts = self.empty_accounts(true, None);
        accounts.loads = accounts.rows();
        let gradients = self.state.owned.keys().map(|&chunk| (chunk, ChunkGradient::default())).collect();
        self.add_shares(&shares, accounts, gradients).await.map(Some)
    }

    async fn add_shares(
        &mut self,
        shares: &Shares,
        mut accounts: Accounts,
        gradients: Gradients,
    ) -> Result<(Accounts, Gradients), TrainError> {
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
            let add = |(sum, parameters, bytes): (Arc<Mutex<ChunkGradient>>, usize, bytes::Bytes)| {
                add_packed_gradient(&mut sum.lock(), parameters, &bytes).ok_or(())
            };
            context.pool.try_map(task, additions, add).await.map_err(|()| garbled(from))
        };
        try_join_all(Vec::from_iter(arrivals.into_iter().map(receive))).await?;

        for own in shares.own().map(|held| &held.share.accounts) {
            own.units.0.iter().for_each(|(at, list)| accounts.units.0.entry(*at).or_default().extend(list));
            accounts.merge(own);
            accounts.loads.iter_mut().zip(&own.loads).for_each(|(load, rows)| *load += rows);
        }
        Ok((accounts, sums.iter().map(|(&chunk, sum)| (chunk, std::mem::take(&mut *sum.lock()))).collect()))
    }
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
