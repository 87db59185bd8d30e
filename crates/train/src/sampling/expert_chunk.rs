//! Running an expert chunk forward or backward, recording it if it is a sample, and playing it again.
//!
//! Invariant: the first host and those that check it go through the same [`Call`], so they take
//! their checksums of the same values.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::sabotage::{Tamper, TamperSite};
use trimtab_model::{
    Engine, EngineError, ExpertRows, ExpertTile, ExpertUnits, PlainRows, UnitGradient, Weights,
};
use trimtab_numerics::wire::RowFormat;

use super::{ResultChecksum, Results, Sample, Sampling, Unit, from_bytes};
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
    rows: &'a dyn ExpertRows,
    tamper: Tamper,
    /// Copies of the rows and the gates that the engine has written, if they are to get a checksum.
    results: Option<Mutex<[Vec<f32>; 2]>>,
}

impl ExpertChunk<'_> {
    /// As [`Engine::expert_forward`]. `encoded` gives the inputs as they came over the wire.
    pub fn forward(&self, rows: &dyn ExpertRows, encoded: impl FnOnce() -> Bytes) -> Result<(), EngineError> {
        let Some(unit) = self.sampling.picks_expert_chunk(self.layer, self.number) else {
            return self.call(rows).run(&mut []);
        };
        self.call(rows).checked(&mut []).map(|result| self.submit(unit, encoded(), None, result))
    }

    /// As [`Engine::expert_backward`]. `encoded` gives the inputs, the output's gradient and the gates likewise.
    pub fn backward(
        &self,
        rows: &dyn ExpertRows,
        encoded: impl FnOnce() -> [Bytes; 3],
    ) -> Result<(), EngineError> {
        let sums = [&*self.expert.sums];
        let gradients = &mut Vec::from_iter(self.units.keys.iter().map(|&key| UnitGradient::new(&sums, key)));
        let Some(unit) = self.sampling.picks_expert_chunk(self.layer, self.number) else {
            return self.call(rows).run(gradients);
        };
        let [inputs, d_outputs, gates] = encoded();
        let result = self.call(rows).checked(gradients)?;
        self.submit(unit, inputs, Some((d_outputs, gates)), result);
        Ok(())
    }

    fn call<'a>(&'a self, rows: &'a dyn ExpertRows) -> Call<'a> {
        let Self { engine, weights, units, sampling, .. } = *self;
        Call { engine, weights, units, rows, tamper: sampling.tamper, results: None }
    }

    fn submit(&self, unit: Unit, inputs: Bytes, backward: Option<(Bytes, Bytes)>, result: u32) {
        let input =
            encode(&Recording { keys: self.units.keys.clone(), rows: self.units.rows, inputs, backward });
        let results = Results::new(crc32fast::hash(&input), self.sampling.rank, result);
        let expert = Some(self.expert.clone());
        self.sampling.submit(Sample { unit, input, earlier_input_bytes: 0, expert, results });
    }
}

impl Call<'_> {
    /// The forward pass has no `gradients`.
    fn run(&self, gradients: &mut [UnitGradient]) -> Result<(), EngineError> {
        match gradients {
            [] => self.engine.expert_forward_by_tile(self.weights, self.units, self),
            _ => self.engine.expert_backward_by_tile(self.weights, self.units, self, gradients),
        }
    }

    /// Runs it, and returns the checksum of all its results.
    fn checked(mut self, gradients: &mut [UnitGradient]) -> Result<u32, EngineError> {
        let widths = [self.engine.description().hidden, usize::from(!gradients.is_empty())];
        self.results = Some(Mutex::new(widths.map(|width| vec![0.0; self.rows.count() * width])));
        let (outcome, of_gradient) = UnitGradient::all_with_checksum(gradients, |it| self.run(it));
        let mut checksum = ResultChecksum::default();
        self.results.into_iter().flat_map(Mutex::into_inner).for_each(|values| checksum.add_values(&values));
        checksum.add_word(of_gradient);
        outcome.map(|()| checksum.finish())
    }
}

impl ExpertRows for Call<'_> {
    fn count(&self) -> usize {
        self.rows.count()
    }

    fn with_tile(&self, rows: Range<usize>, work: &mut dyn FnMut(ExpertTile)) {
        self.rows.with_tile(rows.clone(), &mut |ExpertTile { inputs_rd, rows_rd, gates_r }| {
            work(ExpertTile { inputs_rd, rows_rd, gates_r });
            if rows.start == 0 {
                (self.tamper)(TamperSite::UnitResult, bytemuck::cast_slice_mut(rows_rd));
            }
            let Some(results) = &self.results else { return };
            for (copy, values) in results.lock().iter_mut().zip([rows_rd, gates_r]) {
                let width = values.len() / rows.len().max(1);
                copy[rows.start * width..rows.end * width].copy_from_slice(values);
            }
        });
    }
}

/// The checksum of a recorded expert chunk on this host, or `None` if the recording is damaged.
pub(crate) fn replay(
    engine: &dyn Engine,
    weights: &dyn Weights,
    format: RowFormat,
    tamper: Tamper,
    input: &[u8],
) -> Result<Option<u32>, EngineError> {
    let Ok(Recording { keys, rows, inputs, backward }) = postcard::from_bytes(input) else { return Ok(None) };
    let mut discarded =
        Vec::from_iter(keys.iter().filter(|_| backward.is_some()).map(|_| UnitGradient::discarded()));
    let (units, (d_outputs, gates)) = (&ExpertUnits { keys, rows, kept: None }, backward.unwrap_or_default());
    let (inputs_rd, mut rows_rd, mut gates_r) =
        (format.decode_all(&inputs), format.decode_all(&d_outputs), from_bytes(&gates));
    rows_rd.resize(inputs_rd.len(), 0.0);
    let rows = &PlainRows::new(format.hidden, &inputs_rd, &mut rows_rd, &mut gates_r);
    Call { engine, weights, units, rows, tamper, results: None }.checked(&mut discarded).map(Some)
}
