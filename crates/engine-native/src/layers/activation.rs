//! The activations that some families have in place of `silu(gate) * up`. Each is a function of `gate` times one of `up`.

use trimtab_model::Activation;
use trimtab_numerics::{
    LANES, Vector, ViewMut, dispatch, for_groups, sigmoid_each, update_rows_twice, update_twice,
};

use crate::model::Model;

/// GELU's `(1 + tanh(x)) / 2` is `sigmoid(2 x)`, and `2 x` has these coefficients. The first is `sqrt(8 / pi)`.
const GELU_LINEAR: f32 = 1.595_769_2;
const GELU_CUBIC: f32 = 0.044_715 * GELU_LINEAR;

impl Model {
    /// See [`forward`].
    pub(super) fn activate_otherwise(&self, kind: Activation, [gate, mut up]: [ViewMut; 2]) {
        update_twice([gate], |[mut gate]| {
            dispatch!(self.path(), forward(kind, gate.lines_mut(), up.lines_mut()))
        });
    }

    /// See [`backward`].
    pub(super) fn activate_otherwise_backward(
        &self,
        kind: Activation,
        matrices: [ViewMut; 4],
        gates_r: &[f32],
    ) {
        update_rows_twice(matrices, |rows, matrices| {
            dispatch!(self.path(), backward(kind, matrices, &gates_r[rows]))
        });
    }
}

/// For `N` vectors of gate and of up values: the two factors of each, and their slopes.
#[inline(always)]
#[allow(clippy::needless_range_loop)]
fn factors<V: Vector, const N: usize>(kind: Activation, mut gates: [V; N], mut ups: [V; N]) -> [[V; N]; 4] {
    let (zero, one) = (V::splat(0.0), V::splat(1.0));
    // The first factor is `gate * sigmoid(argument)`.
    let (mut arguments, mut argument_slopes, mut slopes, mut up_slopes) =
        (gates, [one; N], [one; N], [one; N]);
    for i in 0..N {
        match kind {
            Activation::Silu => {}
            Activation::Gelu => {
                let (square, linear) = (gates[i] * gates[i], V::splat(GELU_LINEAR));
                arguments[i] = square.mul_add(V::splat(GELU_CUBIC), linear) * gates[i];
                argument_slopes[i] = square.mul_add(V::splat(3.0 * GELU_CUBIC), linear);
            }
            Activation::Clamped(limit) => {
                let (limit, gain) = (V::splat(limit), V::splat(Activation::CLAMPED_GAIN as f32));
                slopes[i] = gates[i].if_greater(limit, zero, one);
                up_slopes[i] = zero.max_magnitude(ups[i]).if_greater(limit, zero, one);
                (gates[i], ups[i]) = (limit.min(gates[i]), limit.min((zero - limit).max(ups[i])) + one);
                (arguments[i], argument_slopes[i]) = (gates[i] * gain, gain);
            }
        }
    }
    let sigmoids = sigmoid_each(arguments);
    for i in 0..N {
        gates[i] = gates[i] * sigmoids[i];
        slopes[i] = slopes[i] * (gates[i] * argument_slopes[i]).mul_add(one - sigmoids[i], sigmoids[i]);
    }
    [gates, ups, slopes, up_slopes]
}

/// Turns `gate` into the inner activation.
#[inline(always)]
fn forward<V: Vector>(kind: Activation, gate: &mut [[f32; LANES]], up: &[[f32; LANES]]) {
    for_groups!(V, gate.len(), |at, N| {
        let [gates, ups, ..] = factors(kind, V::load_each::<N>(gate, at), V::load_each::<N>(up, at));
        for i in 0..N {
            (gates[i] * ups[i]).store(&mut gate[at + i]);
        }
    });
}

/// Turns `gate` and `up` into their gradients, and the gradient of the gated inner activation into that activation.
/// Adds to the lanes of each row's `d_gates`.
#[inline(always)]
fn backward<V: Vector>(
    kind: Activation,
    [mut gate, mut up, mut inner, mut d_gates]: [ViewMut; 4],
    gates_r: &[f32],
) {
    let (width, zero) = (gate.width(), V::splat(0.0));
    for (row, (&row_gate, d_gate_line)) in gates_r.iter().zip(d_gates.lines_mut()).enumerate() {
        let (row_gate, mut d_gate) = (V::splat(row_gate), V::load(d_gate_line));
        let (gate, up, inner) = (gate.row_lines_mut(row), up.row_lines_mut(row), inner.row_lines_mut(row));
        for_groups!(V, width.div_ceil(LANES), |at, N| {
            let [gates, ups, slopes, up_slopes] =
                factors(kind, V::load_each::<N>(gate, at), V::load_each::<N>(up, at));
            for i in 0..N {
                let (product, d_gated) = (gates[i] * ups[i], V::load(&inner[at + i]));
                d_gate = d_gate + (product * d_gated).first_or(width - (at + i) * LANES, zero);
                let d_product = d_gated * row_gate;
                (d_product * ups[i] * slopes[i]).store(&mut gate[at + i]);
                (d_product * gates[i] * up_slopes[i]).store(&mut up[at + i]);
                (product * row_gate).store(&mut inner[at + i]);
            }
        });
        d_gate.store(d_gate_line);
    }
}
