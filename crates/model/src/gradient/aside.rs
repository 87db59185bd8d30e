//! The terms of gradients, put aside by the pieces of a unit for the one that goes backward last.
//!
//! Invariant: only that piece adds to the sums, so the unit is rounded once, and has one bound.

use std::any::Any;
use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::UnitGradient;

/// What a unit's pieces have left so far, by vector and offset, from the last tokens to the first.
#[derive(Default)]
pub struct Aside(BTreeMap<(usize, usize), Vec<Box<dyn Any + Send>>>);

pub(super) struct InPiece {
    aside: Mutex<Aside>,
    pub is_last: bool,
}

impl UnitGradient<'_> {
    /// Runs the backward pass of one piece. Unless it `is_last`, `work` may add nothing.
    pub fn in_piece<T>(&mut self, aside: &mut Aside, is_last: bool, work: impl FnOnce(&mut Self) -> T) -> T {
        self.piece = Some(InPiece { aside: std::mem::take(aside).into(), is_last });
        let output = work(self);
        *aside = self.piece.take().expect("pieces do not nest").aside.into_inner();
        output
    }

    /// Whether this is a call of [`Self::in_piece`].
    pub fn is_in_piece(&self) -> bool {
        self.piece.is_some()
    }

    /// Puts aside a piece's `terms` of the gradient at an offset of a vector. The last gets all, in the order of their tokens.
    pub fn gather<Terms: Any + Send>(&self, place: (usize, usize), terms: Terms) -> Option<Vec<Terms>> {
        let InPiece { aside, is_last } = self.piece.as_ref().expect("it is a piece's");
        let Aside(aside) = &mut *aside.lock();
        aside.entry(place).or_default().push(Box::new(terms));
        let all = is_last.then(|| aside.remove(&place))??;
        Some(
            all.into_iter().rev().map(|it| *it.downcast().expect("all pieces leave the same kind")).collect(),
        )
    }
}
