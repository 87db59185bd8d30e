//! The layers, each with its backward pass. This file joins them into one decoder layer.
//!
//! `d_x` is the gradient of the summed loss with respect to `x`.

mod activation;
mod adapter;
mod attention;
mod attention_head;
mod bias;
mod delta_net;
mod embedding;
mod expert;
mod gates;
mod head;
mod heads;
mod kept;
mod latent;
mod linear;
mod matrix_gradients;
mod norm;
mod qkv;
mod rope;
mod router;
mod sandwich;
mod sigmoid_gates;
mod sinks;
mod softmax;
mod tile;
mod token_sums;

use attention_head::SavedAttention;
pub(crate) use delta_net::DeltaNet;
pub(crate) use expert::ExpertPlace;
pub(crate) use head::HeadMatrix;
pub(crate) use rope::Rope;
pub(crate) use router::Choices;
use router::RouterBackward;
pub(crate) use sandwich::{Outputs, Sandwich};
use token_sums::{LEAD_TILES, VectorSum};
use trimtab_model::{MoeGradient, PassOptions, UnitGradient};
use trimtab_numerics::{
    Checksum, MACS_PER_VALUE, Matrix, Overwriter, Rewritten, SavedMatrix, Vector, View, ViewMut, dispatch,
    for_lanes, rewrite_twice, share, share_in_turns, with_chunk_room, with_room,
};

use crate::model::Model;
use crate::waiting::{Checksummed, add_parts};
use crate::weights::{ExpertWeights, LayerWeights, Norm};

/// One thread's working memory for the engine's calls.
#[derive(Default)]
pub(crate) struct Scratch {
    pub expert: expert::Scratch,
    pub head: head::Scratch,
    pub router: router::Scratch,
}

pub(crate) fn with_scratch<R>(work: impl FnOnce(&mut Scratch) -> R) -> R {
    with_room(work)
}

/// For the backward pass of a token chunk.
#[derive(Default)]
struct ChunkRoom {
    attention: attention::ChunkRoom,
    shared: expert::Scratch,
    normed: Matrix,
    d_shared: Matrix,
}

/// Two tiles of hidden states.
#[derive(Default)]
struct TileRoom([Matrix; 2]);

/// What the backward pass of one layer needs of one token chunk.
pub(crate) enum SavedLayer {
    /// In an evaluation.
    Nothing,
    /// The exact input of each tile, from which the rest is recomputed.
    Input(Vec<Vec<f32>>),
    Activations(Activations),
}

/// They take most of a host's memory, and so limit the microbatches in flight. All are rounded to bfloat16.
pub(crate) struct Activations {
    tiles: Vec<SavedTile>,
    attention: SavedAttention,
    /// The gradient of the shared experts' input, once it has been computed ahead. It is exact.
    d_shared_td: Option<Vec<f32>>,
}

/// One tile's hidden states before and after attention, and what its shared experts keep.
#[derive(Default)]
struct SavedTile {
    input: SavedMatrix,
    middle: SavedMatrix,
    /// The shared experts' gate and up values, if they are kept. They bring their own checksums.
    shared: Vec<Vec<f32>>,
}

impl Checksummed for SavedLayer {
    fn add_to(&self, checksum: &mut Checksum) {
        match self {
            Self::Nothing => {}
            Self::Input(inputs) => {
                add_parts(inputs, |it| size_of_val(&it[..]), |it, sum| sum.add(it), checksum)
            }
            Self::Activations(Activations { tiles, attention, d_shared_td }) => {
                let parts = Vec::from_iter(tiles.iter().flat_map(|it| [&it.input, &it.middle]));
                add_parts(&parts, |it| it.held_bytes(), |it, checksum| it.add_to(checksum), checksum);
                attention.add_to(checksum);
                d_shared_td.iter().for_each(|it| it.add_to(checksum));
            }
        }
    }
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
        adds_shared: bool,
    ) -> SavedLayer {
        let (tokens, keeps) = (document_starts_t.len(), options.training && !options.recompute);
        let mut tiles = Vec::from_iter(self.by_tile(hidden_td));
        let attention = self.attention_forward(weights, document_starts_t, &tiles);
        let mut saved = Vec::from_iter(tiles.iter().map(|_| (Vec::new(), SavedTile::default())));
        let tiles = tiles.iter_mut().zip(self.by_tile(normed_td)).zip(&mut saved);
        share(
            self.projection_macs(tokens),
            tiles,
            |(((tile, hidden_td), (_, normed_td)), (input, saved))| {
                if options.training && options.recompute {
                    *input = hidden_td.to_vec();
                }
                self.add_attention(weights, &attention.heads, tile, hidden_td, keeps.then_some(saved));
                let normed = ViewMut::new(normed_td, self.config.hidden);
                weights.expert_norm.forward(self, View::new(hidden_td, self.config.hidden), normed);
                if let Some(shared) = weights.shared.as_ref().filter(|_| adds_shared) {
                    let keeps = keeps && self.keeps_shared && !weights.is_dense();
                    saved.shared = self.add_shared_to_tile(shared, normed_td, hidden_td, keeps);
                }
            },
        );
        let (inputs, tiles) = saved.into_iter().unzip();
        match options.training {
            true if keeps => SavedLayer::Activations(Activations { tiles, attention, d_shared_td: None }),
            true => SavedLayer::Input(inputs),
            false => SavedLayer::Nothing,
        }
    }

    /// What [`Self::layer_forward`] leaves out unless it `adds_shared`.
    pub fn add_shared(
        &self,
        shared: &ExpertWeights,
        normed_td: &[f32],
        hidden_td: &mut [f32],
        saved: &mut SavedLayer,
    ) {
        let macs = self.projection_macs(hidden_td.len() / self.config.hidden);
        let mut saved = match saved {
            SavedLayer::Activations(it) if self.keeps_shared => it.tiles.iter_mut(),
            _ => Default::default(),
        };
        let tiles = self.by_tile(hidden_td).map(|tile| (tile, saved.next()));
        share(macs, tiles, |((tile, hidden_td), saved)| {
            let normed_td = &normed_td[self.tokens_of(&tile).start * self.config.hidden..][..hidden_td.len()];
            let kept = self.add_shared_to_tile(shared, normed_td, hidden_td, saved.is_some());
            if let Some(saved) = saved {
                saved.shared = kept;
            }
        });
    }

    /// Returns what [`Self::expert_forward`] does.
    fn add_shared_to_tile(
        &self,
        shared: &ExpertWeights,
        normed_td: &[f32],
        hidden_td: &mut [f32],
        keeps: bool,
    ) -> Vec<Vec<f32>> {
        with_room(|TileRoom([outputs, _])| {
            let (outputs_td, factor) = (outputs.flat(hidden_td.len()), self.residual_factor);
            let kept = self.expert_forward(shared, normed_td, outputs_td, keeps);
            self.gate_shared(&shared.token_gate, normed_td, outputs_td);
            self.add_scaled_hidden(hidden_td, factor, outputs_td);
            kept
        })
    }

    /// Takes `d_hidden_td` back through the shared experts alone, and adds the result to what is `saved`.
    pub fn shared_backward_ahead(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        saved: &mut SavedLayer,
        d_hidden_td: &mut [f32],
        gradient: &UnitGradient,
    ) {
        let mut activations =
            self.activations(weights, document_starts_t, std::mem::replace(saved, SavedLayer::Nothing));
        let mut d_shared_td = vec![0.0; d_hidden_td.len()];
        with_chunk_room(|room: &mut ChunkRoom| {
            let normed_td = self.norm_again(
                &weights.expert_norm,
                &activations.tiles,
                room.normed.flat(d_hidden_td.len()),
            );
            self.shared_backward(
                weights,
                (normed_td, take_kept(&mut activations.tiles)),
                [d_hidden_td, &mut d_shared_td],
                gradient,
                &mut room.shared,
            );
        });
        activations.d_shared_td = Some(d_shared_td);
        *saved = SavedLayer::Activations(activations);
    }

    /// Takes `d_hidden_td` back through the router, the shared experts and attention. A dense layer has nothing `routed`.
    pub fn layer_backward(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        (saved, outputs): (SavedLayer, Option<Outputs>),
        routed: Option<(&Choices, MoeGradient)>,
        d_hidden_td: &mut [f32],
        gradient: &UnitGradient,
    ) {
        let Activations { mut tiles, attention, d_shared_td } =
            self.activations(weights, document_starts_t, saved);
        with_chunk_room(|room| {
            match (outputs, routed) {
                (Some(outputs), Some(routed)) => {
                    self.sandwich_backward(weights, (&tiles, outputs), routed, d_hidden_td, gradient, room)
                }
                (_, routed) => self.feed_forward_backward(
                    weights,
                    (&mut tiles, d_shared_td),
                    routed,
                    d_hidden_td,
                    gradient,
                    room,
                ),
            }
            self.attention_backward(weights, (&tiles, attention), d_hidden_td, gradient, &mut room.attention);
        });
        self.round_hidden(d_hidden_td);
    }

    fn activations(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        saved: SavedLayer,
    ) -> Activations {
        match saved {
            SavedLayer::Activations(activations) => activations,
            SavedLayer::Input(inputs) => self.recompute(weights, document_starts_t, inputs),
            SavedLayer::Nothing => unreachable!("an evaluation has no backward pass"),
        }
    }

    fn recompute(
        &self,
        weights: &LayerWeights,
        document_starts_t: &[u32],
        mut inputs: Vec<Vec<f32>>,
    ) -> Activations {
        let tokens = document_starts_t.len();
        let by_tile = Vec::from_iter(self.tiles_of(tokens).zip(inputs.iter_mut().map(Vec::as_mut_slice)));
        let attention = self.attention_forward(weights, document_starts_t, &by_tile);
        let mut tiles = Vec::from_iter(inputs.iter().map(|_| SavedTile::default()));
        let by_tile = self.tiles_of(tokens).zip(inputs).zip(&mut tiles);
        share(self.projection_macs(tokens), by_tile, |((tile, mut hidden_td), saved)| {
            self.add_attention(weights, &attention.heads, &tile, &mut hidden_td, Some(saved));
        });
        Activations { tiles, attention, d_shared_td: None }
    }

    /// The half of a layer that follows attention.
    fn feed_forward_backward(
        &self,
        weights: &LayerWeights,
        (saved, ahead_td): (&mut [SavedTile], Option<Vec<f32>>),
        routed: Option<(&Choices, MoeGradient)>,
        d_hidden_td: &mut [f32],
        gradient: &UnitGradient,
        room: &mut ChunkRoom,
    ) {
        let (hidden, offsets, norm, values) =
            (self.config.hidden, weights.offsets, &weights.expert_norm, d_hidden_td.len());
        let (normed_td, macs) =
            (self.norm_again(norm, saved, room.normed.flat(values)), values * MACS_PER_VALUE);
        let d_shared_td = ahead_td.as_deref().or_else(|| {
            let d_rows_td = weights.shared.as_ref().map(|_| room.d_shared.flat(values))?;
            let inputs = (normed_td, take_kept(saved));
            self.shared_backward(weights, inputs, [d_hidden_td, d_rows_td], gradient, &mut room.shared);
            Some(d_rows_td)
        });
        let router = routed.map(|routed| RouterBackward::new(self, weights, normed_td, routed));
        let d_norm = VectorSum::new(hidden);
        share_in_turns(macs, self.by_tile(d_hidden_td).zip(saved), |((tile, d_hidden_td), saved), turn| {
            turn.limit_lead(LEAD_TILES);
            with_room(|TileRoom(rooms)| {
                let (tokens, values) = (self.tokens_of(&tile), d_hidden_td.len());
                let [middle_td, d_normed_td] = rooms.each_mut().map(|room| room.flat(values));
                match &router {
                    Some(router) => router.write_d_normed(tokens.clone(), d_normed_td),
                    None => d_normed_td.fill(0.0),
                }
                if let Some(d_shared_td) = d_shared_td {
                    self.add_scaled_hidden(d_normed_td, 1.0, &d_shared_td[tokens.start * hidden..][..values]);
                }
                saved.middle.read(self.path(), 0, ViewMut::new(middle_td, hidden));
                let rows = [middle_td, d_normed_td].map(|it| View::new(it, hidden));
                norm.tile_backward(self, &tile, rows, ViewMut::new(d_hidden_td, hidden), &d_norm);
            });
        });
        d_norm.finish(offsets.stage, offsets.expert_norm, gradient);
        router.iter().for_each(|router| router.add_bias_gradient(gradient));
        if let Some(router) = router.filter(|_| self.trains((offsets.stage, offsets.router))) {
            router.add_gradient(gradient);
        }
    }

    /// Writes a norm of the hidden states after attention, such as the input of the router and the experts.
    fn norm_again<'a>(&self, norm: &Norm, saved: &[SavedTile], normed_td: &'a mut [f32]) -> &'a [f32] {
        share(
            normed_td.len() * MACS_PER_VALUE,
            self.by_tile(normed_td).zip(saved),
            |((_, normed_td), saved)| {
                with_room(|TileRoom([middle, _])| {
                    self.norm_saved(norm, &saved.middle, ViewMut::new(normed_td, self.config.hidden), middle);
                });
            },
        );
        normed_td
    }

    /// Writes the gradient of the shared experts' input to `d_rows_td`.
    fn shared_backward(
        &self,
        weights: &LayerWeights,
        (normed_td, kept): (&[f32], Vec<Vec<f32>>),
        [d_hidden_td, d_rows_td]: [&mut [f32]; 2],
        gradient: &UnitGradient,
        scratch: &mut expert::Scratch,
    ) {
        let (shared, offsets, values) =
            (weights.shared.as_ref().expect("it has shared experts"), weights.offsets, normed_td.len());
        let by_tile = self.by_tile(d_rows_td).zip(self.by_tile(d_hidden_td));
        share(values * MACS_PER_VALUE, by_tile, |((_, d_rows), (_, d_hidden))| {
            d_rows.copy_from_slice(d_hidden)
        });
        let gates_t = &mut self.shared_gates(&shared.token_gate, normed_td);
        let place = ExpertPlace {
            gradients: std::slice::from_ref(gradient),
            unit_rows: None,
            vector: offsets.stage,
            offset: offsets.shared,
        };
        let kept = (!kept.is_empty()).then_some(&kept[..]);
        self.expert_backward(shared, (normed_td, kept), d_rows_td, gates_t, place, scratch);
        self.shared_gate_backward(weights, normed_td, gates_t, d_rows_td, gradient);
    }

    /// Writes the norm of a tile's saved hidden states, and returns those.
    fn norm_saved<'a>(
        &self,
        norm: &Norm,
        saved: &SavedMatrix,
        normed: ViewMut,
        room: &'a mut Matrix,
    ) -> View<'a> {
        let hidden_td = room.flat(normed.height() * self.config.hidden);
        saved.read(self.path(), 0, ViewMut::new(hidden_td, self.config.hidden));
        norm.forward(self, View::new(hidden_td, self.config.hidden), normed);
        View::new(hidden_td, self.config.hidden)
    }

    /// Adds the routed experts' `values_td` to a token chunk's hidden states, which ends a layer.
    pub fn add_rows(&self, sums_td: &mut [f32], values_td: &[f32]) {
        let tile = linear::TILE_ROWS * self.config.hidden;
        share(
            sums_td.len() * MACS_PER_VALUE,
            sums_td.chunks_mut(tile).zip(values_td.chunks(tile)),
            |(sums, values)| {
                self.add_scaled_hidden(sums, 1.0, values);
                self.round_tile(sums);
            },
        );
    }

    /// Rounds a token chunk's hidden states, or their gradient, to bfloat16 if the job does so.
    fn round_hidden(&self, values_td: &mut [f32]) {
        if self.shortcuts.rounds_activations {
            share(values_td.len() * MACS_PER_VALUE, self.by_tile(values_td), |(_, it)| self.round_tile(it));
        }
    }

    /// The same for one tile.
    fn round_tile(&self, values_td: &mut [f32]) {
        if self.shortcuts.rounds_activations {
            rewrite_twice([ViewMut::new(values_td, self.config.hidden)], |_, [rows]| {
                dispatch!(self.path(), round_rows(rows))
            });
        }
    }

    /// `sums += factor * rows`, fused.
    fn add_scaled(&self, sums: ViewMut, factor: f32, rows: View) {
        rewrite_twice([sums], |at, [sums]| {
            dispatch!(self.path(), add_scaled_rows(sums, factor, rows.rows(at)))
        });
    }

    /// The same for rows of the hidden size, without gaps.
    fn add_scaled_hidden(&self, sums_td: &mut [f32], factor: f32, rows_td: &[f32]) {
        let hidden = self.config.hidden;
        self.add_scaled(ViewMut::new(sums_td, hidden), factor, View::new(rows_td, hidden));
    }
}

#[inline(always)]
fn add_scaled_rows<V: Vector>(mut sums: Rewritten, factor: f32, rows: View) -> bool {
    let (width, mut writer) = (sums.width(), Overwriter::<V>::new());
    for row in 0..sums.height() {
        let (mut sums, row) = (sums.row(row), &rows.row(row)[..width]);
        for_lanes!(width, |at| sums.write(
            V::read(row, at).mul_add(V::splat(factor), V::read(sums.old(), at)),
            at,
            &mut writer
        ));
    }
    writer.has_changed()
}

#[inline(always)]
fn round_rows<V: Vector>(mut rows: Rewritten) -> bool {
    let mut writer = Overwriter::<V>::new();
    for row in 0..rows.height() {
        let mut row = rows.row(row);
        for_lanes!(row.old().len(), |at| row.write(V::read(row.old(), at).round_factor(), at, &mut writer));
    }
    writer.has_changed()
}

/// What the shared experts have kept of a token chunk, if anything.
fn take_kept(tiles: &mut [SavedTile]) -> Vec<Vec<f32>> {
    tiles.iter_mut().flat_map(|it| std::mem::take(&mut it.shared)).collect()
}
