//! The layers, each with its backward pass. This file joins them into one decoder layer.
//!
//! `d_x` is the gradient of the summed loss with respect to `x`.

mod attention;
mod attention_head;
mod embedding;
mod expert;
mod gates;
mod head;
mod heads;
mod latent;
mod linear;
mod norm;
mod qkv;
mod rope;
mod router;
mod softmax;

use std::cell::RefCell;

pub(crate) use attention::SavedAttention;
pub(crate) use expert::ExpertPlace;
pub(crate) use head::HeadMatrix;
use linear::Run;
pub(crate) use rope::Rope;
pub(crate) use router::Choices;
use trimtab_model::{MoeGradient, PassOptions, UnitGradient};
use trimtab_numerics::{Matrix, SavedMatrix, View, ViewMut, add_scaled, dispatch};

use crate::model::Model;
use crate::weights::LayerWeights;

/// One thread's working memory. No result depends on what an earlier call left in it.
#[derive(Default)]
pub(crate) struct Scratch {
    attention: attention::Scratch,
    /// For a sequence whose attention is not kept.
    unsaved: SavedAttention,
    pub expert: expert::Scratch,
    pub head: head::Scratch,
    pub router: router::Scratch,
    /// A layer's saved hidden states.
    restored: Matrix,
    normed: Matrix,
    d_normed: Matrix,
    shared_rows: Matrix,
    d_norm_weight: Matrix,
}

/// Lends `work` a scratch of the calling thread. A task that preempts another gets a second one.
pub(crate) fn with_scratch<R>(work: impl FnOnce(&mut Scratch) -> R) -> R {
    thread_local!(static UNUSED: RefCell<Vec<Scratch>> = const { RefCell::new(Vec::new()) });
    let mut scratch = UNUSED.with_borrow_mut(Vec::pop).unwrap_or_default();
    let result = work(&mut scratch);
    UNUSED.with_borrow_mut(|unused| unused.push(scratch));
    result
}

/// What the backward pass of one layer needs of one token chunk.
pub(crate) enum SavedLayer {
    /// In an evaluation.
    Nothing,
    /// The exact input, from which the rest is recomputed.
    Input(Vec<f32>),
    Activations(Activations),
}

/// They take most of a host's memory, and so limit the microbatches in flight. All are rounded to bfloat16.
pub(crate) struct Activations {
    input_td: SavedMatrix,
    /// By sequence.
    attention: Vec<SavedAttention>,
    /// The hidden states after attention.
    middle_td: SavedMatrix,
}

impl Model {
    /// Adds attention and the shared experts or the MLP to `hidden_td`, and writes the input of the router and the experts.
    pub fn layer_forward(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        hidden_td: &mut [f32],
        normed_td: &mut [f32],
        options: PassOptions,
        scratch: &mut Scratch,
    ) -> SavedLayer {
        let saved = if options.training && !options.recompute {
            SavedLayer::Activations(self.attend_and_save(weights, document_starts_t, hidden_td, scratch))
        } else {
            let saved =
                if options.training { SavedLayer::Input(hidden_td.to_vec()) } else { SavedLayer::Nothing };
            for (starts, sequence) in document_starts_t
                .chunks(self.config.seq_len)
                .zip(hidden_td.chunks_exact_mut(self.sequence_values()))
            {
                self.attention_forward(
                    weights,
                    starts,
                    sequence,
                    &mut scratch.unsaved,
                    &mut scratch.attention,
                );
            }
            saved
        };
        let normed = ViewMut::new(normed_td, self.config.hidden);
        dispatch!(self.path(), norm::forward(&weights.expert_norm, hidden_td, normed));
        if let Some(shared) = &weights.shared {
            let outputs_td = scratch.shared_rows.flat(hidden_td.len());
            self.expert_forward(shared, normed_td, outputs_td, &mut scratch.expert);
            dispatch!(self.path(), add_scaled(hidden_td, self.config.residual_multiplier as f32, outputs_td));
        }
        saved
    }

    /// Takes `d_hidden_td` back through the router, the shared experts and attention. A dense layer has nothing `routed`.
    #[allow(clippy::too_many_arguments)]
    pub fn layer_backward(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        saved: SavedLayer,
        routed: Option<(&Choices, MoeGradient)>,
        d_hidden_td: &mut [f32],
        gradient: &mut UnitGradient,
        scratch: &mut Scratch,
    ) {
        let (hidden, offsets) = (self.config.hidden, weights.offsets);
        let saved = match saved {
            SavedLayer::Activations(activations) => activations,
            SavedLayer::Input(mut input_td) => {
                self.attend_and_save(weights, document_starts_t, &mut input_td, scratch)
            }
            SavedLayer::Nothing => unreachable!("an evaluation has no backward pass"),
        };
        let (values, attention) = (d_hidden_td.len(), saved.attention);
        let middle_td = scratch.restored.flat(values);
        saved.middle_td.read(self.path(), 0, ViewMut::new(middle_td, hidden));
        let (normed_td, d_normed_td) = (scratch.normed.flat(values), scratch.d_normed.flat(values));
        dispatch!(
            self.path(),
            norm::forward(&weights.expert_norm, middle_td, ViewMut::new(normed_td, hidden))
        );
        if let Some((choices, moe)) = routed {
            let d_router =
                self.router_backward(weights, normed_td, choices, moe, d_normed_td, &mut scratch.router);
            gradient.add(offsets.stage, offsets.router, hidden, d_router.view());
            if let Some(offset) =
                offsets.router_input.filter(|_| self.config.router_projection || moe.bias_e.is_some())
            {
                let mut sums = moe
                    .bias_e
                    .map_or(Vec::new(), |bias_e| self.logit_offset_sums(bias_e, &choices.scores_tk));
                let start = offset - sums.len();
                sums.extend(self.router_input_sum(normed_td));
                gradient.add(offsets.stage, start, sums.len(), View::new(&sums, sums.len()));
            }
        } else {
            d_normed_td.fill(0.0);
        }
        if let Some(shared) = &weights.shared {
            let (d_rows_td, gates_t) = (
                scratch.shared_rows.flat(values),
                &mut vec![self.config.residual_multiplier as f32; values / hidden],
            );
            d_rows_td.copy_from_slice(d_hidden_td);
            let place = ExpertPlace { gradient, vector: offsets.stage, offset: offsets.shared };
            self.expert_backward(shared, normed_td, d_rows_td, gates_t, place, &mut scratch.expert);
            dispatch!(self.path(), add_scaled(d_normed_td, 1.0, d_rows_td));
        }
        let (mut d_weight, d_normed) =
            (scratch.d_norm_weight.zeroed(1, hidden), View::new(d_normed_td, hidden));
        dispatch!(
            self.path(),
            norm::backward(&weights.expert_norm, middle_td, d_normed, d_hidden_td, d_weight.row_mut(0))
        );
        gradient.add(offsets.stage, offsets.expert_norm, hidden, d_weight.view());
        let input_td = scratch.restored.flat(values);
        saved.input_td.read(self.path(), 0, ViewMut::new(input_td, hidden));
        let sequences =
            input_td.chunks(self.sequence_values()).zip(d_hidden_td.chunks_mut(self.sequence_values()));
        for (index, (saved, (input_td, d_td))) in attention.iter().zip(sequences).enumerate() {
            let run = Run::new(index, attention.len());
            self.attention_backward(weights, run, input_td, saved, d_td, gradient, &mut scratch.attention);
        }
    }

    fn attend_and_save(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        hidden_td: &mut [f32],
        scratch: &mut Scratch,
    ) -> Activations {
        let input_td = self.save_rows(hidden_td);
        let attend = |(starts, sequence)| {
            let mut saved = SavedAttention::default();
            self.attention_forward(weights, starts, sequence, &mut saved, &mut scratch.attention);
            saved
        };
        let sequences = document_starts_t
            .chunks(self.config.seq_len)
            .zip(hidden_td.chunks_exact_mut(self.sequence_values()));
        let attention = sequences.map(attend).collect();
        Activations { input_td, attention, middle_td: self.save_rows(hidden_td) }
    }

    fn save_rows(&self, hidden_td: &[f32]) -> SavedMatrix {
        let (mut saved, rows) = (SavedMatrix::default(), View::new(hidden_td, self.config.hidden));
        saved.reshape(self.precision, rows.height(), rows.width());
        saved.write(self.path(), 0, rows);
        saved
    }

    /// The values in one sequence's hidden states.
    fn sequence_values(&self) -> usize {
        self.config.seq_len * self.config.hidden
    }
}
