//! What the earlier attempts at a step have found out about its scales, so that a later generation begins at the newest attempt.
//!
//! Invariants:
//! - A host has the shifts of all chunks, whoever owns them, so any one survivor is enough.
//! - The work of an attempt is freed only by a host that knows the next one's scales.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_net::collectives::Communicator;

use super::{Lots, PassKey};
use crate::exec::{decode, encode};
use crate::state::Shift;
use crate::{TrainError, Trainer};

/// The attempts at one step that have ended with other scales.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Retries {
    pub step: u64,
    controllers: blake3::Hash,
    /// By attempt, what it has done to each chunk.
    shifts: Vec<Vec<(u32, Shift)>>,
    /// How many of them had valid sums, which were only too coarse.
    pub refinements: u32,
    /// Their microbatches that ran again, if a change has interrupted any.
    recomputed: Option<usize>,
}

impl Retries {
    /// The number of the next attempt.
    pub fn attempt(&self) -> u32 {
        self.shifts.len() as u32
    }

    /// All hosts call it together, given by rank the steps that each has retries of, with their next attempts. Each then has the longest of every step.
    pub(super) async fn agree(
        lots: &Lots,
        communicator: &Communicator,
        offered: &[Vec<(u64, u32)>],
    ) -> Result<(), TrainError> {
        let by_rank = offered.iter().enumerate();
        let mut best = Vec::from_iter(by_rank.flat_map(|(rank, it)| it.iter().map(move |&it| (it, rank))));
        best.sort_unstable_by(|one, other| other.cmp(one));
        best.dedup_by_key(|((step, _), _)| *step);
        let mut agreed = Vec::new();
        if !best.is_empty() {
            let mut own = lots.0.lock().retries.clone();
            own.retain(|it| best.contains(&((it.step, it.attempt()), communicator.rank())));
            let own: Bytes = encode(&Vec::from_iter(own.iter().map(Arc::as_ref)));
            for (rank, part) in communicator.all_gather(own).await?.iter().enumerate() {
                agreed.extend(decode::<Vec<Retries>>(rank, part)?.into_iter().map(Arc::new));
            }
        }
        lots.0.lock().retries = agreed;
        Ok(())
    }
}

impl Trainer {
    /// Gives the next step the scales of its newest attempt in any generation.
    pub(crate) async fn resume_attempts(&mut self) -> Result<Retries, TrainError> {
        let PassKey { step, controllers, .. } = self.pass_key(0, 0);
        let is_trusted = self.context.checks.confirm_step != Some(step);
        let is_it = |it: &Retries| (it.step, it.controllers) == (step, controllers);
        let Some(retries) = self.retries.extract_if(.., |it| is_it(it)).next().filter(|_| is_trusted) else {
            return Ok(Retries { step, controllers, shifts: Vec::new(), refinements: 0, recomputed: None });
        };
        tracing::debug!(step, attempt = retries.attempt(), "going on with a later attempt");
        self.state.settle().await?;
        for shifts in &retries.shifts {
            let own = shifts.iter().filter(|(chunk, _)| self.state.owned.contains_key(chunk));
            self.state.rescale(&self.context, own.cloned().collect()).await?;
        }
        self.recomputed_microbatches = retries.recomputed;
        self.forget_work_before(self.pass_key(retries.attempt(), u64::MAX));
        Ok(Arc::unwrap_or_clone(retries))
    }

    /// Ends an attempt after which this host's chunks need these `shifts`. All hosts call it together.
    pub(crate) async fn retry(
        &mut self,
        retries: &mut Retries,
        shifts: Vec<(u32, Shift)>,
    ) -> Result<(), TrainError> {
        let mut of_all = Vec::new();
        if self.context.keeper.is_some() {
            for (rank, part) in
                self.peers.communicator().all_gather(encode(&shifts)).await?.iter().enumerate()
            {
                of_all.extend(decode::<Vec<(u32, Shift)>>(rank, part)?);
            }
        }
        retries.shifts.push(of_all);
        retries.recomputed = self.recomputed_microbatches;
        if let Some(keeper) = &self.context.keeper {
            let kept = &mut keeper.lots.0.lock().retries;
            kept.retain(|it| it.step.abs_diff(retries.step) == 1);
            kept.push(Arc::new(retries.clone()));
        }
        self.forget_work_before(self.pass_key(retries.attempt(), u64::MAX));
        self.state.rescale(&self.context, shifts).await
    }

    /// Frees the lots and the shares of a step's passes before the `next`, whose results are of no more use.
    pub(crate) fn forget_work_before(&mut self, next: PassKey) {
        let is_kept = |key: PassKey| key.step != next.step || key.place() >= next.place();
        self.shares.0.retain(|it| is_kept(it.label.key));
        self.offers.retain(is_kept);
        if let Some(keeper) = &self.context.keeper {
            let kept = &mut *keeper.lots.0.lock();
            kept.parts.retain(|part| is_kept(part.label.key));
            kept.shares.retain(|held| is_kept(held.share.key));
        }
    }
}
