//! Linear attention: the gated delta net of Qwen3-Next and Qwen3.5. [`LinearAttention`] names its parts.
//!
//! The projections go tile by tile, and leave each group's fields in [`Heads`] as its queries. A [`group`] then goes through
//! a sequence from tile to tile, and leaves its results there for the output projection.
//!
//! Invariant: under a document mask, neither the state nor the convolution carries anything into the next document.

mod elementwise;
mod group;
mod rule;

use trimtab_model::{DeltaNetOffsets, FieldProjection, LinearAttention, UnitGradient};
use trimtab_numerics::{Checksum, Left, LeftView, Matrix, View, ViewMut, share, values_twice, with_room};

use super::attention::ProjectionsBackward;
use super::attention_head::SavedAttention;
use super::heads::{Heads, Part};
use super::tile::{Tile, by_columns, copy};
use super::token_sums::{Columns, MatrixSum};
use crate::loader::{Linear, Loader};
use crate::model::Model;
use group::Group;

/// All weights before the output projection.
pub(crate) struct DeltaNet {
    sizes: LinearAttention,
    offsets: DeltaNetOffsets,
    /// Each with its offset.
    projections: Vec<(FieldProjection, usize, Linear)>,
    /// For each group, its convolution as `[token, channel]`, its heads' two values of decay, and the norm's weight.
    vectors: Vec<Vec<f32>>,
}

/// The gradient of each projection's outputs.
pub(super) type ChunkRoom = [Columns; 4];

#[derive(Default)]
pub(super) struct TileRoom {
    fields: Matrix,
    outputs: Matrix,
    d_outputs: [Left; 4],
}

/// For each value in a group's [`DeltaNet::vectors`], its index among the small tensors, which lie end to end.
fn places(sizes: LinearAttention, offsets: DeltaNetOffsets, group: usize) -> Vec<usize> {
    let (heads, kernel) = (sizes.heads_of_a_group(), sizes.conv_kernel);
    let [decay, norm] = [offsets.decay, offsets.norm].map(|it| it - offsets.convolution);
    let channels = || sizes.runs(FieldProjection::CONVOLVED, group).flat_map(|[at, _, width]| at..at + width);
    (0..kernel)
        .flat_map(|token| channels().map(move |channel| channel * kernel + token))
        .chain(
            [decay, decay + sizes.value_heads].into_iter().flat_map(|it| (it + group * heads..).take(heads)),
        )
        .chain(norm..norm + sizes.value_dim)
        .collect()
}

impl DeltaNet {
    pub fn load(loader: Loader, offsets: DeltaNetOffsets) -> Self {
        let (config, mut end) = (&loader.model.config, offsets.projections);
        let sizes = config.linear_attention.expect("the layer has linear attention");
        let load = |&projection: &FieldProjection| {
            let (offset, outputs) = (end, sizes.outputs(projection));
            end += outputs * config.hidden;
            (projection, offset, loader.linear(offset, outputs, config.hidden))
        };
        let small =
            loader.parameters.part(offsets.convolution, offsets.norm + sizes.value_dim - offsets.convolution);
        let of_group = |group| places(sizes, offsets, group).into_iter().map(|at| small[at]).collect();
        Self {
            sizes,
            offsets,
            projections: config.field_projections().iter().map(load).collect(),
            vectors: (0..sizes.key_heads).map(of_group).collect(),
        }
    }

    pub fn add_to(&self, checksum: &mut Checksum) {
        self.projections.iter().for_each(|(.., linear)| linear.add_to(checksum));
        self.vectors.iter().for_each(|values| checksum.add(values));
    }

    /// For each run of a projection's outputs, its columns there and among the fields of all groups.
    fn runs(&self, projection: FieldProjection) -> impl Iterator<Item = [std::ops::Range<usize>; 2]> {
        (0..self.sizes.key_heads).flat_map(move |group| {
            let first = group * self.sizes.start_of(6);
            let runs = self.sizes.runs(projection, group);
            runs.map(move |[output, field, width]| [output, first + field].map(|it| it..it + width))
        })
    }

    /// Writes one tile's fields.
    pub(super) fn forward(
        &self,
        model: &Model,
        inputs: LeftView,
        tile: &Tile,
        heads: &Heads,
        room: &mut TileRoom,
    ) {
        let mut fields = room.fields.shaped(tile.height(), model.config.projected_widths()[0]);
        for (projection, _, linear) in &self.projections {
            let mut outputs = room.outputs.shaped(tile.height(), self.sizes.outputs(*projection));
            by_columns(outputs.view_mut(), model.config.hidden, &|columns, block| {
                model.forward.multiply(inputs, linear.forward.columns(columns), block);
            });
            self.runs(*projection).for_each(|[from, to]| copy(outputs.columns(from), fields.columns_mut(to)));
        }
        heads.write(model, Part::Query, 0, tile, fields.view());
    }

    pub(super) fn backward(&self, model: &Model, backward: ProjectionsBackward, d_columns: &mut ChunkRoom) {
        let ProjectionsBackward { stage, sequences, d_heads, each_tile, inputs, gradient } = backward;
        let seq_len = model.config.seq_len;
        for (columns, (projection, ..)) in d_columns.iter_mut().zip(&self.projections) {
            columns.for_gradients(model, [sequences, seq_len], self.sizes.outputs(*projection));
        }
        let tile_backward = |tile: &Tile, rows: ViewMut, room: &mut TileRoom| {
            let d_fields = d_heads.read_all(model, Part::Query, tile, &mut room.fields);
            for (index, &(projection, ..)) in self.projections.iter().enumerate() {
                let mut d_outputs = room.outputs.shaped(tile.height(), self.sizes.outputs(projection));
                self.runs(projection)
                    .for_each(|[to, from]| copy(d_fields.columns(from), d_outputs.columns_mut(to)));
                d_columns[index].pack(model, tile, d_outputs.view());
                room.d_outputs[index].pack(model.backward, d_outputs.view());
            }
            by_columns(rows, d_fields.width(), &|columns, mut block| {
                for (index, (.., linear)) in self.projections.iter().enumerate() {
                    let weights = linear.backward.columns(columns.clone());
                    model.backward.accumulate(
                        room.d_outputs[index].all(),
                        weights,
                        block.view_mut(),
                        index > 0,
                    );
                }
            });
        };
        each_tile(&|tile, rows| with_room(|room| tile_backward(tile, rows, room)));
        let sums = (self.projections.iter().zip(&*d_columns)).map(|((_, offset, linear), d_outputs)| {
            MatrixSum::new(linear, [d_outputs, inputs], stage, *offset)
        });
        model.add_matrix_sums(&Vec::from_iter(sums), sequences * seq_len, gradient);
    }

    /// Writes the results of a token chunk's `heads` from their fields.
    pub(super) fn mix(&self, model: &Model, heads: Heads, document_starts_t: &[u32]) -> SavedAttention {
        let starts_t = model.first_keys(document_starts_t);
        let groups = Vec::from_iter(self.groups(model, &heads, &starts_t));
        let per_group = groups[0].saved_values();
        let mut states = vec![0.0; groups.len() * per_group];
        let groups = groups.into_iter().zip(states.chunks_mut(per_group));
        share(self.macs(starts_t.len()), groups, |(group, states)| {
            with_room(|room| group.forward(states, room))
        });
        SavedAttention::of_linear_attention(heads, starts_t, states)
    }

    /// Writes the gradient of the fields from that of the results, and adds those of the small tensors.
    pub(super) fn mix_backward(
        &self,
        model: &Model,
        saved: SavedAttention,
        d_heads: &Heads,
        (stage, gradient): (usize, &UnitGradient),
    ) {
        let groups = Vec::from_iter(self.groups(model, &saved.heads, &saved.first_keys));
        let mut of_groups = vec![Vec::new(); groups.len()];
        let (states, width) = (saved.states.chunks(groups[0].saved_values()), self.vectors[0].len());
        let groups = groups.into_iter().zip(states).zip(&mut of_groups);
        share(4 * self.macs(saved.first_keys.len()), groups, |((group, states), sums)| {
            with_room(|room| group.backward(states, d_heads, sums, room));
        });
        let Self { sizes, offsets, .. } = *self;
        let d_small = values_twice(|| {
            let mut d_small = vec![0.0; offsets.norm + sizes.value_dim - offsets.convolution];
            for (group, sums) in (0..sizes.key_heads).cycle().zip(&of_groups) {
                places(sizes, offsets, group)
                    .into_iter()
                    .zip(&sums[..width])
                    .for_each(|(at, sum)| d_small[at] += sum);
            }
            d_small
        });
        gradient.add(stage, offsets.convolution, d_small.len(), View::one_row(&d_small));
    }

    fn groups<'a>(
        &'a self,
        model: &'a Model,
        heads: &'a Heads,
        starts_t: &'a [u32],
    ) -> impl Iterator<Item = Group<'a>> {
        starts_t.chunks(model.config.seq_len).enumerate().flat_map(move |(sequence, starts)| {
            let group = move |(index, vectors): (usize, &'a Vec<f32>)| Group {
                model,
                sizes: self.sizes,
                vectors,
                heads,
                sequence,
                index,
                starts,
            };
            self.vectors.iter().enumerate().map(group)
        })
    }

    fn macs(&self, tokens: usize) -> usize {
        16 * tokens * self.sizes.state_values()
    }
}
