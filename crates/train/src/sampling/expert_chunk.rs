//! Running an expert chunk forward or backward, recording it if it is a sample, and playing it again.
//!
//! Invariant: the first host and those that check it go through the same [`Call`], so they take
//! their checksums of the same values.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::sabotage::{Tamper, TamperSite};
use trimtab_job::placement::Bucket;
use trimtab_model::{Engine, EngineError, ExpertUnits, UnitGradient, Weights};
use trimtab_numerics::wire::RowFormat;

use super::{ResultChecksum, Results, Sample, Sampling, Unit, from_bytes, to_bytes};
use crate::backlog::Backlog;
use crate::exec::encode;
use crate::replicas::LoadedExpert;

/// Everything that the engine was given. Rows are as they came over the wire.
#[derive(Serialize, Deserialize)]
struct Recording {
    keys: Vec<u64>,
    rows: usize,
    inputs: Bytes,
    /// For a backward pass: the rows of the output's gradient, and the gates.
    backward: Option<(Bytes, Bytes)>,
}

/// One expert chunk, or some short ones that go together, about to be computed in the step.
pub(crate) struct ExpertChunk<'a> {
    pub engine: &'a dyn Engine,
    pub sampling: &'a Sampling,
    pub layer: usize,
    pub number: u32,
    pub expert: &'a Arc<LoadedExpert>,
    pub weights: &'a dyn Weights,
    pub units: &'a ExpertUnits,
}

/// One call of the engine, on the first host or on one that checks it.
struct Call<'a> {
    engine: &'a dyn Engine,
    weights: &'a dyn Weights,
    units: &'a ExpertUnits,
    tamper: Tamper,
}

impl ExpertChunk<'_> {
    /// As [`Engine::expert_forward`]. `encoded` gives the inputs as they came over the wire.
    pub fn forward(
        &self,
        inputs_rd: &[f32],
        outputs_rd: &mut [f32],
        encoded: impl FnOnce() -> Bytes,
    ) -> Result<(), EngineError> {
        self.call().forward(inputs_rd, outputs_rd)?;
        if let Some(unit) = self.sampling.picks_expert_chunk(self.layer, self.number) {
            self.submit(unit, encoded(), None, checksum([outputs_rd, &[]], 0));
        }
        Ok(())
    }

    /// As [`Engine::expert_backward`]. `encoded` gives the inputs and the output's gradient as they came over the wire.
    pub fn backward(
        &self,
        inputs_rd: &[f32],
        d_rows_rd: &mut [f32],
        gates_r: &mut [f32],
        encoded: impl FnOnce() -> [Bytes; 2],
        backlog: Option<&Backlog>,
    ) -> Result<(), EngineError> {
        let sampled = self.sampling.picks_expert_chunk(self.layer, self.number);
        if let (None, Some(backlog), &[key]) = (sampled, backlog, &self.units.keys[..]) {
            let (bucket, sums) = (Bucket::Experts(self.layer), std::slice::from_ref(&self.expert.sums));
            return backlog.with_gradient(bucket, sums, (key, Default::default()), |gradient| {
                self.call().backward(inputs_rd, d_rows_rd, gates_r, std::slice::from_mut(gradient))
            });
        }
        let sums = Vec::from_iter(backlog.is_none_or(|it| it.adds).then_some(&*self.expert.sums));
        let gradient = &mut Vec::from_iter(self.units.keys.iter().map(|&key| UnitGradient::new(&sums, key)));
        let Some(unit) = sampled else {
            return self.call().backward(inputs_rd, d_rows_rd, gates_r, gradient);
        };
        let ([inputs, d_outputs], gates) = (encoded(), to_bytes(gates_r));
        let result = self.call().checked_backward(inputs_rd, d_rows_rd, gates_r, gradient)?;
        self.submit(unit, inputs, Some((d_outputs, gates)), result);
        Ok(())
    }

    fn call(&self) -> Call<'_> {
        Call { engine: self.engine, weights: self.weights, units: self.units, tamper: self.sampling.tamper }
    }

    fn submit(&self, unit: Unit, inputs: Bytes, backward: Option<(Bytes, Bytes)>, result: u32) {
        let input =
            encode(&Recording { keys: self.units.keys.clone(), rows: self.units.rows, inputs, backward });
        let results = Results::new(crc32fast::hash(&input), self.sampling.rank, result);
        let expert = Some(self.expert.clone());
        self.sampling.submit(Sample { unit, input, earlier_input_bytes: 0, expert, results }, None);
    }
}

impl Call<'_> {
    fn forward(&self, inputs_rd: &[f32], outputs_rd: &mut [f32]) -> Result<(), EngineError> {
        self.engine.expert_forward(self.weights, self.units, inputs_rd, outputs_rd)?;
        (self.tamper)(TamperSite::UnitResult, bytemuck::cast_slice_mut(outputs_rd));
        Ok(())
    }

    fn backward(
        &self,
        inputs_rd: &[f32],
        d_rows_rd: &mut [f32],
        gates_r: &mut [f32],
        gradient: &mut [UnitGradient],
    ) -> Result<(), EngineError> {
        self.engine.expert_backward(self.weights, self.units, inputs_rd, d_rows_rd, gates_r, gradient)?;
        (self.tamper)(TamperSite::UnitResult, bytemuck::cast_slice_mut(d_rows_rd));
        Ok(())
    }

    fn checked_backward(
        &self,
        inputs_rd: &[f32],
        d_rows_rd: &mut [f32],
        gates_r: &mut [f32],
        gradient: &mut [UnitGradient],
    ) -> Result<u32, EngineError> {
        let (outcome, of_gradient) = UnitGradient::all_with_checksum(gradient, |gradient| {
            self.backward(inputs_rd, d_rows_rd, gates_r, gradient)
        });
        outcome.map(|()| checksum([d_rows_rd, gates_r], of_gradient))
    }
}

fn checksum(outputs: [&[f32]; 2], of_gradient: u64) -> u32 {
    let mut checksum = ResultChecksum::default();
    outputs.into_iter().for_each(|values| checksum.add_values(values));
    checksum.add_word(of_gradient);
    checksum.finish()
}

/// The checksum of a recorded expert chunk on this host, or `None` if the recording is damaged.
pub(crate) fn replay(
    engine: &dyn Engine,
    weights: &dyn Weights,
    step: u64,
    format: RowFormat,
    tamper: Tamper,
    input: &[u8],
) -> Result<Option<u32>, EngineError> {
    let Ok(Recording { keys, rows, inputs, backward }) = postcard::from_bytes(input) else { return Ok(None) };
    let mut discarded = Vec::from_iter(keys.iter().map(|_| UnitGradient::discarded()));
    let units = &ExpertUnits { step, keys, rows, kept: None };
    let (call, inputs_rd) = (Call { engine, weights, units, tamper }, format.decode_all(&inputs));
    let Some((d_outputs, gates)) = backward else {
        let mut outputs_rd = vec![0.0; inputs_rd.len()];
        return call.forward(&inputs_rd, &mut outputs_rd).map(|()| Some(checksum([&outputs_rd, &[]], 0)));
    };
    let (d_rows_rd, gates_r) = (&mut format.decode_all(&d_outputs), &mut from_bytes(&gates));
    call.checked_backward(&inputs_rd, d_rows_rd, gates_r, &mut discarded).map(Some)
}
