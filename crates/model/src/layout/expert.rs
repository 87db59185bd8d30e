//! The tensors of a routed expert, and their places in those of a model folder.
//!
//! Invariant: in its vector an expert of every family has its gate, up and down matrices as `[out, in]`, and then any biases
//! in the same order. A family that is published otherwise is converted on the way in and out, one expert at a time.

use super::{Layout, ModelLayout, Role, Tensor, TensorPart};
use crate::families::Stacking;
use crate::{ChunkId, ModelConfig};

/// The tensors in which transformers stacks a layer's routed experts once it has loaded them.
pub(super) const STACKED: [&str; 2] = ["gate_up_proj", "down_proj"];
/// So many rows are transposed together, which keeps their lines in the cache.
const BAND_ROWS: usize = 32;

impl Layout {
    pub(super) fn of_expert(config: &ModelConfig) -> Self {
        let (names, width, hidden) = (&config.family().class().tensors, config.expert_width, config.hidden);
        let mut expert = Self::default();
        if matches!(names.stacking, Stacking::None | Stacking::Modules) {
            expert.push_swiglu("", names.expert, [width, hidden], Role::ExpertOutput);
            return expert;
        }
        let gate_or_up = (STACKED[0], Role::Projection, [width, hidden]);
        let matrices = [gate_or_up, gate_or_up, (STACKED[1], Role::ExpertOutput, [hidden, width])];
        for (name, role, shape) in matrices {
            expert.push_named(format!("experts.{name}"), role, &shape);
        }
        for (name, _, [outputs, _]) in matrices.into_iter().filter(|_| config.has_biases_throughout()) {
            expert.push_named(format!("experts.{name}_bias"), Role::Bias, &[outputs]);
        }
        expert
    }
}

impl ModelLayout {
    /// Gives the `part` that is one of an expert's tensors its place among those of its layer.
    pub(super) fn place_in_layer(&self, expert: usize, tensor: &Tensor, part: &mut TensorPart) {
        if self.names.stacking == Stacking::None {
            return part.name = format!("experts.{expert}.{}", part.name);
        }
        let joined = Vec::from_iter(self.expert.tensors.iter().filter(|it| it.name == tensor.name));
        part.first = expert * joined.len() * tensor.range.len() + tensor.range.start - joined[0].range.start;
        part.shape[0] *= joined.len();
        if self.interleaves_gate_and_up() {
            part.shape.reverse();
        }
        part.shape.insert(0, self.experts);
    }

    /// Whether a routed expert's gate and up values take turns in a model folder, and in the `B` of their adapter.
    pub(crate) fn interleaves_gate_and_up(&self) -> bool {
        self.names.stacking == Stacking::TransposedParameters
    }

    /// Turns a chunk's weights into the values of its [parts](Self::parts_of).
    pub fn publish(&self, chunk: ChunkId, weights: &mut [f32]) {
        self.convert(chunk, weights, |values, ours, theirs, source| values[theirs] = source[ours]);
    }

    /// The inverse of [`Self::publish`].
    pub fn unpublish(&self, chunk: ChunkId, weights: &mut [f32]) {
        self.convert(chunk, weights, |values, ours, theirs, source| values[ours] = source[theirs]);
    }

    /// `copy` gets a tensor's values, one index in our order, the same in theirs, and the values as they were.
    fn convert(&self, chunk: ChunkId, weights: &mut [f32], copy: impl Fn(&mut [f32], usize, usize, &[f32])) {
        if !(self.interleaves_gate_and_up() && matches!(chunk, ChunkId::Expert { .. })) {
            return;
        }
        for joined in self.expert.tensors.chunk_by(|a, b| a.name == b.name) {
            let (values, count, outputs) =
                (&mut weights[super::span(joined)], joined.len(), joined[0].shape[0]);
            let (source, inputs) = (values.to_vec(), joined[0].range.len() / outputs);
            for rows in trimtab_numerics::tiles(outputs, BAND_ROWS) {
                for (input, matrix) in (0..inputs).flat_map(|input| (0..count).map(move |it| (input, it))) {
                    for row in rows.clone() {
                        let ours = (matrix * outputs + row) * inputs + input;
                        copy(values, ours, (input * outputs + row) * count + matrix, &source);
                    }
                }
            }
        }
    }
}
