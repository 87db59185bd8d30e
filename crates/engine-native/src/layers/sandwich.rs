//! The half of Gemma's layer that follows attention. For its input `x`, and norms `N` that each have their own weights:
//!
//! `(x + N(N(mlp(N(x))) + N(experts(N(x))))) * layer_factor`, where the router reads a fourth `N(x)`.
//!
//! So the experts' output is not simply added, and its gradient is not the hidden states'. Both outputs wait in [`Outputs`].
//!
//! Invariant: the gradient that the experts were given is computed again in the backward pass, and must be the same.

use std::sync::{Arc, OnceLock};

use trimtab_model::{MoeGradient, SandwichOffsets, UnitGradient};
use trimtab_numerics::{
    Checksum, MACS_PER_VALUE, Matrix, SavedMatrix, View, ViewMut, dispatch, expect_intact, scale, share,
    share_in_turns, values_twice, with_room, write_twice,
};

use super::expert::ExpertPlace;
use super::router::{Choices, RouterBackward};
use super::tile::{Tile, copy};
use super::token_sums::{LEAD_TILES, VectorSum};
use super::{ChunkRoom, SavedTile};
use crate::loader::Loader;
use crate::model::Model;
use crate::waiting::{Checksummed, add_parts};
use crate::weights::{ExpertWeights, LayerWeights, Norm};

/// The weights of [`SandwichOffsets`], and the MLP.
pub(crate) struct Sandwich {
    offsets: SandwichOffsets,
    pub(super) after_attention: Norm,
    before: [Norm; 2],
    /// The second of those with the router's constant factor.
    to_router: Norm,
    mlp: ExpertWeights,
    closing: Arc<Closing>,
}

/// Those that a pass needs in the calls that are given no weights.
struct Closing {
    after: [Norm; 3],
    expert_factors: Vec<f32>,
    layer_factor: f32,
}

/// What one token chunk has of one such layer.
pub(crate) struct Outputs {
    closing: Arc<Closing>,
    /// The router's input, until the layer ends.
    router_td: Vec<f32>,
    /// For each tile, the MLP's output and the experts'.
    tiles: Vec<[SavedMatrix; 2]>,
    /// The MLP's gate and up values, if they are kept. They bring their own checksums.
    kept: Vec<Vec<f32>>,
    d_experts_td: OnceLock<Vec<f32>>,
}

#[derive(Default)]
struct TileRoom([Matrix; 5]);

/// What the router's norm is also multiplied by.
fn router_factor(model: &Model) -> f32 {
    1.0 / (model.config.hidden as f32).sqrt()
}

impl Sandwich {
    pub fn load(
        loader @ Loader { model, parameters, .. }: Loader,
        offsets: SandwichOffsets,
        mlp: ExpertWeights,
    ) -> Self {
        let norm = |offset| Norm::load(loader, offset, model.config.hidden);
        let mut to_router = norm(offsets.before[1]);
        to_router.weight.iter_mut().for_each(|it| *it *= router_factor(model));
        let closing = Closing {
            after: offsets.after.map(norm),
            expert_factors: parameters.part(offsets.expert_factors, model.config.experts),
            layer_factor: parameters.part(offsets.layer_factor, 1)[0],
        };
        let (after_attention, before) = (norm(offsets.after_attention), offsets.before.map(norm));
        Self { offsets, after_attention, before, to_router, mlp, closing: Arc::new(closing) }
    }

    pub fn add_to(&self, checksum: &mut Checksum) {
        let norms = self.before.iter().chain([&self.after_attention, &self.to_router]);
        norms.for_each(|norm| checksum.add(&norm.weight));
        self.mlp.add_to(checksum);
        self.closing.add_to(checksum);
    }
}

impl Closing {
    fn add_to(&self, checksum: &mut Checksum) {
        self.after.iter().for_each(|norm| checksum.add(&norm.weight));
        checksum.add(&self.expert_factors);
        checksum.add(&[self.layer_factor]);
    }
}

impl Checksummed for Outputs {
    fn add_to(&self, checksum: &mut Checksum) {
        self.closing.add_to(checksum);
        self.router_td.add_to(checksum);
        add_parts(self.tiles.as_flattened(), |it| it.held_bytes(), |it, sum| it.add_to(sum), checksum);
    }
}

impl Outputs {
    /// Begins with the hidden states after attention, and runs the MLP. It `keeps` its gate and up values if the model does.
    pub fn new(model: &Model, weights: &Sandwich, hidden_td: &mut [f32], keeps: bool) -> Self {
        let (hidden, values) = (model.config.hidden, hidden_td.len());
        let (mut router_td, tiles) = (vec![0.0; values], model.tiles_of(values / hidden));
        let mut tiles = Vec::from_iter(tiles.map(|_| <([SavedMatrix; 2], Vec<Vec<f32>>)>::default()));
        let by_tile = model.by_tile(hidden_td).zip(model.by_tile(&mut router_td)).zip(&mut tiles);
        share(
            3 * values * weights.mlp.width,
            by_tile,
            |(((tile, hidden_td), (_, router_td)), ([saved, _], kept))| {
                with_room(|TileRoom([normed, outputs, ..])| {
                    let (inputs, [normed_td, outputs_td]) =
                        (View::new(hidden_td, hidden), [normed, outputs].map(|it| it.flat(hidden_td.len())));
                    weights.to_router.forward(model, inputs, ViewMut::new(router_td, hidden));
                    weights.before[0].forward(model, inputs, ViewMut::new(normed_td, hidden));
                    *kept = model.expert_forward(
                        &weights.mlp,
                        normed_td,
                        outputs_td,
                        keeps && model.keeps_shared,
                    );
                    saved.reshape(model.precision, tile.height(), hidden);
                    saved.write(model.path(), 0, View::new(outputs_td, hidden));
                });
            },
        );
        let (tiles, kept): (_, Vec<_>) = tiles.into_iter().unzip();
        let kept = kept.into_iter().flatten().collect();
        Self { closing: weights.closing.clone(), router_td, tiles, kept, d_experts_td: OnceLock::new() }
    }

    pub fn router_inputs(&self) -> &[f32] {
        &self.router_td
    }

    /// Multiplies a value of each assignment by its expert's factor.
    pub fn by_experts(&self, choices: &Choices, values_tk: &[f32]) -> Vec<f32> {
        let factors_tk =
            choices.experts_tk.iter().map(|&expert| self.closing.expert_factors[expert as usize]);
        values_twice(|| {
            values_tk.iter().zip(factors_tk.clone()).map(|(value, factor)| value * factor).collect()
        })
    }

    /// Ends the layer with the routed experts' output.
    pub fn close(&mut self, model: &Model, hidden_td: &mut [f32], experts_td: &[f32]) {
        let (closing, hidden) = (&self.closing, model.config.hidden);
        self.router_td = Vec::new();
        share(
            hidden_td.len() * MACS_PER_VALUE,
            model.by_tile(hidden_td).zip(&mut self.tiles),
            |((tile, hidden_td), saved)| {
                saved[1].reshape(model.precision, tile.height(), hidden);
                saved[1].write(model.path(), 0, View::new(experts_td, hidden).rows(model.tokens_of(&tile)));
                with_room(|TileRoom(rooms)| {
                    let [mut mlp, mut experts, mut sum, mut rows, _] =
                        rooms.each_mut().map(|it| it.shaped(tile.height(), hidden));
                    closing.join(model, saved, [&mut mlp, &mut experts, &mut sum, &mut rows]);
                    closing.after[2].forward(model, sum.view(), rows.view_mut());
                    model.add_scaled(rows.view_mut(), 1.0, View::new(hidden_td, hidden));
                    model.write_scaled(ViewMut::new(hidden_td, hidden), closing.layer_factor, rows.view());
                });
                model.round_tile(hidden_td);
            },
        );
    }

    /// The gradient of the routed experts' output, given that of the layer's.
    pub fn d_experts(&self, model: &Model, d_hidden_td: &[f32]) -> &[f32] {
        self.d_experts_td.get_or_init(|| {
            let (hidden, mut d_experts_td) = (model.config.hidden, vec![0.0; d_hidden_td.len()]);
            let unused = [(); 3].map(|()| VectorSum::new(hidden));
            share_in_turns(
                d_hidden_td.len() * MACS_PER_VALUE,
                model.by_tile(&mut d_experts_td).zip(&self.tiles),
                |((tile, d_td), saved), turn| {
                    turn.limit_lead(LEAD_TILES);
                    let d_hidden = View::new(d_hidden_td, hidden);
                    self.closing.backward(
                        model,
                        (&tile, saved),
                        d_hidden.rows(model.tokens_of(&tile)),
                        &unused,
                        |[.., d_experts]| {
                            copy(d_experts, ViewMut::new(d_td, hidden));
                        },
                    );
                },
            );
            d_experts_td
        })
    }
}

impl Closing {
    /// Reads a tile's two outputs, and writes the sum of their norms.
    fn join(&self, model: &Model, saved: &[SavedMatrix; 2], [mlp, experts, sum, room]: [&mut ViewMut; 4]) {
        saved[0].read(model.path(), 0, mlp.view_mut());
        saved[1].read(model.path(), 0, experts.view_mut());
        self.after[0].forward(model, mlp.view(), sum.view_mut());
        self.after[1].forward(model, experts.view(), room.view_mut());
        model.add_scaled(sum.view_mut(), 1.0, room.view());
    }

    /// Adds a tile to the norms' gradients, and lends `take` those of the layer's input as a term, and of the two outputs.
    fn backward(
        &self,
        model: &Model,
        (tile, saved): (&Tile, &[SavedMatrix; 2]),
        d_hidden: View,
        d_norms: &[VectorSum; 3],
        take: impl FnOnce([View; 3]),
    ) {
        with_room(|TileRoom(rooms)| {
            let [mut mlp, mut experts, mut sum, mut d_term, mut d_sum] =
                rooms.each_mut().map(|it| it.shaped(tile.height(), d_hidden.width()));
            self.join(model, saved, [&mut mlp, &mut experts, &mut sum, &mut d_term]);
            model.write_scaled(d_term.view_mut(), self.layer_factor, d_hidden);
            let backward = |norm: usize, inputs: [View; 2], d_inputs: &mut ViewMut| {
                (0..tile.height()).for_each(|row| d_inputs.row_mut(row).fill(0.0));
                self.after[norm].tile_backward(model, tile, inputs, d_inputs.view_mut(), &d_norms[norm]);
            };
            backward(2, [sum.view(), d_term.view()], &mut d_sum);
            // Each gradient takes the place of what is no longer needed.
            let mut d_mlp = sum;
            backward(0, [mlp.view(), d_sum.view()], &mut d_mlp);
            let mut d_experts = mlp;
            backward(1, [experts.view(), d_sum.view()], &mut d_experts);
            take([d_term.view(), d_mlp.view(), d_experts.view()]);
        });
    }
}

impl Model {
    /// `scaled = factor * rows`.
    pub(super) fn write_scaled(&self, scaled: ViewMut, factor: f32, rows: View) {
        write_twice([scaled], |[mut scaled]| {
            for row in 0..rows.height() {
                dispatch!(self.path(), scale(rows.row(row), factor, scaled.row_mut(row)));
            }
        });
    }

    /// Takes `d_hidden_td` back to the output of attention.
    pub(super) fn sandwich_backward(
        &self,
        weights: &LayerWeights,
        (saved, outputs): (&[SavedTile], Outputs),
        (choices, moe): (&Choices, MoeGradient),
        d_hidden_td: &mut [f32],
        gradient: &UnitGradient,
        room: &mut ChunkRoom,
    ) {
        let (sandwich, stage) = (weights.sandwich.as_ref().expect("it has outputs"), weights.offsets.stage);
        let (hidden, values, offsets) = (self.config.hidden, d_hidden_td.len(), sandwich.offsets);
        let (d_after, d_mlp_td) = ([(); 3].map(|()| VectorSum::new(hidden)), room.d_shared.flat(values));
        let tiles = self.by_tile(d_hidden_td).zip(self.by_tile(d_mlp_td)).zip(&outputs.tiles);
        share_in_turns(
            values * MACS_PER_VALUE,
            tiles,
            |(((tile, d_hidden_td), (_, d_mlp_td)), saved), turn| {
                turn.limit_lead(LEAD_TILES);
                let d_layer = d_hidden_td.to_vec();
                outputs.closing.backward(
                    self,
                    (&tile, saved),
                    View::new(&d_layer, hidden),
                    &d_after,
                    |[d_term, d_mlp, d_experts]| {
                        copy(d_term, ViewMut::new(d_hidden_td, hidden));
                        copy(d_mlp, ViewMut::new(d_mlp_td, hidden));
                        let given = outputs
                            .d_experts_td
                            .get()
                            .map(|it| it[self.tokens_of(&tile).start * hidden..].chunks(hidden));
                        let bits = bytemuck::cast_slice::<f32, u32>;
                        expect_intact(
                            (0..tile.height())
                                .zip(given.into_iter().flatten())
                                .all(|(row, it)| bits(it) == bits(d_experts.row(row))),
                        );
                    },
                );
            },
        );
        let normed_td = self.norm_again(&sandwich.before[0], saved, room.normed.flat(values));
        let place = ExpertPlace {
            gradients: std::slice::from_ref(gradient),
            unit_rows: None,
            vector: stage,
            offset: weights.offsets.shared,
        };
        let inputs = (normed_td, (!outputs.kept.is_empty()).then_some(&outputs.kept[..]));
        self.expert_backward(
            &sandwich.mlp,
            inputs,
            d_mlp_td,
            &mut vec![1.0; values / hidden],
            place,
            &mut room.shared,
        );

        let gates_tk = self.gates(&choices.scores_tk);
        let d_factors = values_twice(|| {
            let mut d_factors = vec![0.0; self.config.experts];
            let terms = choices.experts_tk.iter().zip(&gates_tk).zip(moe.d_gates_tk);
            terms.for_each(|((&expert, gate), d_gate)| d_factors[expert as usize] += gate * d_gate);
            d_factors
        });
        gradient.add(stage, offsets.expert_factors, d_factors.len(), View::one_row(&d_factors));
        let (d_gates_tk, zeros_td) = (&outputs.by_experts(choices, moe.d_gates_tk), &vec![0.0; values]);
        let router_td = self.norm_again(&sandwich.to_router, saved, room.normed.flat(values));
        let router = RouterBackward::new(
            self,
            weights,
            router_td,
            (choices, MoeGradient { d_inputs_td: zeros_td, d_gates_tk, ..moe }),
        );
        let d_before = [(); 3].map(|()| VectorSum::new(hidden));
        share_in_turns(
            values * MACS_PER_VALUE,
            self.by_tile(d_hidden_td).zip(saved),
            |((tile, d_hidden_td), saved), turn| {
                turn.limit_lead(LEAD_TILES);
                with_room(|TileRoom(rooms)| {
                    let (tokens, [middle_td, d_scaled_td, d_router_td, ..]) =
                        (self.tokens_of(&tile), rooms.each_mut().map(|it| it.flat(d_hidden_td.len())));
                    saved.middle.read(self.path(), 0, ViewMut::new(middle_td, hidden));
                    router.write_d_normed(tokens.clone(), d_scaled_td);
                    self.write_scaled(
                        ViewMut::new(d_router_td, hidden),
                        router_factor(self),
                        View::new(d_scaled_td, hidden),
                    );
                    let own = tokens.start * hidden..tokens.end * hidden;
                    let d_outputs = [&d_mlp_td[own.clone()], d_router_td, &moe.d_inputs_td[own]];
                    for ((norm, d_outputs), d_norm) in
                        sandwich.before.iter().chain([&weights.expert_norm]).zip(d_outputs).zip(&d_before)
                    {
                        let rows = [middle_td, d_outputs].map(|it| View::new(it, hidden));
                        norm.tile_backward(self, &tile, rows, ViewMut::new(d_hidden_td, hidden), d_norm);
                    }
                });
            },
        );
        let places = offsets.after.into_iter().chain(offsets.before).chain([weights.offsets.expert_norm]);
        d_after.into_iter().chain(d_before).zip(places).for_each(|(sum, at)| sum.finish(stage, at, gradient));
        if self.trains((stage, weights.offsets.router)) {
            router.add_gradient(gradient);
        }
    }
}
