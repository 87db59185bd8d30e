//! Which lots of earlier generations a generation counts in place of computing their microbatches.
//!
//! Invariant: all hosts see the same labels, and so choose the same lots.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_job::placement::{Done, Schedule};
use trimtab_net::collectives::Communicator;

use super::part::{Loads, LotId, add_loads};
use super::{Author, Carried, Keeper, Label, Part, PassKey, Retries};
use crate::TrainError;
use crate::context::Context;
use crate::exec::{decode, encode};
use crate::routing::Speculation;

/// What one host has when a generation begins.
#[derive(Serialize, Deserialize)]
struct Offer {
    author: Author,
    labels: Vec<Label>,
    has_doubts: bool,
    retries: Vec<(u64, u32)>,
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
    /// All hosts call it together. Each forgets its parts of the lots that are not whole.
    pub async fn agree(keeper: &Keeper, communicator: &Communicator) -> Result<Self, TrainError> {
        let (author, retries) = (keeper.author(communicator.rank()), keeper.lots.offered_retries());
        let (mut own, offer) = {
            let kept = keeper.lots.0.lock();
            // Samples stop when a group is cut off, so a host that is always wrong might not have been found out.
            let own = if kept.is_checked { kept.parts.clone() } else { Vec::new() };
            let labels = own.iter().map(|part| part.label.clone()).collect();
            (own, Offer { author, labels, has_doubts: kept.has_doubts, retries, step_begun: kept.step_begun })
        };
        let offers = communicator.all_gather(encode(&offer)).await?;
        let offers = offers.iter().enumerate().map(|(rank, offer)| decode(rank, offer));
        let offers: Vec<Offer> = offers.collect::<Result<_, _>>()?;
        let authors = offers.iter().map(|offer| offer.author).collect();
        let step_begun = offers.iter().map(|offer| offer.step_begun).max().unwrap_or(0);
        let is_doubted = offers.iter().any(|offer| offer.has_doubts);
        let retries = offers.iter().filter(|_| !is_doubted).map(|offer| offer.retries.clone());
        Retries::agree(&keeper.lots, communicator, &Vec::from_iter(retries)).await?;
        let whole = whole_lots(offers);
        let is_among = |part: &Part, lots: &[Whole]| lots.iter().any(|it| it.label().lot == part.label.lot);
        own.retain(|part| is_among(part, &whole));
        let kept = &mut *keeper.lots.0.lock();
        (kept.parts, kept.has_doubts) = (own.clone(), false);
        let lots = choose(whole);
        own.retain(|part| is_among(part, &lots));
        Ok(Self { lots, own, authors, step_begun })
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

/// Given the offers by rank.
fn whole_lots(offers: Vec<Offer>) -> Vec<Whole> {
    if offers.iter().any(|offer| offer.has_doubts) {
        return Vec::new();
    }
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

    fn chosen(labels: &[Label], has_doubts: bool) -> Vec<u128> {
        let offer = |labels, has_doubts| Offer {
            author: (0, 0),
            labels,
            has_doubts,
            retries: Vec::new(),
            step_begun: 0,
        };
        let offers = labels.iter().map(|label| offer(vec![label.clone()], false));
        let offers = offers.chain([offer(Vec::new(), has_doubts)]).collect();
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
        assert_eq!(chosen(&labels, false), [1, 5]);
        assert_eq!(chosen(&labels, true), [0; 0]);
    }
}
