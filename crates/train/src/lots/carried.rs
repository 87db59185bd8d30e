//! The lots of earlier generations that a pass counts in place of computing their microbatches.
//!
//! Invariant: all hosts see the same labels, and so choose the same lots.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::{Bucket, Done};
use trimtab_net::collectives::Communicator;

use super::{Label, Lots, Part, PassKey};
use crate::TrainError;
use crate::accounting::Accounts;
use crate::batch::Batch;
use crate::error::garbled;
use crate::exec::{Address, Place, decode, encode};
use crate::replicas::{PackedSum, Sums};
use crate::routing::{Speculation, Told};

/// What one host has when a generation begins.
#[derive(Serialize, Deserialize)]
struct Offer {
    labels: Vec<Label>,
    has_doubts: bool,
}

/// A lot's labels, each with the rank that has the part.
type Whole = Vec<(usize, Label)>;

/// The lots that a generation's hosts have agreed on, and have yet to use.
#[derive(Default)]
pub(crate) struct Offers {
    lots: Vec<Whole>,
    own: Vec<Arc<Part>>,
}

/// The lots that one pass counts.
#[derive(Default)]
pub(crate) struct Carried {
    pub done: Done,
    /// The rank that has led each of their microbatches' routing.
    pub leaders: BTreeMap<Place, usize>,
    /// The ranks that have parts.
    ranks: BTreeSet<usize>,
    own: Vec<Arc<Part>>,
}

impl Offers {
    /// All hosts call it together. Each forgets its parts of the other lots.
    pub async fn agree(lots: &Lots, communicator: &Communicator) -> Result<Self, TrainError> {
        let (mut own, offer) = {
            let kept = lots.0.lock();
            // Samples stop when a group is cut off, so a host that is always wrong might not have been found out.
            let own = if kept.is_checked { kept.parts.clone() } else { Vec::new() };
            let labels = own.iter().map(|part| part.label.clone()).collect();
            (own, Offer { labels, has_doubts: kept.has_doubts })
        };
        let offers = communicator.all_gather(encode(&offer)).await?;
        let offers = offers.iter().enumerate().map(|(rank, offer)| decode(rank, offer));
        let chosen = choose(offers.collect::<Result<_, _>>()?);
        own.retain(|part| chosen.iter().any(|lot| lot[0].1.lot == part.label.lot));
        let kept = &mut *lots.0.lock();
        (kept.parts, kept.has_doubts) = (own.clone(), false);
        Ok(Self { lots: chosen, own })
    }

    pub fn has(&self, key: PassKey) -> bool {
        self.lots.iter().any(|lot| lot[0].1.key == key)
    }

    /// The state with which an earlier generation began `step`.
    pub fn speculation_at(&self, step: u64) -> Option<Speculation> {
        self.lots.iter().map(|lot| &lot[0].1).find(|label| label.key.step == step).map(|it| it.speculation)
    }

    /// Takes out the lots of one pass, and drops those of earlier steps.
    pub fn take(&mut self, key: PassKey, hosts: usize) -> Carried {
        self.own.retain(|part| part.label.key.step >= key.step);
        let own = self.own.extract_if(.., |part| part.label.key == key).collect();
        let mut carried = Carried { own, ..Carried::default() };
        for lot in self.lots.extract_if(.., |lot| lot[0].1.key == key) {
            let microbatches = microbatches_of(&lot);
            carried.done.by_rank.resize(hosts, 0.0);
            for (rank, label) in &lot {
                carried.done.by_rank[*rank] += microbatches.len() as f64 / lot.len() as f64;
                carried.leaders.extend(
                    label.led.iter().map(|&(microbatch, layer)| (Place { microbatch, layer }, *rank)),
                );
                carried.ranks.insert(*rank);
            }
            carried.done.microbatches.extend(microbatches);
        }
        carried
    }
}

fn microbatches_of(lot: &Whole) -> BTreeSet<usize> {
    lot.iter().flat_map(|(_, label)| &label.finished).copied().collect()
}

/// The lots that count, given the offers by rank. A lot that was incomplete for a while may overlap a later one.
fn choose(offers: Vec<Offer>) -> Vec<Whole> {
    if offers.iter().any(|offer| offer.has_doubts) {
        return Vec::new();
    }
    let mut lots = BTreeMap::<_, Whole>::new();
    for (rank, offer) in offers.into_iter().enumerate() {
        offer.labels.into_iter().for_each(|label| lots.entry(label.lot).or_default().push((rank, label)));
    }
    let mut lots = Vec::from_iter(lots.into_values().map(|lot| (microbatches_of(&lot), lot)));
    lots.sort_by_key(|(microbatches, _)| Reverse(microbatches.len()));
    let mut chosen: Vec<(BTreeSet<usize>, Whole)> = Vec::new();
    for (microbatches, lot) in lots {
        let Label { parts, key, .. } = lot[0].1;
        let mut unfinished = lot.iter().flat_map(|(_, label)| &label.unfinished);
        let is_whole = lot.len() == parts && !unfinished.any(|it| microbatches.contains(it));
        let is_new =
            chosen.iter().all(|(others, it)| it[0].1.key != key || others.is_disjoint(&microbatches));
        if is_whole && is_new && !microbatches.is_empty() {
            chosen.push((microbatches, lot));
        }
    }
    chosen.into_iter().map(|(_, lot)| lot).collect()
}

impl Carried {
    /// What this host has told other routing leaders about the lots' microbatches.
    pub fn told(&self) -> impl Iterator<Item = (&Place, &Told)> {
        self.own.iter().flat_map(|part| &part.told)
    }

    pub fn add_accounts(&self, accounts: &mut Accounts) {
        let macs = accounts.macs;
        self.own.iter().for_each(|part| accounts.merge(&part.accounts));
        // The host's speed is measured by this pass's work alone.
        accounts.macs = macs;
    }

    /// Gives this host's sums to those hosts of its present group that hold their chunks.
    pub fn send_sums(&self, Batch { context, peers, .. }: &Batch) -> Result<(), TrainError> {
        for bucket in context.chunks.buckets().filter(|_| !self.own.is_empty()) {
            let (layer, first) = (bucket.index() / 2, context.chunks.of_bucket(bucket).start);
            let hosts = context.hosts_of(layer);
            let mut by_ep_rank = vec![Vec::new(); hosts.len()];
            for sum in self.own.iter().flat_map(|part| &part.sums[bucket.index()]) {
                let ep_rank = match bucket {
                    Bucket::Stage(_) => {
                        context.holders.ep_rank(context.rank, layer).unwrap_or(context.rank % hosts.len())
                    }
                    Bucket::Experts(_) => context.holders.of_layer(context.group(), layer)
                        [(sum.chunk - first) as usize / context.model().chunks_per_expert()]
                        as usize,
                };
                by_ep_rank[ep_rank]
                    .extend(std::iter::repeat_n(sum, 1 + usize::from(planted(Bug::LotCountedTwice))));
            }
            for (&rank, sums) in hosts.iter().zip(by_ep_rank) {
                let header =
                    encode(&Vec::from_iter(sums.iter().map(|sum| (sum.chunk, sum.weights_checksum))));
                let parts = [header].into_iter().chain(sums.iter().map(|sum| sum.bytes.clone())).collect();
                peers.send(rank as usize, Address::CarriedSums { bucket: bucket.index() }, parts)?;
            }
        }
        Ok(())
    }

    /// Adds what [`Self::send_sums`] gives this host of a bucket.
    pub async fn receive_sums(
        &self,
        batch: &Batch<'_>,
        bucket: Bucket,
        sums: &Sums,
    ) -> Result<(), TrainError> {
        let Batch { context, peers, .. } = batch;
        let is_host = context.holders.ep_rank(context.rank, bucket.index() / 2).is_some();
        for &rank in self.ranks.iter().filter(|_| is_host) {
            if context.holders.coordinates[rank].group != context.group() {
                continue;
            }
            let parts = peers.receive(rank, Address::CarriedSums { bucket: bucket.index() }).await?;
            let (header, parts) = parts.split_first().ok_or_else(|| garbled(rank))?;
            let header: Vec<(u32, u32)> = decode(rank, header)?;
            if header.len() != parts.len() {
                return Err(garbled(rank));
            }
            let sum = |((chunk, weights_checksum), bytes)| PackedSum { chunk, weights_checksum, bytes };
            sums.add_carried(context, rank, header.into_iter().zip(parts.to_vec()).map(sum).collect())
                .await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A part of a lot of two hosts.
    fn label(lot: u128, finished: &[usize], unfinished: &[usize]) -> Label {
        Label {
            lot: (lot, 1, 0),
            key: PassKey { step: 1, attempt: 0, capacity: 9, controllers: blake3::hash(b"") },
            parts: 2,
            finished: finished.to_vec(),
            unfinished: unfinished.to_vec(),
            led: Vec::new(),
            speculation: Speculation::default(),
        }
    }

    fn chosen(labels: &[Label], has_doubts: bool) -> Vec<u128> {
        let offers = labels.iter().map(|label| Offer { labels: vec![label.clone()], has_doubts: false });
        let offers = offers.chain([Offer { labels: Vec::new(), has_doubts }]).collect();
        choose(offers).iter().map(|lot| lot[0].1.lot.0).collect()
    }

    #[test]
    fn a_lot_counts_only_if_it_is_whole_overlaps_no_larger_one_and_nobody_has_doubts() {
        let labels = [
            [label(1, &[0, 1], &[2]), label(1, &[1], &[2])].as_slice(),
            &[label(2, &[3, 4, 5], &[])],
            &[label(3, &[6, 7], &[]), label(3, &[6], &[7])],
            &[label(4, &[1], &[]), label(4, &[1], &[])],
            &[label(5, &[3], &[]), label(5, &[3], &[])],
        ]
        .concat();
        assert_eq!(chosen(&labels, false), [1, 5]);
        assert_eq!(chosen(&labels, true), [0; 0]);
    }
}
