//! The messages by which a microbatch finds its next replica.
//!
//! The sender asks a few replicas for their bids, and offers the microbatch to the best. That accepts unless it has taken
//! another since its bid, and bids again otherwise. So no two senders count on the same room.
//!
//! Invariant: a host listens until its spans are closed, and by then it has answered every request that it will ever get.

use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use futures::future::{select_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::Dealing;
use super::bids::Bid;
use crate::TrainError;
use crate::batch::Batch;
use crate::error::garbled;
use crate::exec::{Address, Peers, Place, encode};

/// A few choices level the queues nearly as well as all, and their cost does not grow with the replicas.
const BIDDERS_MAX: usize = 6;

/// What a host may be sent at any time. Each sender numbers those that it sends to one host.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// The answer is a bid, or `None` if the receiver has taken the microbatch. `at` has a span's first layer.
    Offer { at: Place, attempt: usize, terms: Terms },
    /// The sender has taken the microbatch.
    Holds(Place),
    /// For the steward: a partition's progress up to this microbatch.
    Progress(Place, Bytes),
    /// For a span's first replica: one more of the pass's last microbatches has gone through it.
    Last { span: usize },
}

/// When a replica that has room is to take a microbatch.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Terms {
    Never,
    /// If this is still its [`Bid::taken`].
    AsBid(u64),
    Always,
}

/// The one that a host waits for from another. That of the end of a pass never comes.
struct NextRequest<'a> {
    peers: &'a Peers,
    from: usize,
    number: usize,
}

impl Drop for NextRequest<'_> {
    fn drop(&mut self) {
        self.peers.forget(self.from, Address::Request { number: self.number });
    }
}

impl Dealing {
    /// Finds the replica that takes a microbatch in the span that begins `at` a layer.
    pub(super) async fn deal(&self, batch: &Batch<'_>, at: Place) -> Result<usize, TrainError> {
        let replicas = &self.spans[batch.context.holders.span_of(at.layer)].replicas;
        let first = batch.unit_keys("bidders").fork(at.layer as u64).bits(at.microbatch as u64) as usize;
        let mut unasked = replicas.iter().map(|it| it.rank).cycle().skip(first % replicas.len());
        let mut bids = BTreeMap::<usize, Bid>::new();
        for attempt in 0.. {
            let best = bids.iter().min_by_key(|&(&rank, bid)| bid.rank(self.link_s(rank)));
            let (ranks, terms) = match best.filter(|(_, bid)| bid.has_room) {
                Some((&rank, bid)) => (vec![rank], Terms::AsBid(bid.taken)),
                None => {
                    let terms = if replicas.len() == 1 { Terms::Always } else { Terms::Never };
                    (unasked.by_ref().take(BIDDERS_MAX.min(replicas.len())).collect(), terms)
                }
            };
            let offer = Request::Offer { at, attempt, terms };
            ranks.iter().try_for_each(|&rank| self.request(batch, rank, &offer))?;
            let answers =
                ranks.iter().map(|&rank| batch.peers.receive_value(rank, Address::Bid { at, attempt }));
            for (&rank, answer) in ranks.iter().zip(try_join_all(answers).await?) {
                match answer {
                    Some(bid) => _ = bids.insert(rank, bid),
                    None if terms == Terms::Never => return Err(garbled(rank)),
                    None => return Ok(rank),
                }
            }
        }
        unreachable!("some replica always has room")
    }

    pub(super) fn request(&self, batch: &Batch, to: usize, request: &Request) -> Result<(), TrainError> {
        let mut sent = self.requests_sent.lock();
        let number = sent.entry(to).or_default();
        *number += 1;
        batch.peers.send(to, Address::Request { number: *number - 1 }, vec![encode(request)])
    }

    /// Serves the replicas of this host's spans and of their neighbours, until it is dropped.
    pub async fn listen(&self, batch: &Batch<'_>) -> Result<Infallible, TrainError> {
        let is_near = |span: usize| self.own_spans().any(|own| own.abs_diff(span) <= 1);
        let near = self.spans.iter().enumerate().filter(|&(span, _)| is_near(span));
        let mut ranks = Vec::from_iter(near.flat_map(|(_, span)| &span.replicas).map(|it| it.rank));
        ranks.push(batch.context.rank);
        ranks.sort_unstable();
        ranks.dedup();
        select_all(ranks.into_iter().map(|from| Box::pin(self.listen_to(batch, from)))).await.0
    }

    async fn listen_to(&self, batch: &Batch<'_>, from: usize) -> Result<Infallible, TrainError> {
        let (peers, mut next) = (&batch.peers, NextRequest { peers: &batch.peers, from, number: 0 });
        loop {
            match peers.receive_value(from, Address::Request { number: next.number }).await? {
                Request::Offer { at, attempt, terms } => {
                    let bid = self.bid(batch, at).ok_or_else(|| garbled(from))?;
                    let takes = bid.has_room && [Terms::Always, Terms::AsBid(bid.taken)].contains(&terms);
                    if takes {
                        self.take(batch, at, from)?;
                    }
                    peers.send(from, Address::Bid { at, attempt }, vec![encode(&(!takes).then_some(bid))])?;
                }
                Request::Holds(at) => self.directory.note_holder(peers, at, from)?,
                Request::Progress(at, progress) => {
                    self.directory.forward(peers, at, Address::Progress(at), progress)?
                }
                Request::Last { span } => {
                    self.spans.get(span).ok_or_else(|| garbled(from))?.last_ones.add_permits(1)
                }
            }
            next.number += 1;
        }
    }
}
