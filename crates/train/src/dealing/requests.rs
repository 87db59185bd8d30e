//! What a host of whole layers may be sent at any time.
//!
//! Invariants:
//! - One sender's requests are served in order.
//! - A host listens until the pass is complete. No request that comes later needs an answer.

use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::offers::Offer;
use super::steward::Report;
use super::{Dealing, LastWord, STEWARD};
use crate::TrainError;
use crate::batch::Batch;
use crate::error::garbled;
use crate::exec::{Address, encode};

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Offer(Offer),
    /// For the steward.
    Report(Report),
    /// The sender has given up its visit to the span before or after this one.
    GivenUp {
        run: u32,
        span: usize,
        is_from_above: bool,
    },
    /// The sender has used a gradient that the receiver has sent from this span.
    Used {
        span: usize,
    },
    /// From the steward: unless a host is lost, nothing more will be added to the span.
    HasAll {
        span: usize,
    },
    /// From the steward: these hosts take no more work, and hand in their shares.
    Leaving {
        ranks: Vec<usize>,
    },
    /// From the steward: every span has every microbatch, in the sums of the hosts that are not `out` or have `handed_in`.
    Complete {
        out: Vec<usize>,
        handed_in: Vec<usize>,
        /// The hosts whose samples have yet to be checked before any of those sums count.
        unchecked: Vec<usize>,
    },
    /// From the steward: since the last fault, some replica of every span has computed. The others may get no work in this pass.
    Served,
}

impl Dealing {
    pub(super) fn request(&self, to: usize, request: &Request) -> Result<(), TrainError> {
        let mut sent = self.requests_sent.lock();
        let number = sent.entry(to).or_default();
        *number += 1;
        self.peers.send(to, Address::Request { number: *number - 1 }, vec![encode(request)])
    }

    pub(super) fn report(&self, report: Report) -> Result<(), TrainError> {
        self.request(STEWARD, &Request::Report(report))
    }

    /// Serves the steward, and the replicas of this host's spans and of their neighbours. The steward serves all.
    pub async fn listen(&self, batch: &Batch<'_>) -> Result<(), TrainError> {
        let is_near = |span| self.steward.is_some() || self.own_spans().any(|own| own.abs_diff(span) <= 1);
        let near = self.spans.iter().enumerate().filter(|&(span, _)| is_near(span));
        let mut ranks = Vec::from_iter(near.flat_map(|(_, span)| &span.replicas).map(|it| it.rank));
        ranks.push(STEWARD);
        ranks.sort_unstable();
        ranks.dedup();
        let mut listeners =
            FuturesUnordered::from_iter(ranks.into_iter().map(|it| self.listen_to(batch, it)));
        while listeners.try_next().await? == Some(false) {}
        Ok(())
    }

    /// Returns true once the pass is complete, and false once that rank is out.
    async fn listen_to(&self, batch: &Batch<'_>, from: usize) -> Result<bool, TrainError> {
        let (peers, mut number) = (&self.peers, 0);
        loop {
            let received = peers.receive_value(from, Address::Request { number }).await;
            let Some(request) =
                (if from == STEWARD { Some(received?) } else { peers.unless_out(received)? })
            else {
                return Ok(false);
            };
            match (request, &self.steward) {
                (Request::Offer(offer), _) => self.answer(batch, from, offer)?,
                (Request::Report(report), Some(steward)) => steward.hear(self, from, report)?,
                (Request::GivenUp { run, span, is_from_above }, _) => {
                    self.give_up((span, run), is_from_above)
                }
                (Request::HasAll { span }, _) if span < self.spans.len() => self.close(span),
                (Request::Used { span }, _) if span < self.spans.len() => self.return_credit(span, from),
                (Request::Served, _) => {
                    batch.context.serving.finish();
                    self.open.note_served();
                }
                (Request::Leaving { ranks }, _) => self.open.note_leavers(&ranks),
                (Request::Complete { out, handed_in, unchecked }, _) => {
                    self.complete(&out, LastWord { handed_in, unchecked });
                    self.open.note_complete();
                    return Ok(true);
                }
                _ => return Err(garbled(from)),
            }
            number += 1;
        }
    }
}
