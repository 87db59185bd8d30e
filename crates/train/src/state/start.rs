//! The state that a generation starts from: drawn from the seed, imported, restored from a checkpoint, or inherited.
//!
//! Each owner reads its own chunks alone, so no host ever holds a whole model or sends one in a message.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use trimtab_balance::Controller;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::Content;
use trimtab_job::{Import, ImportSum, Routers};
use trimtab_net::collectives::Communicator;

use super::inheritance::Common;
use super::late::{Awaited, Flaw};
use super::owned::OwnedChunk;
use super::{GradientScales, Inheritance, Resident, State};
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

/// Where a trainer's state comes from.
pub enum Origin {
    /// `[init]`, or else the seed.
    Beginning,
    /// A saved step.
    Saved(Checkpoint),
    /// The previous generation. This is first polled once the trainer has all else that it needs.
    Inherited(BoxFuture<'static, Inheritance>),
}

impl From<Option<Checkpoint>> for Origin {
    fn from(saved: Option<Checkpoint>) -> Self {
        saved.map_or(Self::Beginning, Self::Saved)
    }
}

/// What one host has read, drawn or inherited.
#[derive(Default)]
pub(super) struct Share {
    /// A newcomer that owns nothing learns this from the others.
    pub common: Option<Common>,
    /// Its own, if that has been measured.
    pub speed: Option<f64>,
    pub owned: BTreeMap<u32, OwnedChunk>,
    /// Those that it owns, by layer and as they are saved.
    pub controllers: Vec<(usize, Vec<u8>)>,
    pub hashes: BTreeMap<u32, blake3::Hash>,
    pub awaited: Awaited,
    pub released: Vec<mpsc::Receiver<()>>,
}

/// What some consecutive ranks know that all must know.
#[derive(Default, Serialize, Deserialize)]
struct Knowledge {
    common: Option<Common>,
    speeds: Vec<Option<f64>>,
    controllers: Vec<(usize, Vec<u8>)>,
}

impl State {
    /// All hosts call it together. Also returns what they have agreed on, with the speeds that are known, by rank.
    pub async fn start(
        context: &Context,
        communicator: &Communicator,
        origin: Origin,
    ) -> Result<(Self, Common, Vec<Option<f64>>), TrainError> {
        let scales = |steps_done| GradientScales::after(&context.job, steps_done);
        let Share { common, speed, owned, controllers, hashes, awaited, released } = match origin {
            Origin::Saved(saved) => restore(context, scales(saved.step), saved).await?,
            Origin::Inherited(inheritance) => inheritance.await.unpack(context).await?,
            Origin::Beginning if context.job.spec.fork.is_some() => {
                return Err(TrainError::Refused("a fork can only go on from a saved step".into()));
            }
            Origin::Beginning => initialize(context, communicator, scales(0)).await?,
        };
        let all =
            pool_knowledge(communicator, &Knowledge { common, speeds: vec![speed], controllers }).await?;
        let agreed = all.common.filter(|agreed| common.is_none_or(|own| own.step == agreed.step));
        let agreed =
            agreed.ok_or_else(|| TrainError::Refused("its hosts began from different steps".into()))?;
        let state = Self {
            step: agreed.step,
            controllers: restore_controllers(context, all.controllers.into_iter().collect())?,
            owned,
            hashes,
            awaited,
            arrivals: None,
            scales: scales(agreed.step),
            released,
            is_logged: false,
            resident: Resident::default(),
            updating: None,
        };
        Ok((state, agreed, all.speeds))
    }
}

async fn restore(
    context: &Context,
    scales: GradientScales,
    mut saved: Checkpoint,
) -> Result<Share, TrainError> {
    let (engine, step) = (context.engine.clone(), saved.step);
    let mut share = Share { common: Some(Common { step, ..Common::default() }), ..Share::default() };
    let mut of_model = Vec::new();
    for chunk in context.placement.owned_by(context.rank) {
        let missing = || TrainError::BadChunk(format!("{} is missing", context.chunks.describe(chunk)));
        let (bytes, hash) =
            saved.chunks.remove(&chunk).zip(saved.hashes.remove(&chunk)).ok_or_else(missing)?;
        share.hashes.insert(chunk, hash);
        match context.chunks.get(chunk) {
            Some(Content::Controller { .. }) if blake3::hash(&bytes) != hash => {
                return Err(Flaw::Hash.of(chunk, context));
            }
            Some(Content::Controller { layer }) => share.controllers.push((layer, bytes.to_vec())),
            _ => of_model.push((chunk, context.chunks.id(chunk), bytes, hash)),
        }
    }
    let restore = move |(chunk, id, bytes, hash): (u32, _, Bytes, _)| {
        (chunk, OwnedChunk::restore(&*engine, scales, id, step, &bytes, hash))
    };
    for (chunk, restored) in context.pool.map(TASK, of_model, restore).await {
        share.owned.insert(chunk, restored.map_err(|flaw| flaw.of(chunk, context))?);
    }
    Ok(share)
}

async fn initialize(
    context: &Context,
    communicator: &Communicator,
    scales: GradientScales,
) -> Result<Share, TrainError> {
    let mut import = context.job.import(&context.opener)?;
    loop {
        // All hosts have the same sum, so they all read again or none does.
        let (share, routers) = initial_share(context, communicator, scales, import).await?;
        if routers == Routers::AsTheyAre {
            return Ok(share);
        }
        import = context.job.import(&context.opener)?.map(|it| it.with_rounded_routers(routers));
    }
}

/// With `[init]`, the hosts together check exactly the values that they have read against the job's digest.
async fn initial_share(
    context: &Context,
    communicator: &Communicator,
    scales: GradientScales,
    import: Option<Import>,
) -> Result<(Share, Routers), TrainError> {
    let (job, import) = (&context.job, import.map(Arc::new));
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
            Some(import) if import.has(id) => import.weights(id, weights).map_err(TaskError::Import),
            _ => Ok(engine.initial_weights(id, weights).map(|()| ImportSum::default())?),
        };
        OwnedChunk::initial(&*engine, scales, id, fill).map(|(owned, part)| ((chunk, owned), part))
    };
    let drawn = context.pool.try_map(TASK, of_model, draw).await.map_err(|error| error.on(context.rank))?;
    let (owned, parts): (_, Vec<ImportSum>) = drawn.into_iter().unzip();
    let mut routers = Routers::AsTheyAre;
    if let Some(import) = import {
        parts.into_iter().for_each(add);
        communicator.all_reduce(&mut sum).await?;
        routers = import.check(sum)?;
    }
    Ok((Share { common: Some(Common::default()), owned, controllers, ..Share::default() }, routers))
}

async fn pool_knowledge(communicator: &Communicator, own: &Knowledge) -> Result<Knowledge, TrainError> {
    let mut all = Knowledge::default();
    for (rank, part) in communicator.gather(encode(own)).await?.iter().flatten().enumerate() {
        let Knowledge { common, speeds, controllers } = decode(rank, part)?;
        all.common = all.common.or(common);
        all.speeds.extend(speeds);
        all.controllers.extend(controllers);
    }
    decode(0, &communicator.broadcast(encode(&all)).await?)
}

fn restore_controllers(
    context: &Context,
    saved: BTreeMap<usize, Vec<u8>>,
) -> Result<Vec<Controller>, TrainError> {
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
