//! Another replica of the first span repeats a visit of one that is slow or gone, and gets its gradient.
//!
//! The first span holds the whole window, so at the end of a step a slow replica of it would work alone for long. Its inputs are
//! only tokens, which any replica can read, and most of its gradients are still waiting for credit in the second span.
//!
//! Invariant: the host that has the gradient decides, and sends it to one replica only. The other has then added nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use super::Dealing;
use super::ledger::Run;
use super::offers::{BIDDERS_MAX, Offer, Terms};
use crate::TrainError;

/// A gradient that waits for credit asks for bids so often.
const BIDS_INTERVAL: Duration = Duration::from_secs(1);
/// A repeat costs a forward pass, so it goes only to a replica with so many times less work ahead of it.
const QUEUE_RATIO_MIN: f64 = 3.0;
/// The attempts are numbered apart from those by which the run was first dealt.
const FIRST_ATTEMPT: usize = 1 << 30;

/// The search for a replica that will repeat one run's first visit.
pub(super) struct Search<'a> {
    dealing: &'a Dealing,
    run: Run,
    /// The replica that has the visit.
    holder: usize,
    attempt: usize,
}

impl<'a> Search<'a> {
    pub fn new(dealing: &'a Dealing, run: Run, holder: usize) -> Self {
        Self { dealing, run, holder, attempt: FIRST_ATTEMPT }
    }

    fn offer(&mut self, terms: Terms) -> Offer {
        self.attempt += 1;
        Offer { run: self.run, span: 0, attempt: self.attempt, terms, is_repeat: true }
    }

    /// Waits for a replica that would be done far sooner than the holder. It may be cancelled.
    pub async fn quicker(&mut self) -> Result<(usize, Terms), TrainError> {
        loop {
            sleep(BIDS_INTERVAL).await;
            if let Some(found) = self.candidate().await? {
                return Ok(found);
            }
        }
    }

    /// A holder that gives no bid is frozen or gone.
    pub async fn candidate(&mut self) -> Result<Option<(usize, Terms)>, TrainError> {
        let (dealing, holder, mut bids) = (self.dealing, self.holder, BTreeMap::new());
        let replicas = &dealing.spans[0].replicas;
        let in_turn = replicas.iter().map(|it| it.rank).cycle();
        let in_turn =
            in_turn.skip((self.run.microbatch + self.attempt) % replicas.len()).take(replicas.len());
        let others = in_turn.filter(|&rank| rank != holder && !dealing.is_gone(rank));
        let mut ranks = Vec::from_iter(others.take(BIDDERS_MAX - 1));
        if ranks.is_empty() {
            return Ok(None);
        }
        ranks.extend((!dealing.is_gone(holder)).then_some(holder));
        dealing.collect_bids(&ranks, self.offer(Terms::Never), &mut bids).await?;
        let holders_queue_s = bids.remove(&holder).map(|bid| bid.queue_s);
        let best = bids.into_iter().min_by_key(|(_, bid)| bid.rank(0.0)).filter(|(_, bid)| {
            let gains = |queue_s| bid.excess_rows == 0.0 && QUEUE_RATIO_MIN * bid.queue_s < queue_s;
            bid.has_room && holders_queue_s.is_none_or(gains)
        });
        Ok(best.map(|(rank, bid)| {
            (rank, if holders_queue_s.is_some() { Terms::AsBid(bid.taken) } else { Terms::IfRoom })
        }))
    }

    /// Whether `rank` has taken the visit, or was lost while it might have.
    pub async fn hand_to(&mut self, rank: usize, terms: Terms) -> Result<bool, TrainError> {
        let answer = self.dealing.ask(rank, self.offer(terms)).await;
        Ok(self.dealing.peers.unless_out(answer)?.flatten().is_none())
    }
}
