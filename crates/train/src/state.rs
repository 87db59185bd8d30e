//! All that one step hands to the next, and its bytes when saved.
//!
//! Dense weights and controllers are the same on every host; an expert is held by its home alone. A piece of
//! weights is its run of the weights, then of the first moment, then of the second, as little-endian f32.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use crc32c::crc32c_append;
use trimtab_balance::{Controller, Shape};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_engine_native::{AdamW, Layout, Model};
use trimtab_job::Job;

use super::pieces::{Piece, Pieces};
use super::{TrainError, exported_bytes};

/// A weight and its two moments.
pub(super) const SAVED_BYTES_PER_PARAMETER: usize = 3 * size_of::<f32>();

const UPDATE_BLOCK: usize = 2048;

/// Pieces, and where each lies.
type Index = Vec<(u32, Range<usize>)>;

/// Guards state in memory. CRC-32C finds every flipped bit, and every burst of up to 32.
fn checksum(bytes: &[u8]) -> u32 {
    crc32c::crc32c(bytes)
}

/// A flat vector of weights with AdamW's moments.
pub(super) struct Parameters {
    pub weights: Vec<f32>,
    moments: [Vec<f32>; 2],
    /// Of the weights and each moment, as they were last written.
    checksums: [u32; 3],
}

impl Parameters {
    pub fn new(weights: Vec<f32>) -> Self {
        Self { moments: [vec![0.0; weights.len()], vec![0.0; weights.len()]], weights, checksums: [0; 3] }
    }

    fn zeros(layout: &Layout) -> Self {
        Self::new(vec![0.0; layout.parameters()])
    }

    /// On failure, gives the offset of a weight that is no longer finite.
    pub fn update(&mut self, optimizer: &AdamW, gradient: &[i64]) -> Result<(), usize> {
        // Both checksums are taken from a scratch block, so that the vectors are not unguarded for an instant.
        let (mut before, mut after, mut outcome) = ([0; 3], [0; 3], Ok(()));
        let mut scratch = [[0.0; UPDATE_BLOCK]; 3];
        for (start, gradient) in (0..).step_by(UPDATE_BLOCK).zip(gradient.chunks(UPDATE_BLOCK)) {
            let [first, second] = &mut self.moments;
            let vectors =
                [&mut self.weights, first, second].map(|vector| &mut vector[start..][..gradient.len()]);
            let mut blocks = scratch.each_mut().map(|block| &mut block[..gradient.len()]);
            for ((block, vector), sum) in blocks.iter_mut().zip(&vectors).zip(&mut before) {
                block.copy_from_slice(vector);
                *sum = crc32c_append(*sum, bytemuck::cast_slice(block));
            }
            let [weights, first, second] = &mut blocks;
            outcome =
                outcome.and(optimizer.update(gradient, weights, first, second).map_err(|at| start + at));
            for ((block, vector), sum) in blocks.iter().zip(vectors).zip(&mut after) {
                *sum = crc32c_append(*sum, bytemuck::cast_slice(block));
                vector.copy_from_slice(block);
            }
        }
        // Damage is carried over into the new checksums, so the check after the update finds it.
        self.checksums = std::array::from_fn(|part| after[part] ^ before[part] ^ self.checksums[part]);
        outcome
    }

    fn is_intact(&self) -> bool {
        self.encoded(self.whole()).map(checksum) == self.checksums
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

    /// Takes the first checksums.
    pub fn seal(&mut self) {
        for parameters in self.experts.values_mut().chain([&mut self.dense]) {
            parameters.checksums = parameters.encoded(parameters.whole()).map(checksum);
        }
    }

    /// Fails if any weight or moment has changed other than by an update.
    pub fn verify(&self, pieces: Pieces, rank: usize) -> Result<(), TrainError> {
        let what = match self.experts.iter().find(|(_, expert)| !expert.is_intact()) {
            Some((&piece, _)) => pieces.describe(piece),
            None if !self.dense.is_intact() => "the dense state".into(),
            None => return Ok(()),
        };
        Err(TrainError::Corrupt { rank, what })
    }

    /// The pieces whose home is `rank`, end to end, where each lies, and the hash of each at its source.
    pub fn encode(&self, pieces: Pieces, rank: usize, hosts: usize) -> (Index, Vec<blake3::Hash>, Vec<u8>) {
        let controllers: Vec<Vec<u8>> = self.controllers.iter().map(Controller::to_bytes).collect();
        let (mut index, mut hashes, mut parts, mut end) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for (number, piece) in pieces.at(rank, hosts) {
            let encoded = match piece {
                Piece::Expert { .. } => self.experts[&number].encoded(self.experts[&number].whole()),
                Piece::Dense(run) => self.dense.encoded(run),
                Piece::Controller { layer } => [&controllers[layer][..], &[], &[]],
            };
            let start = end;
            end += encoded.iter().map(|part| part.len()).sum::<usize>();
            index.push((number, start..end));
            hashes.push(
                encoded
                    .iter()
                    .fold(&mut blake3::Hasher::new(), |hasher, part| hasher.update(part))
                    .finalize(),
            );
            parts.extend(encoded);
        }
        (index, hashes, parts.concat())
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
