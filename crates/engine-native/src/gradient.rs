//! Where a unit's `f32` gradient joins the step's exact sums, and what happens when it cannot.

use trimtab_numerics::{Vector, View};

use crate::{Layout, Model};

/// A unit's loss or gradient was too large or not finite: the run has diverged.
///
/// It is a small number, so that hosts can agree on one through an all-reduce. [`Model::describe`] names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OutOfRange {
    /// Above 0.
    pub code: u32,
}

impl OutOfRange {
    pub(crate) const LOSS: Self = Self { code: 1 };
    const FIRST_TENSOR: u32 = 2;
}

/// A flat gradient, as one unit adds to it.
pub(crate) struct Sums<'a> {
    model: &'a Model,
    gradient: &'a mut [i64],
    tokens: usize,
    layout: &'a Layout,
    first_code: u32,
}

impl Sums<'_> {
    /// Adds `unit` to the rectangle of a tensor whose first value is at `offset`.
    pub fn add(&mut self, offset: usize, unit: View) -> Result<(), OutOfRange> {
        let tensor = self.layout.tensor_at(offset);
        let stride = tensor.shape[tensor.shape.len() - 1];
        let added =
            self.model.point.add(self.model.path(), unit, self.tokens, &mut self.gradient[offset..], stride);
        added.map_err(|_| self.error_at(offset))
    }

    /// Adds one token's own gradient of one row, `row * factor`, from inside a kernel.
    #[inline(always)]
    pub fn add_token<V: Vector>(
        &mut self,
        offset: usize,
        row: &[f32],
        factor: f32,
    ) -> Result<(), OutOfRange> {
        self.model
            .point
            .add_row::<V>(row, factor, 1, &mut self.gradient[offset..])
            .map_err(|_| self.error_at(offset))
    }

    fn error_at(&self, offset: usize) -> OutOfRange {
        OutOfRange { code: self.first_code + self.layout.index_at(offset) as u32 }
    }
}

impl Model {
    /// What was out of range, such as "the gradient of lm_head.weight".
    pub fn describe(&self, error: OutOfRange) -> String {
        let tensor = |layout: &Layout, first_code| {
            Some(layout.tensors().get(error.code.checked_sub(first_code)? as usize)?.name.clone())
        };
        tensor(self.expert_layout(), self.first_expert_code())
            .map(|name| format!("an expert's {name}"))
            .or_else(|| tensor(self.dense_layout(), OutOfRange::FIRST_TENSOR))
            .map_or("the loss".into(), |name| format!("the gradient of {name}"))
    }

    /// The value of a fixed-point sum of losses or gradients. Divide by the tokens for a mean.
    pub fn value_of(&self, sum: i64) -> f64 {
        sum as f64 * self.point.resolution()
    }

    pub(crate) fn dense_sums<'a>(&'a self, gradient: &'a mut [i64], tokens: usize) -> Sums<'a> {
        Sums {
            model: self,
            gradient,
            tokens,
            layout: self.dense_layout(),
            first_code: OutOfRange::FIRST_TENSOR,
        }
    }

    pub(crate) fn expert_sums<'a>(&'a self, gradient: &'a mut [i64], rows: usize) -> Sums<'a> {
        Sums {
            model: self,
            gradient,
            tokens: rows,
            layout: self.expert_layout(),
            first_code: self.first_expert_code(),
        }
    }

    fn first_expert_code(&self) -> u32 {
        OutOfRange::FIRST_TENSOR + self.dense_layout().tensors().len() as u32
    }
}
