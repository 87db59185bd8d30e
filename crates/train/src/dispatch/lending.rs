//! What passes between an expert's holder and a host to which spill has moved some of its rows.
//!
//! For each such pair in a microbatch, the borrower says whether it needs the weights, and gets them if so. After the backward
//! pass it either returns all the sums that its shadow has, or says that it still owes them.
//!
//! Invariant: sums change their host only while a microbatch is inside the layer's gate on both, or in the reduction. So
//! the parts of a lot have them exactly once.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::sync::OnceCell;

use crate::TrainError;
use crate::batch::Batch;
use crate::error::garbled;
use crate::exec::{Address, Phase, Place, Task, encode};
use crate::replicas::{Debt, LoadedExpert};
use crate::routing::Shadow;

/// One microbatch's loans in one layer, on one host.
#[derive(Clone, Copy)]
pub(super) struct Lending<'a> {
    pub batch: &'a Batch<'a>,
    pub at: Place,
}

impl Lending<'_> {
    /// Gives the weights to the borrowers that ask for them. `shadows` is sorted by expert.
    pub async fn lend(self, shadows: &[Shadow]) -> Result<(), TrainError> {
        let mut answers = Vec::new();
        for of_expert in shadows.chunk_by(|a, b| a.expert == b.expert) {
            let packed = Arc::new(OnceCell::new());
            answers.extend(of_expert.iter().map(|&shadow| self.answer(shadow, packed.clone())));
        }
        try_join_all(answers).await.map(drop)
    }

    async fn answer(self, shadow: Shadow, packed: Arc<OnceCell<Vec<Bytes>>>) -> Result<(), TrainError> {
        let (Batch { context, peers, .. }, at, expert) = (self.batch, self.at, shadow.expert);
        let (held, borrower) = self.parties(shadow).await?;
        if !peers.receive_value::<bool>(borrower, Address::ShadowWanted { at, expert }).await? {
            return Ok(());
        }
        let weights = packed.get_or_try_init(|| context.pool.run(self.task(), move || held.pack())).await;
        let weights = weights.map_err(|error| error.on(context.rank))?;
        peers.send(borrower, Address::ShadowWeights { at, expert }, weights.clone())
    }

    /// The shadow of an expert that this host does not hold.
    pub async fn borrow(self, expert: u32) -> Result<Arc<LoadedExpert>, TrainError> {
        let (Batch { context, peers, model, .. }, at, lender) = (self.batch, self.at, self.lender(expert));
        let (cell, stays) = model.shadows[at.layer].enter(context, expert);
        let say = |is_wanted: bool| {
            peers.send(lender, Address::ShadowWanted { at, expert }, vec![encode(&is_wanted)])
        };
        let mut has_asked = false;
        let fetch = async {
            has_asked = true;
            say(true)?;
            let parts = peers.receive(lender, Address::ShadowWeights { at, expert }).await?;
            let (engine, chunks) = (context.engine.clone(), context.chunks.clone());
            let keep = stays && context.placement.parallelism.memory.keep_experts_loaded;
            let load =
                move || LoadedExpert::unpack(engine, &chunks, (at.layer, expert), lender, &parts, keep);
            context.pool.run(self.task(), load).await.map(Arc::new).map_err(|error| error.on(context.rank))
        };
        let shadow = cell.get_or_try_init(|| fetch).await?.clone();
        if !has_asked {
            say(false)?;
        }
        Ok(shadow)
    }

    /// Ends this microbatch's use of a shadow, after its backward pass.
    pub async fn give_back(self, expert: u32, shadow: Arc<LoadedExpert>) -> Result<(), TrainError> {
        let (Batch { context, peers, model, .. }, at, lender) = (self.batch, self.at, self.lender(expert));
        let parts = if model.shadows[at.layer].leave(expert) {
            vec![context.pool.run(self.task(), move || shadow.pack_sums()).await]
        } else {
            model.shadows[at.layer].note(Debt { expert, borrower: context.rank, lender });
            Vec::new()
        };
        peers.send(lender, Address::ShadowGradient { at, expert }, parts)
    }

    /// The lender's side of [`Self::give_back`].
    pub async fn take_back(self, shadow: Shadow) -> Result<(), TrainError> {
        let (Batch { context, peers, model, .. }, at, expert) = (self.batch, self.at, shadow.expert);
        let (held, borrower) = self.parties(shadow).await?;
        let Some(packed) = peers.receive(borrower, Address::ShadowGradient { at, expert }).await?.pop()
        else {
            model.shadows[at.layer].note(Debt { expert, borrower, lender: context.rank });
            return Ok(());
        };
        let add = move || held.add_packed_sums(&packed);
        context.pool.run(self.task(), add).await.ok_or_else(|| garbled(borrower))
    }

    /// The expert that this host is to lend, and the rank that borrows it.
    async fn parties(self, shadow: Shadow) -> Result<(Arc<LoadedExpert>, usize), TrainError> {
        let (batch, Place { microbatch, layer }) = (self.batch, self.at);
        let held = batch.model.experts(layer).await.get(&shadow.expert).cloned();
        let borrower = batch.context.hosts_of(layer).get(shadow.borrower_ep_rank as usize);
        held.zip(borrower.map(|&rank| rank as usize))
            .ok_or_else(|| garbled(batch.token_holders.of(microbatch, layer)[0].rank))
    }

    fn lender(self, expert: u32) -> usize {
        let context = self.batch.context;
        context.holders.of_expert(context.group(), self.at.layer, expert as usize)
    }

    fn task(self) -> Task {
        self.batch.urgent(self.at.microbatch, Phase::Exchange, "spill")
    }
}
