//! What a pass on whole layers leaves on each host until its step is committed, and which of that a later generation counts.
//!
//! Invariants:
//! - A share counts whole or not at all. Its accounts have exactly what the units in its lists have counted.
//! - Shares count together only if one generation has made or counted them all, and if no unit is in two of them.
//! - A leaver's stripes count only all together, and each once. Its lists are in the first, so no later check would miss another.
//! - A host's results are in the sums of all layers. So no share of a pass counts unless every host that took part has been checked.
//! - All hosts see the same labels, and so count the same shares.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::heirs::Stripe;
use super::{Keeper, Lots, PassKey};
use crate::accounting::Accounts;
use crate::dealing::{Routes, Units};
use crate::exec::Spent;
use crate::replicas::PackedSum;
use crate::routing::Speculation;
use crate::{Charge, Trainer};

/// All that one host has added to a step in one pass.
pub(crate) struct Share {
    pub key: PassKey,
    /// With the lists of what is in the `sums`.
    pub accounts: Accounts,
    /// By bucket. A chunk may have several.
    pub sums: Vec<Vec<PackedSum>>,
    /// What a pass needs in order to route some microbatches again. Only rank 0 has it.
    pub routes: Option<Routes>,
    /// The microbatches that the pass has run more than once, likewise.
    pub replayed: usize,
    /// Only if it is part of what another host has handed in.
    pub stripe: Option<Stripe>,
}

/// What a share says of the checks of its pass.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Proof {
    /// Its number in its generation.
    pub pass: u64,
    /// The ranks that had yet to be checked when the pass was complete. It is empty once the share has counted.
    pub unchecked: Vec<usize>,
    /// The rank of its own host, if that has been checked since.
    pub checked: Option<usize>,
}

/// A share on its host.
#[derive(Clone)]
pub(super) struct Held {
    pub share: Arc<Share>,
    /// The host's time in the step until then.
    pub spent: Spent,
    speculation: Speculation,
    /// The one that has made it, and those that have counted it since.
    generations: Vec<u128>,
    _memory: Arc<Charge>,
    proof: Proof,
}

/// What a host tells the others about a share.
#[derive(Serialize, Deserialize)]
pub(super) struct Label {
    pub key: PassKey,
    pub units: Units,
    /// Those in which it has sums, ascending.
    pub buckets: Vec<usize>,
    pub has_routes: bool,
    pub replayed: usize,
    stripe: Option<Stripe>,
    speculation: Speculation,
    generations: Vec<u128>,
    proof: Proof,
}

/// A share that counts.
pub(super) struct Counted {
    /// Of its host.
    pub rank: usize,
    pub label: Label,
    /// On that host.
    pub held: Option<Held>,
}

/// The shares that a generation's hosts have agreed on, and have yet to use.
#[derive(Default)]
pub(crate) struct Shares(pub(super) Vec<Counted>);

impl Trainer {
    /// Call it at the end of a training pass on whole layers, once the weights have passed their check.
    pub(crate) fn keep_share(&self, share: Share, proof: Proof) {
        let Some(Keeper { lots, generation, .. }) = &self.context.keeper else { return };
        let bytes = PackedSum::total_bytes(share.sums.iter().flatten())
            + share.routes.as_ref().map_or(0, Routes::bytes);
        let memory = Arc::new(lots.charges().charge(bytes));
        let (shares, key) = (&mut lots.0.lock().shares, share.key);
        shares.retain(|old| old.share.key == key || old.share.key.step.abs_diff(key.step) == 1);
        shares.push(Held {
            share: Arc::new(share),
            spent: self.context.pool.timer.spent(),
            speculation: self.speculation,
            generations: vec![*generation],
            _memory: memory,
            proof,
        });
    }
}

impl Lots {
    /// Whether any share is kept.
    pub fn has_shares(&self) -> bool {
        !self.0.lock().shares.is_empty()
    }

    pub(crate) fn has_shares_before(&self, step: u64) -> bool {
        self.0.lock().shares.iter().any(|held| held.share.key.step < step)
    }

    /// Frees the shares of `step` and of all earlier ones.
    pub fn forget_shares_up_to(&self, step: u64) {
        self.0.lock().shares.retain(|held| held.share.key.step > step);
    }

    /// Call it before a pass that counts none of them.
    pub(super) fn forget_shares_of(&self, key: PassKey) {
        self.0.lock().shares.retain(|held| held.share.key != key);
    }
}

#[cfg(test)]
impl Lots {
    /// Those of each share.
    pub(crate) fn packed_chunks(&self) -> Vec<Vec<u32>> {
        self.0
            .lock()
            .shares
            .iter()
            .map(|it| it.share.sums.iter().flatten().map(|sum| sum.chunk).collect())
            .collect()
    }

    /// Has `other` keep copies of its stripes, as after a receipt that was lost. Says whether it has any.
    pub(crate) fn copy_stripes_to(&self, other: &Self) -> bool {
        let stripes =
            Vec::from_iter(self.0.lock().shares.iter().filter(|it| it.share.stripe.is_some()).cloned());
        other.0.lock().shares.extend(stripes.clone());
        !stripes.is_empty()
    }

    pub(crate) fn book_bytes(&self) -> u64 {
        self.0.lock().shares.iter().filter_map(|it| it.share.routes.as_ref()).map(Routes::bytes).sum()
    }
}

impl Held {
    pub fn label(&self) -> Label {
        let Share { key, accounts, sums, routes, replayed, stripe } = &*self.share;
        Label {
            key: *key,
            units: accounts.units.clone(),
            buckets: (0..sums.len()).filter(|&bucket| !sums[bucket].is_empty()).collect(),
            has_routes: routes.is_some(),
            replayed: *replayed,
            stripe: *stripe,
            speculation: self.speculation,
            generations: self.generations.clone(),
            proof: self.proof.clone(),
        }
    }
}

impl Shares {
    /// Those that count among the `labels` of each rank. This host's are of `own`, and it forgets the rest.
    pub(super) fn among(labels: Vec<Vec<Label>>, own: &[Held], keeper: &Keeper, own_rank: usize) -> Self {
        let mut offered = Vec::new();
        for (rank, labels) in labels.into_iter().enumerate() {
            offered.extend(labels.into_iter().enumerate().map(|(place, label)| Counted {
                rank,
                label,
                held: (rank == own_rank).then(|| own[place].clone()),
            }));
        }
        let mut counted = choose(offered);
        let still_own = counted.iter_mut().filter_map(|it| it.held.as_mut()).map(|held| {
            held.generations.push(keeper.generation);
            held.proof.unchecked.clear();
            held.clone()
        });
        keeper.lots.0.lock().shares = still_own.collect();
        Self(counted)
    }

    pub fn has(&self, key: PassKey) -> bool {
        self.0.iter().any(|it| it.label.key == key)
    }

    /// The state with which an earlier generation began `step`.
    pub fn speculation_at(&self, step: u64) -> Option<Speculation> {
        self.0.iter().find(|it| it.label.key.step == step).map(|it| it.label.speculation)
    }
}

/// Of each pass's shares, those that have the most units among all that one generation has made or counted.
fn choose(mut offered: Vec<Counted>) -> Vec<Counted> {
    let host = |Label { generations, proof, .. }: &Label, rank| (generations[0], proof.pass, rank);
    let checked =
        BTreeSet::from_iter(offered.iter().filter_map(|it| Some(host(&it.label, it.label.proof.checked?))));
    offered
        .retain(|it| it.label.proof.unchecked.iter().all(|&rank| checked.contains(&host(&it.label, rank))));
    let mut chosen = Vec::new();
    while let Some(key) = offered.first().map(|it| it.label.key) {
        let mut of_pass = Vec::from_iter(offered.extract_if(.., |it| it.label.key == key));
        let mut units = BTreeMap::<u128, usize>::new();
        for Label { generations, units: lists, .. } in of_pass.iter().map(|it| &it.label) {
            let count: usize = lists.0.values().map(Vec::len).sum();
            generations.iter().for_each(|&it| *units.entry(it).or_default() += count);
        }
        let (best, _) = units.into_iter().max_by_key(|&(_, count)| count).expect("a share has a generation");
        of_pass.retain(|it| it.label.generations.contains(&best));
        let mut stripes = BTreeSet::new();
        of_pass.retain(|it| it.label.stripe.is_none_or(|stripe| stripes.insert(stripe)));
        let is_whole =
            |stripe: Stripe| (0..stripe.count).all(|place| stripes.contains(&Stripe { place, ..stripe }));
        of_pass.retain(|it| it.label.stripe.is_none_or(is_whole));
        chosen.append(&mut of_pass);
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(rank: usize, step: u64, generations: &[u128], microbatches: &[u32]) -> Counted {
        let label = Label {
            key: PassKey { step, attempt: 0, capacity: 9, controllers: blake3::hash(b"") },
            units: Units([((0, 0), microbatches.to_vec())].into()),
            buckets: Vec::new(),
            has_routes: false,
            replayed: 0,
            stripe: None,
            speculation: Speculation::default(),
            generations: generations.to_vec(),
            proof: Proof::default(),
        };
        Counted { rank, label, held: None }
    }

    #[test]
    fn no_share_of_a_pass_counts_until_all_of_its_hosts_have_been_checked() {
        let chosen = |checked: [Option<usize>; 2]| {
            let with_proof = |(rank, checked)| {
                let mut share = share(rank, 5, &[1], &[rank as u32]);
                share.label.proof = Proof { pass: 3, unchecked: vec![1], checked };
                share
            };
            choose(checked.into_iter().enumerate().map(with_proof).collect()).len()
        };
        assert_eq!([[Some(0), Some(1)], [Some(0), None]].map(chosen), [2, 0]);
    }

    #[test]
    fn a_host_that_returns_with_a_share_that_has_been_replaced_displaces_nothing() {
        let offered = vec![
            share(0, 5, &[1, 2], &[0, 1]),
            share(1, 5, &[1], &[2, 3]),
            share(2, 6, &[1], &[0]),
            share(3, 5, &[2], &[2, 3, 4]),
        ];
        assert_eq!(Vec::from_iter(choose(offered).iter().map(|it| it.rank)), [0, 3, 2]);
    }
}
