//! How a host that has a notice hands in its share, so that only the microbatches in its hands run again.
//!
//! One link is too slow for a layer's sums within a notice, so they are cut into *stripes* for a few *heirs*. Each keeps its
//! stripe as a share of its own. A host that has no room for one refuses it, and another is asked.
//!
//! Invariants:
//! - Stripes count only if the steward has heard that all of them arrived, and only for as long as all heirs are there or have
//!   handed in too.
//! - A host that leaves passes on exactly the stripes for which it has given a receipt. If that was lost, the stripe exists twice.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trimtab_job::placement::Bucket;

use super::{PassKey, Share, Survival};
use crate::accounting::Accounts;
use crate::batch::Batch;
use crate::dealing::Dealing;
use crate::error::garbled;
use crate::exec::{Address, decode, encode};
use crate::replicas::PackedSum;
use crate::{Charge, TrainError, cross_check};

/// The median pair of hosts carries about a quarter of what one host's link does.
const HEIRS_MAX: usize = 4;
/// An heir with less of its rooms would slow the line for longer than the leaver's microbatches take to run again.
const ROOMS_LEFT_MIN: f64 = 0.5;

/// Says that a share is one of so many, of which none may count without the others. Two shares that agree in it are copies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stripe {
    /// The generation, the pass and the rank of the host that has left.
    pub origin: (u128, u64, usize),
    pub place: usize,
    pub count: usize,
}

/// What a message says of each stripe in it: its accounts, and how many parts its sums have.
type Head = (Stripe, Accounts, usize);

/// The stripes that have come to this host, with their memory. It is `None` once they have been taken away.
pub(crate) struct Inherited(Mutex<Option<(Vec<Share>, Vec<Charge>)>>);

impl Default for Inherited {
    fn default() -> Self {
        Self(Mutex::new(Some(Default::default())))
    }
}

impl Inherited {
    /// Takes in what leavers send. It ends only with an error.
    pub async fn receive(&self, batch: &Batch<'_>, survival: &Survival<'_>, key: PassKey) -> TrainError {
        let (mut leavers, mut known, mut waits) =
            (survival.watch_leavers(), BTreeSet::new(), FuturesUnordered::new());
        known.insert(batch.context.rank);
        loop {
            let new =
                Vec::from_iter(leavers.borrow_and_update().iter().copied().filter(|&it| known.insert(it)));
            waits.extend(new.into_iter().map(|from| self.receive_from(batch, from, key).boxed()));
            tokio::select! {
                biased;
                Some(outcome) = waits.next() => if let Err(error) = batch.peers.unless_out(outcome) {
                    return error;
                },
                _ = leavers.changed() => {}
            }
        }
    }

    async fn receive_from(&self, batch: &Batch<'_>, from: usize, key: PassKey) -> Result<(), TrainError> {
        let Batch { context, peers, .. } = batch;
        let bytes = peers.receive_value(from, Address::StripeOffer).await?;
        let memory = context
            .keeper
            .as_ref()
            .and_then(|keeper| keeper.lots.charges().charge_if_it_leaves(ROOMS_LEFT_MIN, bytes));
        peers.send(from, Address::StripeAnswer, vec![encode(&memory.is_some())])?;
        let Some(memory) = memory else { return Ok(()) };
        let message = peers.receive(from, Address::Stripe).await?;
        let (heads, mut rest) = message.split_first().ok_or_else(|| garbled(from))?;
        let mut shares = Vec::new();
        for (stripe, accounts, parts) in decode::<Vec<Head>>(from, heads)? {
            let packed = rest.split_off(..parts).ok_or_else(|| garbled(from))?;
            let mut sums = Vec::from_iter(context.chunks.buckets().map(|_| Vec::new()));
            for sum in PackedSum::from_message(from, packed)? {
                let is_of = |&bucket: &Bucket| context.chunks.of_bucket(bucket).contains(&sum.chunk);
                sums[context.chunks.buckets().find(is_of).ok_or_else(|| garbled(from))?.index()].push(sum);
            }
            shares.push(Share { key, accounts, sums, routes: None, replayed: 0, stripe: Some(stripe) });
        }
        let Some((kept, charges)) = &mut *self.0.lock() else { return Ok(()) };
        kept.append(&mut shares);
        charges.push(memory);
        peers.send(from, Address::Receipt, Vec::new())
    }

    fn take(&self) -> Vec<Share> {
        self.0.lock().take().map(|(shares, _)| shares).unwrap_or_default()
    }

    /// Those of the ranks that the steward counts as `handed_in`.
    pub fn into_shares(self, handed_in: &[usize]) -> impl Iterator<Item = Share> {
        self.take()
            .into_iter()
            .filter(|it| it.stripe.is_some_and(|stripe| handed_in.contains(&stripe.origin.2)))
    }
}

/// Sends this host's share and what it has `inherited` to its heirs, and waits until the steward knows.
pub(crate) async fn hand_in(
    batch: &Batch<'_>,
    dealing: &Dealing,
    accounts: &Accounts,
    sums: &[Vec<PackedSum>],
    inherited: &Inherited,
) -> Result<(), TrainError> {
    let Batch { context, peers, lot, .. } = batch;
    // Its samples would go with it.
    if context.is_on_probation() || !context.was_ever_checked() {
        join_all(batch.samplings.iter().map(|it| it.settled())).await;
        if cross_check::is_checked(batch) {
            dealing.report_checked()?;
        }
    }
    // Late layers hold the fewest microbatches, and so have the most memory.
    let line = context.placement.parallelism.groups[0].iter().rev().map(|&rank| rank as usize);
    let staying = Vec::from_iter(line.filter(|&rank| !dealing.is_gone(rank)));
    let late = &staying[..staying.len().div_ceil(2)];
    let count = HEIRS_MAX.min(late.len());
    let in_turn = late.iter().cycle().skip(count * context.rank % late.len()).take(late.len());
    let mut candidates = in_turn.chain(&staying[late.len()..]).copied();
    let generation = context.keeper.as_ref().expect("its pass is open").generation;
    let origin = (generation, peers.pass(), context.rank);
    let inherited = inherited.take();
    let give = async |(place, heir): (usize, usize)| {
        // A host's load is what it has computed itself.
        let accounts =
            if place == 0 { Accounts { loads: Vec::new(), ..accounts.clone() } } else { lot.no_accounts() };
        let stripe = Stripe { origin, place, count };
        let own = (stripe, accounts, PackedSum::to_message(sums.iter().flatten().skip(place).step_by(count)));
        let passed_on = inherited.iter().skip(place).step_by(count).filter_map(|it| {
            Some((it.stripe?, it.accounts.clone(), PackedSum::to_message(it.sums.iter().flatten())))
        });
        let (mut heads, mut message) = (Vec::<Head>::new(), Vec::new());
        for (stripe, accounts, packed) in passed_on.chain([own]) {
            heads.push((stripe, accounts, packed.len()));
            message.extend(packed);
        }
        message.insert(0, encode(&heads));
        let bytes: u64 = message.iter().map(|part| part.len() as u64).sum();
        peers.send(heir, Address::StripeOffer, vec![encode(&bytes)])?;
        if peers.unless_out(peers.receive_value(heir, Address::StripeAnswer).await)? != Some(true) {
            return Ok(Some(place));
        }
        peers.send(heir, Address::Stripe, message)?;
        peers.unless_out(peers.receive(heir, Address::Receipt).await).map(|it| it.is_none().then_some(place))
    };
    let (mut heirs, mut homeless) = (vec![context.rank; count], Vec::from_iter(0..count));
    // An heir that gives no receipt is replaced.
    while !homeless.is_empty() {
        let next = |place| Some((place, candidates.find(|&rank| !dealing.is_gone(rank))?));
        let Some(gifts) = homeless.into_iter().map(next).collect::<Option<Vec<_>>>() else {
            return Ok(());
        };
        gifts.iter().for_each(|&(place, heir)| heirs[place] = heir);
        homeless =
            try_join_all(Vec::from_iter(gifts.into_iter().map(&give))).await?.into_iter().flatten().collect();
    }
    dealing.report_heirs(heirs).await
}
