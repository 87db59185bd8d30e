//! All that one step hands to the next, and its bytes when saved.
//!
//! Dense weights and controllers are the same on every host; an expert is held by its home alone. A piece of
//! weights is its run of the weights, then of the first moment, then of the second, as little-endian f32.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use trimtab_balance::{Controller, Shape};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_engine_native::{AdamW, Layout, Model};
use trimtab_job::Job;

use super::pieces::{Piece, Pieces};
use super::{TrainError, exported_bytes};

/// A weight and its two moments.
pub(super) const SAVED_BYTES_PER_PARAMETER: usize = 3 * size_of::<f32>();

/// A flat vector of weights with AdamW's moments.
pub(super) struct Parameters {
    pub weights: Vec<f32>,
    moments: [Vec<f32>; 2],
}

impl Parameters {
    pub fn new(weights: Vec<f32>) -> Self {
        Self { moments: [vec![0.0; weights.len()], vec![0.0; weights.len()]], weights }
    }

    fn zeros(layout: &Layout) -> Self {
        Self::new(vec![0.0; layout.parameters()])
    }

    /// On failure, gives the offset of a weight that is no longer finite.
    pub fn update(&mut self, optimizer: &AdamW, gradient: &[i64]) -> Result<(), usize> {
        let [first, second] = &mut self.moments;
        optimizer.update(gradient, &mut self.weights, first, second)
    }

    fn encoded(&self, run: Range<usize>) -> [&[u8]; 3] {
        let [first, second] = &self.moments;
        [&self.weights, first, second].map(|vector| bytemuck::cast_slice(&vector[run.clone()]))
    }

    fn decode(&mut self, run: Range<usize>, bytes: &[u8]) -> Option<()> {
        (bytes.len() == run.len() * SAVED_BYTES_PER_PARAMETER).then(|| {
            let [first, second] = &mut self.moments;
            for (vector, part) in
                [&mut self.weights, first, second].into_iter().zip(bytes.chunks(bytes.len() / 3))
            {
                bytemuck::cast_slice_mut(&mut vector[run.clone()]).copy_from_slice(part);
            }
        })
    }

    fn whole(&self) -> Range<usize> {
        0..self.weights.len()
    }
}

pub(super) struct State {
    /// The last step applied. It is also the whole position in the data.
    pub step: u64,
    pub dense: Parameters,
    /// By piece number.
    pub experts: BTreeMap<u32, Parameters>,
    /// By layer.
    pub controllers: Vec<Controller>,
}

impl State {
    /// The state before step 1.
    pub fn initial(job: &Job, model: &Model, rank: usize, hosts: usize) -> Self {
        let seed = job.spec.seed;
        let mut state = Self::without_experts(job, Parameters::new(model.initial_dense(seed)));
        for (number, piece) in Pieces::of(job).at(rank, hosts) {
            if let Piece::Expert { layer, expert } = piece {
                state.experts.insert(number, Parameters::new(model.initial_expert(seed, layer, expert)));
            }
        }
        state
    }

    /// The state after `step`, from every dense and controller piece and any of the experts.
    pub fn decode(job: &Job, step: u64, saved: &BTreeMap<u32, Bytes>) -> Result<Self, TrainError> {
        let (pieces, config) = (Pieces::of(job), &job.spec.model);
        let expert_layout = Layout::of_expert(config);
        let mut state = Self::without_experts(job, Parameters::zeros(&Layout::of_dense(config, job.vocab)));
        state.step = step;
        for (number, piece) in pieces.at(0, 1) {
            let decoded = match (piece, saved.get(&number)) {
                (Piece::Expert { .. }, None) => Some(()),
                (_, None) => return Err(missing(&pieces, number)),
                (Piece::Expert { .. }, Some(bytes)) => {
                    let expert = state.experts.entry(number).or_insert(Parameters::zeros(&expert_layout));
                    expert.decode(expert.whole(), bytes)
                }
                (Piece::Dense(run), Some(bytes)) => state.dense.decode(run, bytes),
                (Piece::Controller { .. }, _) if planted(Bug::ControllerNotRestored) => Some(()),
                (Piece::Controller { layer }, Some(bytes)) => {
                    let controller = Controller::from_bytes(&job.spec.balance, shape(job, layer), bytes);
                    controller.map(|controller| state.controllers[layer] = controller).ok()
                }
            };
            let misfit = || TrainError::BadPiece(format!("{} does not fit the job", pieces.describe(number)));
            decoded.ok_or_else(misfit)?;
        }
        Ok(state)
    }

    /// The pieces whose home is `rank`, end to end, and where each lies.
    pub fn encode(&self, pieces: Pieces, rank: usize, hosts: usize) -> (Vec<(u32, Range<usize>)>, Bytes) {
        let controllers: Vec<Vec<u8>> = self.controllers.iter().map(Controller::to_bytes).collect();
        let (mut index, mut parts, mut end) = (Vec::new(), Vec::new(), 0);
        for (number, piece) in pieces.at(rank, hosts) {
            let encoded = match piece {
                Piece::Expert { .. } => self.experts[&number].encoded(self.experts[&number].whole()),
                Piece::Dense(run) => self.dense.encoded(run),
                Piece::Controller { layer } => [&controllers[layer][..], &[], &[]],
            };
            let start = end;
            end += encoded.iter().map(|part| part.len()).sum::<usize>();
            index.push((number, start..end));
            parts.extend(encoded);
        }
        (index, parts.concat().into())
    }

    /// A hash of all that is replicated. Only one host saves each such piece, so the rest must agree with it.
    pub fn replica_hash(&self) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        for part in self.dense.encoded(self.dense.whole()) {
            hasher.update(part);
        }
        for controller in &self.controllers {
            hasher.update(&controller.to_bytes());
        }
        hasher.finalize()
    }

    /// The state before step 1, with fresh controllers.
    pub fn without_experts(job: &Job, dense: Parameters) -> Self {
        let controller = |layer| Controller::new(&job.spec.balance, shape(job, layer));
        let controllers = (0..job.spec.model.layers).map(controller).collect();
        Self { step: 0, dense, experts: BTreeMap::new(), controllers }
    }
}

pub(super) fn shape(job: &Job, layer: usize) -> Shape {
    Shape { experts: job.spec.model.experts, top_k: job.spec.model.top_k, seed: job.spec.seed, layer }
}

pub(super) fn missing(pieces: &Pieces, piece: u32) -> TrainError {
    TrainError::BadPiece(format!("{} is missing", pieces.describe(piece)))
}

/// One tensor of a model, as transformers names and shapes it.
#[derive(Clone, Debug, PartialEq)]
pub struct NamedTensor {
    /// Its full name.
    pub name: String,
    /// `[out, in]`, or `[width]`.
    pub shape: Vec<usize>,
    /// Row-major.
    pub values: Vec<f32>,
}

/// Decodes all the pieces of a saved step into the model's weights and biases.
pub fn named_tensors(job: &Job, saved: Vec<(u32, Bytes)>) -> Result<Vec<NamedTensor>, TrainError> {
    let (pieces, mut saved, mut bytes) = (Pieces::of(job), BTreeMap::from_iter(saved), Vec::new());
    for number in 0..pieces.count() {
        let piece = saved.remove(&number).ok_or_else(|| missing(&pieces, number))?;
        bytes.extend(exported_bytes(job, pieces, number, piece)?);
    }
    let mut values = bytes.as_chunks().0.iter().map(|value| f32::from_le_bytes(*value));
    let cut = |(name, shape): (String, Vec<usize>)| NamedTensor {
        name,
        values: values.by_ref().take(shape.iter().product()).collect(),
        shape,
    };
    Ok(trimtab_weights::tensors(&job.spec.model, job.vocab).into_iter().map(cut).collect())
}
