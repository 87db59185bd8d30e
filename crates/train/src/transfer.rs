//! Weights on their way out to a Hugging Face folder, and in from one. Moments go neither way.

use bytes::Bytes;
use trimtab_balance::Controller;
use trimtab_collectives::Lane;
use trimtab_engine_native::{Layout, hugging_face};
use trimtab_job::{InitConfig, Job, JobError};
use trimtab_weights::TensorSum;

use super::TrainError;
use super::pieces::{Piece, Pieces};
use super::state::{Parameters, SAVED_BYTES_PER_PARAMETER, State, shape};

/// Turns saved pieces into the body of an export. Those of all pieces, in order, are the values
/// of [`trimtab_weights::tensors`].
pub fn exported_bytes(job: &Job, pieces: Pieces, number: u32, saved: Bytes) -> Result<Bytes, TrainError> {
    let weights = |parameters: usize| {
        (saved.len() == parameters * SAVED_BYTES_PER_PARAMETER)
            .then(|| saved.slice(..parameters * size_of::<f32>()))
    };
    let exported = pieces.get(number).and_then(|piece| match piece {
        Piece::Expert { .. } => weights(Layout::of_expert(&job.spec.model).parameters()),
        Piece::Dense(run) => weights(run.len()),
        Piece::Controller { layer } => {
            let controller = Controller::from_bytes(&job.spec.balance, shape(job, layer), &saved).ok()?;
            Some(Bytes::copy_from_slice(bytemuck::cast_slice(controller.bias())))
        }
    });
    exported.ok_or_else(|| TrainError::BadPiece(format!("{} does not fit the job", pieces.describe(number))))
}

/// The state before step 1 of a job with `[init]`.
///
/// Each rank reads only what it holds, and together they check exactly those values against the
/// job's digest. Only rank 0's dense weights count; the first step refuses replicas that differ.
pub(super) async fn import(job: &Job, init: &InitConfig, lane: &mut Lane) -> Result<State, TrainError> {
    let (state, mut sum) = read_share(job, init, lane.rank(), lane.size())?;
    lane.all_reduce(&mut sum.0).await?;
    init.check_digest(&sum.digest())?;
    Ok(state)
}

fn read_share(
    job: &Job,
    init: &InitConfig,
    rank: usize,
    hosts: usize,
) -> Result<(State, TensorSum), JobError> {
    let config = &job.spec.model;
    let folder = init.open(config, job.vocab)?;
    let read = |prefix: &str, layout: &Layout, sum: &mut TensorSum| {
        let mut weights = Vec::with_capacity(layout.parameters());
        for tensor in layout.tensors() {
            weights.extend(folder.read(&format!("{prefix}{}", tensor.name), &tensor.shape, sum)?);
        }
        Ok::<_, JobError>(Parameters::new(weights))
    };
    let mut replicated = TensorSum::default();
    let mut state =
        State::without_experts(job, read("", &Layout::of_dense(config, job.vocab), &mut replicated)?);
    for (layer, controller) in state.controllers.iter_mut().enumerate() {
        let (name, shape) = hugging_face::bias_tensor(config, layer);
        controller.set_bias(&folder.read(&name, &shape, &mut replicated)?);
    }
    let mut sum = if rank == 0 { replicated } else { TensorSum::default() };
    for (number, piece) in Pieces::of(job).at(rank, hosts) {
        if let Piece::Expert { layer, expert } = piece {
            let prefix = hugging_face::expert_prefix(layer, expert);
            state.experts.insert(number, read(&prefix, &Layout::of_expert(config), &mut sum)?);
        }
    }
    Ok((state, sum))
}
