//! The state that a generation starts from: drawn from the seed, imported, or restored from a checkpoint.
//!
//! Each owner reads its own chunks alone, so no host ever holds a whole model or sends one in a message.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use trimtab_balance::Controller;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::ImportSum;
use trimtab_job::placement::Content;
use trimtab_net::collectives::Communicator;

use super::owned::OwnedChunk;
use super::{GradientScales, Resident, State};
use crate::TrainError;
use crate::context::Context;
use crate::error::TaskError;
use crate::exec::{Phase, Task, URGENT, decode, encode};

const TASK: Task = Task { phase: Phase::Saving, priority: URGENT, name: "restore", index: 0 };

/// One host's part of a saved step.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    /// The step to go on from.
    pub step: u64,
    /// At least the chunks that the host owns, by number.
    pub chunks: BTreeMap<u32, Bytes>,
    /// The chunks' hashes in the manifest. They guard the bytes from when they were read until the state has its checksums.
    pub hashes: BTreeMap<u32, blake3::Hash>,
}

impl Checkpoint {
    /// For chunks that come with no hashes.
    pub fn unguarded(step: u64, chunks: BTreeMap<u32, Bytes>) -> Self {
        let hashes = chunks.iter().map(|(&chunk, bytes)| (chunk, blake3::hash(bytes))).collect();
        Self { step, chunks, hashes }
    }
}

/// What one host has read or drawn: its part of the model, and the controllers that it owns as they are saved.
type Share = (Vec<(u32, OwnedChunk)>, Vec<(usize, Vec<u8>)>);

impl State {
    /// All hosts call it together.
    pub async fn start(
        context: &Context,
        communicator: &Communicator,
        scales: GradientScales,
        saved: Option<Checkpoint>,
    ) -> Result<Self, TrainError> {
        let step = saved.as_ref().map_or(0, |saved| saved.step);
        let (owned, controllers) = match saved {
            Some(saved) => restore(context, scales, saved).await?,
            None if context.job.spec.fork.is_some() => {
                return Err(TrainError::Refused("a fork can only go on from a saved step".into()));
            }
            None => initialize(context, communicator, scales).await?,
        };
        let controllers = share_controllers(context, communicator, &controllers).await?;
        Ok(Self {
            step,
            controllers,
            owned: owned.into_iter().collect(),
            scales,
            released: None,
            is_logged: false,
            resident: Resident::default(),
        })
    }
}

async fn restore(
    context: &Context,
    scales: GradientScales,
    mut saved: Checkpoint,
) -> Result<Share, TrainError> {
    let unusable = |chunk, why| TrainError::BadChunk(format!("{} {why}", context.chunks.describe(chunk)));
    let damaged = |chunk| TrainError::Corrupt {
        rank: context.rank,
        what: format!("the restored copy of {}", context.chunks.describe(chunk)),
    };
    let (mut of_model, mut controllers) = (Vec::new(), Vec::new());
    for chunk in context.placement.owned_by(context.rank) {
        let found = saved.chunks.remove(&chunk).zip(saved.hashes.remove(&chunk));
        let (bytes, hash) = found.ok_or_else(|| unusable(chunk, "is missing"))?;
        match context.chunks.get(chunk) {
            Some(Content::Controller { .. }) if blake3::hash(&bytes) != hash => return Err(damaged(chunk)),
            Some(Content::Controller { layer }) => controllers.push((layer, bytes.to_vec())),
            _ => of_model.push((chunk, context.chunks.id(chunk), bytes, hash)),
        }
    }
    let (engine, step) = (context.engine.clone(), saved.step);
    let restore = move |(chunk, id, bytes, hash): (u32, _, Bytes, _)| {
        let owned = OwnedChunk::restore(&*engine, scales, id, step, &bytes);
        (chunk, owned, blake3::hash(&bytes) == hash)
    };
    let accept = |(chunk, owned, is_intact): (u32, Option<OwnedChunk>, bool)| match owned {
        Some(owned) if is_intact => Ok((chunk, owned)),
        Some(_) => Err(damaged(chunk)),
        None => Err(unusable(chunk, "does not fit the job")),
    };
    let restored = context.pool.map(TASK, of_model, restore).await;
    Ok((restored.into_iter().map(accept).collect::<Result<_, _>>()?, controllers))
}

/// With `[init]`, the hosts together check exactly the values that they have read against the job's digest.
async fn initialize(
    context: &Context,
    communicator: &Communicator,
    scales: GradientScales,
) -> Result<Share, TrainError> {
    let (job, import) = (&context.job, context.job.import(&context.opener)?.map(Arc::new));
    let mut sum = ImportSum::default();
    let mut add =
        |part: ImportSum| sum.iter_mut().zip(part).for_each(|(sum, word)| *sum = sum.wrapping_add(word));
    let (mut of_model, mut controllers) = (Vec::new(), Vec::new());
    for chunk in context.placement.owned_by(context.rank) {
        let Some(Content::Controller { layer }) = context.chunks.get(chunk) else {
            of_model.push((chunk, context.chunks.id(chunk)));
            continue;
        };
        let mut controller = Controller::new(&job.spec.balance, job.controller_shape(layer));
        if let Some(import) = &import {
            let (bias, part) = import.bias(layer)?;
            controller.set_bias(&bias);
            add(part);
        } else if job.spec.torch.is_some() {
            let engine = context.engine.clone();
            let bias = context.pool.run(TASK, move || engine.initial_bias(layer)).await;
            bias.map_err(|error| TaskError::from(error).on(context.rank))?
                .inspect(|it| controller.set_bias(it));
        }
        controllers.push((layer, controller.to_bytes()));
    }

    let (engine, source) = (context.engine.clone(), import.clone());
    let draw = move |(chunk, id)| {
        let fill = |weights: &mut [f32]| match &source {
            Some(import) => import.weights(id, weights).map_err(TaskError::Import),
            None => Ok(engine.initial_weights(id, weights).map(|()| ImportSum::default())?),
        };
        OwnedChunk::initial(&*engine, scales, id, fill).map(|(owned, part)| ((chunk, owned), part))
    };
    let drawn = context.pool.try_map(TASK, of_model, draw).await.map_err(|error| error.on(context.rank))?;
    let (owned, parts): (_, Vec<ImportSum>) = drawn.into_iter().unzip();
    if let Some(import) = import {
        parts.into_iter().for_each(add);
        communicator.all_reduce(&mut sum).await?;
        import.check(sum)?;
    }
    Ok((owned, controllers))
}

async fn share_controllers(
    context: &Context,
    communicator: &Communicator,
    mine: &[(usize, Vec<u8>)],
) -> Result<Vec<Controller>, TrainError> {
    let mut saved = BTreeMap::new();
    for (rank, part) in communicator.all_gather(encode(&mine)).await?.iter().enumerate() {
        saved.extend(decode::<Vec<(usize, Vec<u8>)>>(rank, part)?);
    }
    let (job, first) = (&context.job, context.chunks.controllers().start);
    let restore = |layer| {
        let shape = job.controller_shape(layer);
        if planted(Bug::ControllerNotRestored) {
            return Ok(Controller::new(&job.spec.balance, shape));
        }
        let controller =
            saved.get(&layer).and_then(|bytes| Controller::from_bytes(&job.spec.balance, shape, bytes).ok());
        let name = || context.chunks.describe(first + layer as u32);
        controller.ok_or_else(|| TrainError::BadChunk(format!("{} does not fit the job", name())))
    };
    (0..context.model().moe_layers()).map(restore).collect()
}
