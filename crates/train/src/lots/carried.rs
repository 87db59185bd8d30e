//! How a pass takes in the lots that it counts. Their sums join the running sums of the group that adopts them.
//!
//! Invariant: each part has one host that sends it and one that takes its ledger, and all hosts know which.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::{Bucket, Done};

use super::offers::Whole;
use super::part::Ledger;
use super::{Label, Part};
use crate::TrainError;
use crate::batch::Batch;
use crate::context::Context;
use crate::exec::{Address, Place};
use crate::replicas::{PackedSum, Replicas};

/// The lots that one pass counts.
#[derive(Default)]
pub(crate) struct Carried {
    pub done: Done,
    /// The rank that stands in for the routing leader of each of their microbatches.
    pub leaders: BTreeMap<Place, usize>,
    /// The microbatches that this host's group adopts.
    pub(super) of_own_group: BTreeSet<usize>,
    /// The parts of those.
    incoming: Vec<(Transfer, Label)>,
    /// Until they have been sent.
    outgoing: Mutex<Vec<(Transfer, Arc<Part>)>>,
}

/// One part's way into the pass.
#[derive(Clone, Copy)]
struct Transfer {
    /// Its number among all that the pass counts.
    part: usize,
    from: usize,
    /// The rank that takes its ledger. The sums go to that host's group.
    to: usize,
}

impl Carried {
    /// `own` has this host's parts of the `lots`.
    pub(super) fn new(lots: Vec<Whole>, own: Vec<Arc<Part>>, done: Done, context: &Context) -> Self {
        let (mut carried, mut numbers) = (Self { done, ..Self::default() }, 0..);
        let (groups, group_of) =
            (&context.placement.parallelism.groups, |rank: usize| context.holders.coordinates[rank].group);
        let mut adopted = vec![0; groups.len()];
        for Whole { microbatches, parts } in lots {
            let mut held = BTreeMap::<usize, usize>::new();
            parts.iter().for_each(|&(rank, _)| *held.entry(group_of(rank)).or_default() += 1);
            let claims = held.into_iter().map(|(group, count)| (count, Reverse(adopted[group]), group));
            let (.., group) = claims.max().expect("a lot has parts");
            adopted[group] += microbatches.len();
            for ((from, label), part) in parts.into_iter().zip(&mut numbers) {
                let ranks = &groups[group];
                let to = if group_of(from) == group { from } else { ranks[part % ranks.len()] as usize };
                let transfer = Transfer { part, from, to };
                carried.leaders.extend(label.led.iter().map(|&at| (at, to)));
                if from == context.rank {
                    let is_it =
                        |it: &&Arc<Part>| (it.label.lot, it.label.position) == (label.lot, label.position);
                    let part = own.iter().find(is_it).expect("this host has offered it");
                    carried.outgoing.get_mut().push((transfer, part.clone()));
                }
                carried.incoming.extend((group == context.group()).then_some((transfer, label)));
            }
            carried.of_own_group.extend(microbatches.into_iter().filter(|_| group == context.group()));
        }
        carried
    }

    /// Gives this host's sums to the hosts that hold their chunks in the group that adopts them.
    pub fn send_sums(&self, Batch { context, peers, .. }: &Batch) {
        let holders = &context.holders;
        for (Transfer { part: number, to, .. }, part) in std::mem::take(&mut *self.outgoing.lock()) {
            let group = holders.coordinates[to].group;
            for bucket in buckets_of(context, &part.label) {
                let (layer, first) = (bucket.index() / 2, context.chunks.of_bucket(bucket).start);
                let hosts = holders.hosts_of(group, layer);
                let mut by_ep_rank = vec![Vec::new(); hosts.len()];
                for sum in &part.sums[bucket.index()] {
                    let ep_rank = match bucket {
                        Bucket::Stage(_) => holders.ep_rank(to, layer).unwrap_or(to % hosts.len()),
                        Bucket::Experts(_) => holders.of_layer(group, layer)
                            [(sum.chunk - first) as usize / context.model().chunks_per_expert()]
                            as usize,
                    };
                    by_ep_rank[ep_rank]
                        .extend(std::iter::repeat_n(sum, 1 + usize::from(planted(Bug::LotCountedTwice))));
                }
                let address = Address::CarriedSums { part: number, bucket: bucket.index() };
                for (&rank, sums) in hosts.iter().zip(by_ep_rank) {
                    // If another group is out of reach, this host's own may still go on.
                    let _ = peers.send(rank as usize, address, PackedSum::to_message(sums.into_iter()));
                }
            }
        }
    }

    /// Takes in this host's share of the lots that its group adopts. It must begin before [`Self::send_sums`].
    pub async fn adopt(&self, batch: &Batch<'_>, replicas: &Replicas) -> Result<(), TrainError> {
        let Batch { context, peers, model, lot, .. } = batch;
        for (Transfer { part: number, to, .. }, part) in self.outgoing.lock().iter() {
            peers.send(*to, Address::CarriedLedger { part: *number }, vec![part.ledger.clone()])?;
        }
        let (mut ledgers, mut sums) = (Vec::new(), Vec::new());
        for &(Transfer { part, from, to }, ref label) in &self.incoming {
            ledgers.extend((to == context.rank).then_some(async move {
                let ledger: Ledger = peers.receive_value(from, Address::CarriedLedger { part }).await?;
                ledger.1.iter().try_for_each(|(at, told)| told.repeat(batch, *at))?;
                lot.adopt(label, ledger);
                Ok(())
            }));
            let is_host =
                |bucket: &Bucket| context.holders.ep_rank(context.rank, bucket.index() / 2).is_some();
            for bucket in buckets_of(context, label).filter(is_host) {
                sums.push(async move {
                    let message =
                        peers.receive(from, Address::CarriedSums { part, bucket: bucket.index() }).await?;
                    replicas
                        .add_sums(context, model, bucket, from, PackedSum::from_message(from, &message)?)
                        .await
                });
            }
        }
        try_join(try_join_all(ledgers), try_join_all(sums)).await?;
        let _ = lot.has_adopted.set(());
        Ok(())
    }
}

fn buckets_of(context: &Context, label: &Label) -> impl Iterator<Item = Bucket> {
    context.chunks.buckets().filter(|bucket| label.buckets.binary_search(&bucket.index()).is_ok())
}
