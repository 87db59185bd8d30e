//! The host's part in [absorbing the bias](trimtab_model::absorption). Workers at most send a router's input for it.
//!
//! Invariant: the step's dense vector is that of the workers, with sums behind the chunks that hold a router.

use std::ops::Range;
use std::sync::Arc;

use trimtab_model::absorption::{Fit, INPUT_SCALE, offset_sums, offsets_and_direction};
use trimtab_model::torch::{Probe, RouterPart};
use trimtab_model::{ModelDescription, UnitGradient};
use trimtab_numerics::View;

pub struct Routers {
    parts: Vec<RouterPart>,
    /// Where each chunk begins in the step's vector.
    starts: Vec<usize>,
    /// The runs of that vector which workers see end to end.
    pub weights: Arc<[Range<usize>]>,
}

/// What a pass keeps of a router's work until its backward pass.
pub struct RouterInput {
    scores_tk: Vec<f32>,
    sum_d: Vec<f32>,
    fit: Option<Fit>,
}

impl RouterInput {
    pub fn new(scores_tk: &[f32], inputs_td: &[f32], hidden: usize) -> Self {
        let mut sum_d = vec![0.0; hidden];
        for input_d in inputs_td.chunks_exact(hidden) {
            sum_d.iter_mut().zip(input_d).for_each(|(sum, input)| *sum += input * INPUT_SCALE);
        }
        Self { scores_tk: scores_tk.to_vec(), sum_d, fit: None }
    }

    /// For a router whose inputs are not its experts', and so need not come from a norm.
    pub fn of_its_own(
        scores_tk: &[f32],
        experts_tk: &[u32],
        inputs_td: &[f32],
        model: &ModelDescription,
    ) -> Self {
        let fit = Fit::new(inputs_td, experts_tk, model.hidden, model.experts);
        Self { fit: Some(fit), ..Self::new(scores_tk, inputs_td, model.hidden) }
    }
}

impl Routers {
    pub fn new(probe: &Probe) -> Self {
        let (lengths, parts) = probe.chunks_with_sums();
        let (mut starts, mut weights, mut start) = (Vec::new(), Vec::<Range<usize>>::new(), 0);
        for (length, &[parameters, _]) in lengths.into_iter().zip(&probe.chunks) {
            match weights.last_mut() {
                Some(run) if run.end == start => run.end += parameters,
                _ => weights.push(start..start + parameters),
            }
            starts.push(start);
            start += length;
        }
        Self { parts, starts, weights: weights.into() }
    }

    /// Adds a token chunk's share of a layer's sums.
    pub fn add_sums(
        &self,
        layer: usize,
        input: RouterInput,
        bias_e: &[f32],
        top_k: usize,
        gradient: &mut UnitGradient,
    ) {
        let mut sums = [offset_sums(bias_e, &input.scores_tk, top_k), input.sum_d].concat();
        if let Some(fit) = input.fit {
            fit.apply(&mut sums);
        }
        for part in self.parts.iter().filter(|part| part.layer == layer) {
            gradient.add(
                0,
                self.starts[part.chunk] + part.sums.start,
                sums.len(),
                View::new(&sums, sums.len()),
            );
        }
    }

    /// Adds a step's offsets to whatever a dense chunk holds of the routers.
    pub fn absorb(&self, chunk: usize, experts: usize, gradient: &[f32], weights: &mut [f32]) {
        for part in self.parts.iter().filter(|part| part.chunk == chunk).cloned() {
            let Some((offsets_e, direction_d)) = offsets_and_direction(&gradient[part.sums], experts) else {
                continue;
            };
            for (at, weight) in (part.first..).zip(&mut weights[part.weights]) {
                *weight += offsets_e[at / direction_d.len()] * direction_d[at % direction_d.len()];
            }
        }
    }
}
