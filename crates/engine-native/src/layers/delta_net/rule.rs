//! The gated delta rule for one head over one tile of tokens.
//!
//! The state `S` has a row for each value of a key. A token multiplies it by its decay, takes the *error* `v - S^T k`, adds
//! `k delta^T` for `delta = beta * error`, and outputs `S^T q`.
//!
//! Columns of the state do not touch each other. So a *strip* of a few vectors' width stays in the first-level cache for all
//! tokens, and one [`step`] does all that a token needs of it. The backward pass stores no states. It takes the state's
//! gradient back, and then needs only sums along rows, for which it takes both through the tile once more, transposed.
//!
//! Invariant: a value's bits do not depend on the width of its strip.
#![allow(clippy::needless_range_loop)]

use trimtab_numerics::{LANES, Matrix, Vector, View, ViewMut, for_groups};

type Strip = [[f32; LANES]];

/// Smaller values of a state become zero at the start of a tile, since they would decay into slow subnormals.
const LEAST: f32 = 1e-24;

/// With a row or a value for each token.
#[derive(Clone, Copy)]
pub(super) struct Tokens<'a> {
    pub queries: View<'a>,
    pub keys: View<'a>,
    pub decays: &'a [f32],
    pub betas: &'a [f32],
}

/// Takes `state` to the end of the tile.
#[inline(always)]
pub(super) fn forward<V: Vector>(
    Tokens { queries, keys, decays, betas }: Tokens,
    values: View,
    mut state: ViewMut,
    [mut errors, mut deltas, mut outputs]: [ViewMut; 3],
    room: &mut Matrix,
) {
    let last = decays.len() - 1;
    for_groups!(V, state.width().div_ceil(LANES), |at, N| {
        let strip = load::<V, N>(state.view(), at, room);
        let [mut recalled] = step::<V, N, 0, 1>(strip, 1.0, [], [keys.row(0)]);
        for token in 0..=last {
            let mut delta = read::<V, N>(values.row(token), at);
            for i in 0..N {
                delta[i] = recalled[i].mul_add(V::splat(-decays[token]), delta[i]);
            }
            write(delta, errors.row_mut(token), at);
            delta = scaled(delta, betas[token]);
            write(delta, deltas.row_mut(token), at);
            let readers = [queries.row(token), keys.row(last.min(token + 1))];
            let [output, next] = step(strip, decays[token], [(keys.row(token), delta)], readers);
            write(output, outputs.row_mut(token), at);
            recalled = next;
        }
        store::<V, N>(strip, state.view_mut(), at);
    });
}

/// Takes `d_state` back to the start of the tile. It writes the gradient of the deltas, and that of `S^T k` before the decay.
#[inline(always)]
pub(super) fn state_backward<V: Vector>(
    Tokens { queries, keys, decays, betas }: Tokens,
    d_outputs: View,
    mut d_state: ViewMut,
    [mut d_deltas, mut d_recalled]: [ViewMut; 2],
    room: &mut Matrix,
) {
    for_groups!(V, d_state.width().div_ceil(LANES), |at, N| {
        let strip = load::<V, N>(d_state.view(), at, room);
        let (mut decay, mut later) = (1.0, (keys.row(0), [V::splat(0.0); N]));
        for token in (0..decays.len()).rev() {
            let own = (queries.row(token), read::<V, N>(d_outputs.row(token), at));
            let [d_delta] = step(strip, decay, [later, own], [keys.row(token)]);
            (decay, later) =
                (decays[token], (keys.row(token), scaled(d_delta, -betas[token] * decays[token])));
            write(d_delta, d_deltas.row_mut(token), at);
            write(later.1, d_recalled.row_mut(token), at);
        }
        step(strip, decay, [later], []);
        store::<V, N>(strip, d_state.view_mut(), at);
    });
}

/// Adds to the gradients of the queries and keys, given the `state` at the start of the tile and its gradient at the end.
#[inline(always)]
pub(super) fn keys_backward<V: Vector>(
    Tokens { queries, keys, decays, .. }: Tokens,
    [state, d_state]: [View; 2],
    [deltas, d_outputs, d_recalled]: [View; 3],
    [mut d_queries, mut d_keys]: [ViewMut; 2],
    room: &mut Matrix,
) {
    let last = decays.len() - 1;
    for_groups!(V, state.height().div_ceil(LANES), |at, N| {
        let strip = load_transposed::<V, N>(d_state, at, room);
        let (mut decay, mut later) = (1.0, (d_recalled.row(0), [V::splat(0.0); N]));
        for token in (0..=last).rev() {
            let own = (d_outputs.row(token), read::<V, N>(queries.row(token), at));
            let [written] = step(strip, decay, [later, own], [deltas.row(token)]);
            add(written, d_keys.row_mut(token), at);
            (decay, later) = (decays[token], (d_recalled.row(token), read::<V, N>(keys.row(token), at)));
        }
        let strip = load_transposed::<V, N>(state, at, room);
        let [mut d_key] = step::<V, N, 0, 1>(strip, 1.0, [], [d_recalled.row(0)]);
        for token in 0..=last {
            add(d_key, d_keys.row_mut(token), at);
            let own = (deltas.row(token), read::<V, N>(keys.row(token), at));
            let readers = [d_outputs.row(token), d_recalled.row(last.min(token + 1))];
            let [d_query, next] = step(strip, decays[token], [own], readers);
            add(d_query, d_queries.row_mut(token), at);
            d_key = next;
        }
    });
}

/// Multiplies a strip by `decay`, and adds the outer product of each of `updates`. Returns its rows' sums with each of
/// `readers` as their factors.
#[inline(always)]
fn step<V: Vector, const N: usize, const UPDATES: usize, const READERS: usize>(
    strip: &mut Strip,
    decay: f32,
    mut updates: [(&[f32], [V; N]); UPDATES],
    mut readers: [&[f32]; READERS],
) -> [[V; N]; READERS] {
    let (rows, decay, mut sums) =
        (strip.as_chunks_mut::<N>().0, V::splat(decay), [[V::splat(0.0); N]; READERS]);
    for update in 0..UPDATES {
        updates[update].0 = &updates[update].0[..rows.len()];
    }
    for reader in 0..READERS {
        readers[reader] = &readers[reader][..rows.len()];
    }
    for row in 0..rows.len() {
        let mut values = V::load_each::<N>(&rows[row], 0);
        for i in 0..N {
            values[i] = values[i] * decay;
        }
        for update in 0..UPDATES {
            let factor = V::splat(updates[update].0[row]);
            for i in 0..N {
                values[i] = updates[update].1[i].mul_add(factor, values[i]);
            }
        }
        for reader in 0..READERS {
            let factor = V::splat(readers[reader][row]);
            for i in 0..N {
                sums[reader][i] = values[i].mul_add(factor, sums[reader][i]);
            }
        }
        for i in 0..N {
            values[i].store(&mut rows[row][i]);
        }
    }
    sums
}

/// The strip that begins with vector `at` of each row.
#[inline(always)]
fn load<'a, V: Vector, const N: usize>(state: View, at: usize, room: &'a mut Matrix) -> &'a mut Strip {
    let strip = room.flat(state.height() * N * LANES).as_chunks_mut().0;
    for row in 0..state.height() {
        for i in 0..N {
            flushed(V::read(state.row(row), (at + i) * LANES)).store(&mut strip[row * N + i]);
        }
    }
    strip
}

#[inline(always)]
fn load_transposed<'a, V: Vector, const N: usize>(
    state: View,
    at: usize,
    room: &'a mut Matrix,
) -> &'a mut Strip {
    let strip = room.flat(state.width() * N * LANES).as_chunks_mut().0;
    for first in (0..state.width()).step_by(LANES) {
        for i in 0..N {
            let mut square = [V::splat(0.0); LANES];
            for row in 0..LANES.min(state.height() - (at + i) * LANES) {
                square[row] = flushed(V::read(state.row((at + i) * LANES + row), first));
            }
            let square = V::transpose(square);
            for row in 0..LANES.min(state.width() - first) {
                square[row].store(&mut strip[(first + row) * N + i]);
            }
        }
    }
    strip
}

#[inline(always)]
fn store<V: Vector, const N: usize>(strip: &Strip, mut state: ViewMut, at: usize) {
    for row in 0..state.height() {
        write(V::load_each::<N>(strip, row * N), state.row_mut(row), at);
    }
}

#[inline(always)]
fn flushed<V: Vector>(values: V) -> V {
    V::splat(LEAST).if_greater(V::splat(0.0).max_magnitude(values), V::splat(0.0), values)
}

#[inline(always)]
fn read<V: Vector, const N: usize>(row: &[f32], at: usize) -> [V; N] {
    let mut vectors = [V::splat(0.0); N];
    for i in 0..N {
        vectors[i] = V::read(row, (at + i) * LANES);
    }
    vectors
}

#[inline(always)]
fn write<V: Vector, const N: usize>(vectors: [V; N], row: &mut [f32], at: usize) {
    for i in 0..N {
        vectors[i].write(row, (at + i) * LANES);
    }
}

#[inline(always)]
fn add<V: Vector, const N: usize>(vectors: [V; N], row: &mut [f32], at: usize) {
    for i in 0..N {
        (V::read(row, (at + i) * LANES) + vectors[i]).write(row, (at + i) * LANES);
    }
}

#[inline(always)]
fn scaled<V: Vector, const N: usize>(mut vectors: [V; N], factor: f32) -> [V; N] {
    for i in 0..N {
        vectors[i] = vectors[i] * V::splat(factor);
    }
    vectors
}
