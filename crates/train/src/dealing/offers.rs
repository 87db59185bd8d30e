//! The messages by which a run finds its next replica.
//!
//! The sender asks a few replicas for their bids, and offers the run to the best. That accepts unless it has taken another
//! since its bid, and bids again otherwise. So no two senders count on the same room.
//!
//! Invariant: at most one replica takes a run in a span. If one is lost while it may have, the run is given up.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use trimtab_net::awake::timeout;
use trimtab_net::collectives::{MeshError, MeshErrorKind};

use super::bids::Bid;
use super::ledger::Run;
use super::requests::Request;
use super::steward::Report;
use super::{Dealing, STEWARD, Visit};
use crate::TrainError;
use crate::batch::Batch;
use crate::error::garbled;
use crate::exec::{Address, Place, encode};

/// A few choices level the queues nearly as well as all, and their cost does not grow with the replicas.
pub(super) const BIDDERS_MAX: usize = 6;
/// A sender that has a good bid waits so long for each further one. A frozen replica thus holds up only what it has taken.
const BID_PATIENCE: Duration = Duration::from_millis(500);
/// How long a sender that has found no room waits before it asks again, at first and at most.
const ROOM_PAUSES: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(500)];

/// The answer is a bid, or `None` if the receiver has taken the run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Offer {
    pub run: Run,
    pub span: usize,
    pub attempt: usize,
    pub terms: Terms,
    /// Whether the sender is in the next span, and has the gradient.
    pub is_repeat: bool,
}

/// When a replica is to take a run.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Terms {
    Never,
    /// If it has room, and this is still its [`Bid::taken`].
    AsBid(u64),
    IfRoom,
    Always,
}

impl Dealing {
    /// Finds the replica that takes a run in a span. `on_offer` is told of each that might, before it is asked to.
    pub(super) async fn deal(
        &self,
        batch: &Batch<'_>,
        run: Run,
        span: usize,
        on_offer: impl Fn(usize),
    ) -> Result<usize, TrainError> {
        let (at, replicas) = (self.place(run, span), &self.spans[span].replicas);
        let first = batch.unit_keys("bidders").fork(at.layer as u64).bits(at.microbatch as u64) as usize;
        let in_turn = || replicas.iter().map(|it| it.rank).cycle().skip(first % replicas.len());
        let is_in = |&rank: &usize| !self.is_gone(rank);
        let (mut unasked, mut bids) = (Vec::new(), BTreeMap::<usize, Bid>::new());
        let mut pause = ROOM_PAUSES[0];
        for attempt in 0.. {
            let offer = |terms| Offer { run, span, attempt, terms, is_repeat: false };
            bids.retain(|rank, _| is_in(rank));
            let link_s = |rank| if span == 0 { 0.0 } else { self.link_s(rank) };
            let best = bids.iter().min_by_key(|&(&rank, bid)| bid.rank(link_s(rank)));
            let (rank, terms) = match best.map(|(&rank, &bid)| (rank, bid)) {
                Some((rank, bid)) if bid.is_good_among(bids.values()) => (rank, Terms::AsBid(bid.taken)),
                Some((rank, bid)) if unasked.is_empty() => {
                    if !self.may_overdraw(run, at, attempt).await? {
                        sleep(pause).await;
                        (pause, bids) = (ROOM_PAUSES[1].min(2 * pause), BTreeMap::new());
                        continue;
                    }
                    (rank, if bid.has_room { Terms::AsBid(bid.taken) } else { Terms::Always })
                }
                _ if replicas.len() == 1 => (replicas[0].rank, Terms::IfRoom),
                _ => {
                    if unasked.is_empty() {
                        unasked.extend(in_turn().take(replicas.len()).filter(is_in));
                    }
                    if unasked.is_empty() {
                        return Err(MeshError { peer: replicas[0].rank, kind: MeshErrorKind::Closed }.into());
                    }
                    let ranks = Vec::from_iter(unasked.drain(..BIDDERS_MAX.min(unasked.len())));
                    self.collect_bids(&ranks, offer(Terms::Never), &mut bids).await?;
                    continue;
                }
            };
            on_offer(rank);
            match self.ask(rank, offer(terms)).await? {
                Some(bid) => _ = bids.insert(rank, bid),
                None => return Ok(rank),
            }
        }
        unreachable!("the attempts have no end")
    }

    pub(super) async fn ask(
        &self,
        rank: usize,
        offer @ Offer { run, span, attempt, .. }: Offer,
    ) -> Result<Option<Bid>, TrainError> {
        self.request(rank, &Request::Offer(offer))?;
        self.peers
            .of_run(run.number)
            .receive_value(rank, Address::Bid { at: self.place(run, span), attempt })
            .await
    }

    pub(super) async fn collect_bids(
        &self,
        ranks: &[usize],
        offer: Offer,
        bids: &mut BTreeMap<usize, Bid>,
    ) -> Result<(), TrainError> {
        let ask = |&rank: &usize| self.ask(rank, offer).map(move |answer| (rank, answer));
        let mut answers = FuturesUnordered::from_iter(ranks.iter().map(ask));
        loop {
            let next = match bids.values().any(|bid| bid.has_room) {
                true => timeout(BID_PATIENCE, answers.next()).await.ok().flatten(),
                false => answers.next().await,
            };
            let Some((rank, answer)) = next else { return Ok(()) };
            if let Some(answer) = self.peers.unless_out(answer)? {
                bids.insert(rank, answer.ok_or_else(|| garbled(rank))?);
            }
        }
    }

    async fn may_overdraw(&self, run: Run, at: Place, attempt: usize) -> Result<bool, TrainError> {
        self.report(Report::NoRoom { run, at, attempt })?;
        self.peers.of_run(run.number).receive_value(STEWARD, Address::Overdraft { at, attempt }).await
    }

    pub(super) fn answer(&self, batch: &Batch, from: usize, offer: Offer) -> Result<(), TrainError> {
        let Offer { run, span, attempt, terms, is_repeat } = offer;
        let bid = self.bid(batch, run, span).ok_or_else(|| garbled(from))?;
        let takes = terms == Terms::Always
            || bid.has_room && [Terms::IfRoom, Terms::AsBid(bid.taken)].contains(&terms);
        let takes = takes && !self.is_gone(batch.context.rank);
        if takes {
            self.take(batch, Visit::new(run, span, from, is_repeat))?;
        }
        let address = Address::Bid { at: self.place(run, span), attempt };
        self.peers.of_run(run.number).send(from, address, vec![encode(&(!takes).then_some(bid))])
    }
}
