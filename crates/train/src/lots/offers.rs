//! Which lots and shares of earlier generations a generation counts in place of computing their microbatches.
//!
//! Invariant: all hosts see the same labels, and so choose the same lots.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_job::placement::{Done, Schedule};
use trimtab_net::collectives::Communicator;

use super::part::{Loads, LotId, add_loads};
use super::share::{self, Held};
use super::{Author, Carried, Keeper, Label, Part, PassKey, Retries, Shares};
use crate::TrainError;
use crate::context::Context;
use crate::exec::{decode, encode};
use crate::routing::Speculation;

/// What one host has when a generation begins.
#[derive(Default, Serialize, Deserialize)]
struct Offer {
    author: Author,
    labels: Vec<Label>,
    shares: Vec<share::Label>,
    retries: Vec<(u64, u32)>,
    has_doubts: bool,
    discards: u64,
    step_begun: u64,
}

/// A lot of which every part is there.
pub(super) struct Whole {
    pub microbatches: BTreeSet<usize>,
    /// Each with a rank that has it.
    pub parts: Vec<(usize, Label)>,
}

/// The lots that a generation's hosts have agreed on, and have yet to use.
#[derive(Default)]
pub(crate) struct Offers {
    lots: Vec<Whole>,
    own: Vec<Arc<Part>>,
    /// By rank.
    authors: Vec<Author>,
    /// The newest step that any host has begun in an earlier generation.
    pub step_begun: u64,
}

impl Whole {
    fn label(&self) -> &Label {
        &self.parts[0].1
    }

    fn rows_of(&self, author: &Author) -> u64 {
        self.parts.iter().filter_map(|(_, label)| label.loads.get(author)).flatten().sum()
    }
}

impl Offers {
    /// All hosts call it together. Each forgets its parts of the lots that are not whole, and its shares that do not count.
    pub async fn agree(keeper: &Keeper, communicator: &Communicator) -> Result<(Self, Shares), TrainError> {
        let author = keeper.author(communicator.rank());
        let (mut own, held, offer) = {
            let kept = keeper.lots.0.lock();
            // Samples stop when a group is cut off, so a host that is always wrong might not have been found out.
            let own = if kept.is_checked { kept.parts.clone() } else { Vec::new() };
            let offer = Offer {
                author,
                labels: own.iter().map(|part| part.label.clone()).collect(),
                shares: kept.shares.iter().map(Held::label).collect(),
                retries: kept.retries.iter().map(|it| (it.step, it.attempt())).collect(),
                has_doubts: kept.has_doubts,
                discards: kept.discards,
                step_begun: kept.step_begun,
            };
            (own, kept.shares.clone(), offer)
        };
        let offers = communicator.all_gather(encode(&offer)).await?;
        let offers = offers.iter().enumerate().map(|(rank, offer)| decode(rank, offer));
        let mut offers: Vec<Offer> = offers.collect::<Result<_, _>>()?;
        let discards = discard_doubted(&mut offers);
        let retries = Vec::from_iter(offers.iter_mut().map(|offer| std::mem::take(&mut offer.retries)));
        Retries::agree(&keeper.lots, communicator, &retries).await?;
        let labels = offers.iter_mut().map(|offer| std::mem::take(&mut offer.shares)).collect();
        let shares = Shares::among(labels, &held, keeper, communicator.rank());
        let authors = offers.iter().map(|offer| offer.author).collect();
        let step_begun = offers.iter().map(|offer| offer.step_begun).max().unwrap_or(0);
        let whole = whole_lots(offers);
        let is_among = |part: &Part, lots: &[Whole]| lots.iter().any(|it| it.label().lot == part.label.lot);
        own.retain(|part| is_among(part, &whole));
        let kept = &mut *keeper.lots.0.lock();
        (kept.parts, kept.has_doubts, kept.discards) = (own.clone(), false, discards);
        let lots = choose(whole);
        own.retain(|part| is_among(part, &lots));
        Ok((Self { lots, own, authors, step_begun }, shares))
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(PassKey) -> bool) {
        self.lots.retain(|lot| is_kept(lot.label().key));
        self.own.retain(|part| is_kept(part.label.key));
    }

    pub fn has(&self, key: PassKey) -> bool {
        self.lots.iter().any(|lot| lot.label().key == key)
    }

    /// The state with which an earlier generation began `step`.
    pub fn speculation_at(&self, step: u64) -> Option<Speculation> {
        self.lots.iter().map(Whole::label).find(|label| label.key.step == step).map(|it| it.speculation)
    }

    /// Takes out the lots of one pass, and drops those of earlier steps. It leaves out those with which no `schedule` of the
    /// rest can keep the load promise.
    pub fn take(&mut self, key: PassKey, context: &Context, schedule: &dyn Fn(&Done) -> Schedule) -> Carried {
        self.own.retain(|part| part.label.key.step >= key.step);
        let own = self.own.extract_if(.., |part| part.label.key == key).collect();
        let mut lots = Vec::from_iter(self.lots.extract_if(.., |lot| lot.label().key == key));
        while !lots.is_empty() {
            let done = self.done_with(&lots, context);
            let Some(rank) = schedule(&done).overloaded else {
                return Carried::new(lots, own, done, context);
            };
            // The rest may overload a host that has no part in any lot, because the other groups have no room.
            let share = |lot: &Whole| (lot.rows_of(&self.authors[rank]), Reverse(lot.microbatches.len()));
            let lot =
                lots.remove((0..lots.len()).max_by_key(|&it| share(&lots[it])).expect("there are lots"));
            tracing::debug!(
                microbatches = lot.microbatches.len(),
                rank,
                "leaving out a lot for the load promise"
            );
        }
        Carried::default()
    }

    fn done_with(&self, lots: &[Whole], context: &Context) -> Done {
        let mut loads = Loads::new();
        lots.iter().flat_map(|lot| &lot.parts).for_each(|(_, label)| add_loads(&mut loads, &label.loads));
        let of_host = |author| loads.remove(author).unwrap_or_else(|| vec![0; context.model().moe_layers()]);
        Done {
            microbatches: lots.iter().flat_map(|lot| &lot.microbatches).copied().collect(),
            rows: self.authors.iter().map(of_host).collect(),
        }
    }
}

/// Takes out all work that is older than some host's doubts, and returns the count of such discards.
fn discard_doubted(offers: &mut [Offer]) -> u64 {
    let discards = offers.iter().map(|it| it.discards + u64::from(it.has_doubts)).max().unwrap_or(0);
    for offer in offers.iter_mut().filter(|it| it.discards < discards) {
        (offer.labels, offer.shares, offer.retries) = Default::default();
    }
    discards
}

/// Given the offers by rank.
fn whole_lots(offers: Vec<Offer>) -> Vec<Whole> {
    let mut lots = BTreeMap::<LotId, BTreeMap<usize, (usize, Label)>>::new();
    for (rank, Offer { author, labels, .. }) in offers.into_iter().enumerate() {
        for label in labels {
            let parts = lots.entry(label.lot).or_default();
            // The host that made a part is more likely than its mirror to hold those chunks again.
            if label.loads.contains_key(&author) || !parts.contains_key(&label.position) {
                parts.insert(label.position, (rank, label));
            }
        }
    }
    let whole = |parts: BTreeMap<usize, (usize, Label)>| {
        let parts = Vec::from_iter(parts.into_values());
        let microbatches = BTreeSet::from_iter(parts.iter().flat_map(|(_, it)| &it.finished).copied());
        let agree = parts.iter().flat_map(|(_, it)| &it.unfinished).all(|it| !microbatches.contains(it));
        let is_whole = parts.len() == parts[0].1.parts && agree && !microbatches.is_empty();
        is_whole.then_some(Whole { microbatches, parts })
    };
    lots.into_values().filter_map(whole).collect()
}

/// The lots that count. Of two that overlap, that is the larger.
fn choose(mut lots: Vec<Whole>) -> Vec<Whole> {
    lots.sort_by_key(|lot| Reverse(lot.microbatches.len()));
    let mut chosen: Vec<Whole> = Vec::new();
    for lot in lots {
        let overlaps =
            |it: &Whole| it.label().key == lot.label().key && !it.microbatches.is_disjoint(&lot.microbatches);
        if !chosen.iter().any(overlaps) {
            chosen.push(lot);
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A part of a lot of two hosts.
    fn label((generation, position): (u128, usize), finished: &[usize], unfinished: &[usize]) -> Label {
        Label {
            lot: LotId { generation, pass: 1, group: 0, turns: None },
            key: PassKey { step: 1, attempt: 0, capacity: 9, controllers: blake3::hash(b"") },
            parts: 2,
            position,
            buckets: Vec::new(),
            loads: Loads::new(),
            finished: finished.to_vec(),
            unfinished: unfinished.to_vec(),
            led: Vec::new(),
            speculation: Speculation::default(),
        }
    }

    /// A further host has had doubts so often, and may have them now.
    fn chosen(labels: &[Label], discards: u64, has_doubts: bool) -> Vec<u128> {
        let offers = labels.iter().map(|label| Offer { labels: vec![label.clone()], ..Offer::default() });
        let mut offers = Vec::from_iter(offers.chain([Offer { discards, has_doubts, ..Offer::default() }]));
        discard_doubted(&mut offers);
        choose(whole_lots(offers)).iter().map(|lot| lot.label().lot.generation).collect()
    }

    #[test]
    fn a_lot_counts_only_if_it_is_whole_overlaps_no_larger_one_and_nobody_has_doubts() {
        let labels = [
            [label((1, 0), &[0, 1], &[2]), label((1, 1), &[1], &[2])].as_slice(),
            &[label((2, 0), &[3, 4, 5], &[]), label((2, 0), &[3, 4, 5], &[])],
            &[label((3, 0), &[6, 7], &[]), label((3, 1), &[6], &[7])],
            &[label((4, 0), &[1], &[]), label((4, 1), &[1], &[])],
            &[label((5, 0), &[3], &[]), label((5, 1), &[3], &[]), label((5, 0), &[3], &[])],
        ]
        .concat();
        assert_eq!(chosen(&labels, 0, false), [1, 5]);
        assert_eq!([chosen(&labels, 0, true), chosen(&labels, 1, false)], [[0; 0]; 2]);
    }
}
