//! What the causal pieces of one sequence hand to each other in a layer.
//!
//! To most of a layer a piece is a short sequence, whose tiles count from its own start. Attention also sees the earlier
//! pieces' keys, and the gradients of weights wait for the first piece, which goes backward last.
//!
//! Invariant: under [`Shortcuts::causal_order`](trimtab_model::Shortcuts), the number of pieces changes no bit.

use std::borrow::Cow;

use trimtab_model::UnitGradient;
use trimtab_numerics::Checksum;

use super::SavedLayer;
use super::heads::Heads;
use crate::model::Model;
use crate::waiting::{Checksummed, Waiting};
use crate::weights::LayerWeights;

/// What attention needs of the other pieces.
#[derive(Default)]
pub(crate) struct Carried {
    /// The keys and values of the pieces that have gone forward and not yet backward.
    pub(super) keys: Heads,
    /// By key head, what later pieces have added to their gradients, or in linear attention to those of its states and weights.
    pub(super) d_keys: Vec<Vec<f32>>,
    /// By key head, what linear attention has of the earlier pieces.
    pub(super) states: Vec<Vec<f32>>,
}

impl Checksummed for Carried {
    fn add_to(&self, checksum: &mut Checksum) {
        self.keys.add_to(checksum);
        self.d_keys.iter().chain(&self.states).for_each(|it| it.add_to(checksum));
    }
}

/// One token chunk in one layer, between its two passes.
pub(crate) struct Visited {
    pieces: usize,
    /// One for each piece that has gone forward and not yet backward.
    saved: Vec<Waiting<SavedLayer>>,
    carried: Waiting<Carried>,
}

impl Visited {
    pub fn new(pieces: usize) -> Self {
        Self { pieces, saved: Vec::new(), carried: Waiting::default() }
    }

    /// A whole chunk carries nothing from one call to the next.
    fn carry<Output>(&mut self, work: impl FnOnce(&mut Carried) -> Output) -> Output {
        if self.pieces == 1 { work(&mut Carried::default()) } else { self.carried.change(work) }
    }

    /// Takes the next `piece` forward with `work`.
    pub fn forward(&mut self, piece: usize, work: impl FnOnce(&mut Carried) -> SavedLayer) {
        assert_eq!(piece, self.saved.len(), "pieces go forward in order");
        let saved = self.carry(work);
        if piece + 1 == self.pieces && !matches!(saved, SavedLayer::Activations(_)) {
            std::mem::take(&mut self.carried).checked();
        }
        self.saved.push(Waiting::new(saved));
    }

    /// What the piece at hand has saved.
    pub fn saved(&mut self) -> &mut Waiting<SavedLayer> {
        self.saved.last_mut().expect("it has run forward")
    }

    /// The last piece needs all earlier keys, so it recomputes all pieces. `document_starts_t` is the whole sequence's.
    pub fn recompute_pieces(&mut self, model: &Model, weights: &LayerWeights, document_starts_t: &[u32]) {
        if self.pieces > 1 && matches!(self.saved().unchecked(), SavedLayer::Input(_)) {
            let starts = document_starts_t.chunks(document_starts_t.len() / self.pieces);
            for (piece, (saved, starts_t)) in
                std::mem::take(&mut self.saved).into_iter().zip(starts).enumerate()
            {
                self.forward(piece, |carried| {
                    SavedLayer::Activations(model.activations(
                        weights,
                        starts_t,
                        saved.into_checked(),
                        carried,
                    ))
                });
            }
        }
    }

    /// Takes the next `piece` backward with `work`.
    pub fn backward(&mut self, piece: usize, work: impl FnOnce(SavedLayer, &mut Carried)) {
        let saved = self.saved.pop().expect("it has run forward").into_checked();
        assert_eq!(piece, self.saved.len(), "pieces go backward in reverse");
        self.carry(|carried| work(saved, carried));
    }
}

impl Model {
    /// Whether every layer can hand its state from piece to piece, and leaves all gradients of weights to the last.
    pub fn runs_in_pieces(&self) -> bool {
        self.shortcuts.causal_order
    }
}

/// As [`UnitGradient::gather`], for terms that are guarded while they wait.
pub(super) fn gather<Terms: Checksummed + Send + 'static>(
    gradient: &UnitGradient,
    place: (usize, usize),
    terms: Terms,
) -> Option<Vec<Terms>> {
    Some(gradient.gather(place, Waiting::new(terms))?.into_iter().map(Waiting::into_checked).collect())
}

/// The whole token chunk's `rows`, each joined end to end, unless a later piece is to add the gradient at `place`.
pub(super) fn gather_rows<'a, const N: usize>(
    gradient: &UnitGradient,
    place: (usize, usize),
    rows: [&'a [f32]; N],
) -> Option<[Cow<'a, [f32]>; N]> {
    if !gradient.is_in_piece() {
        return Some(rows.map(Cow::Borrowed));
    }
    let pieces = gather(gradient, place, rows.map(<[f32]>::to_vec))?;
    Some(std::array::from_fn(|index| Vec::from_iter(pieces.iter().map(|it| &it[index][..])).concat().into()))
}

impl<const N: usize> Checksummed for [Vec<f32>; N] {
    fn add_to(&self, checksum: &mut Checksum) {
        self.iter().for_each(|it| it.add_to(checksum));
    }
}
