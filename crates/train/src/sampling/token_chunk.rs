//! Recording a token chunk's dense pass, and playing it again.
//!
//! One thread takes a large part of a step for a whole pass, so a recording leaves stage by stage, and the host that
//! checks it keeps pace with the first. It is a [`Beginning`] and then [`Call`]s, encoded end to end.
//!
//! Invariant: the first host and those that check it go through the same [`CheckedPass`], so they take their checksums
//! of the same values: the experts' inputs and their rounding, scores, gates, the loss, and every gradient.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize, Serializer};
use trimtab_checkpoint::sabotage::{Tamper, TamperSite};
use trimtab_model::{
    Engine, EngineError, Examples, MetricSums, MoeGradient, Pass, PassOptions, UnitGradient, Weights,
};
use trimtab_numerics::wire::{RowFormat, SHARED_ROWS};

use super::{ResultChecksum, Results, Sample, Sampling, Taken, Unit, from_bytes, to_bytes};
use crate::batch::Direction;

/// What a pass began with.
#[derive(Serialize, Deserialize)]
struct Beginning {
    examples: Examples,
    unit: u64,
    step: u64,
    recompute: bool,
    target_share: f64,
}

/// A call of the [`Pass`] method of the same name.
#[derive(Serialize, Deserialize)]
enum Call<'a> {
    TakeHidden,
    PutHidden {
        #[serde(borrow)]
        hidden_td: Values<'a>,
    },
    Forward {
        layer: usize,
    },
    Score {
        tokens: Vec<u32>,
    },
    SetChoices {
        experts_tk: Vec<u32>,
        scores_tk: Bytes,
    },
    Gates,
    AddMoeOutput {
        output_td: Values<'a>,
    },
    LossAndBackward,
    SideBackward,
    Backward {
        layer: usize,
        d_inputs_td: Values<'a>,
        d_gates_tk: Bytes,
        aux_e: Option<Bytes>,
        bias_e: Option<Bytes>,
    },
    EncodeRows {
        first_token: u32,
        direction: Direction,
    },
}

/// A value for each token and column. They are most of a recording, so they are copied only into that.
#[derive(Deserialize)]
struct Values<'a>(&'a [u8]);

impl<'a> Values<'a> {
    fn of(values: &'a [f32]) -> Self {
        Self(bytemuck::cast_slice(values))
    }
}

impl Serialize for Values<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

struct Recording {
    sampling: Arc<Sampling>,
    number: u64,
    first_token: u32,
    unsent: Vec<u8>,
    sent_bytes: usize,
    /// Of all that has been recorded.
    checksum: crc32fast::Hasher,
    /// Whether its last call has given up the hidden states, which other hosts may use even if no gradient ever comes back.
    has_passed_on: bool,
}

impl Recording {
    fn append(&mut self, value: &impl Serialize) {
        let size =
            postcard::serialize_with_flavor(value, Size::default()).expect("plain data always encodes");
        // The short calls that follow large values then fit without moving those.
        self.unsent.reserve(size + size / 8);
        let start = self.unsent.len();
        postcard::to_io(value, &mut self.unsent).expect("plain data always encodes");
        self.checksum.update(&self.unsent[start..]);
    }

    /// Where every unit is checked, keeping pace would double the activations in memory, so recordings leave whole.
    fn send_so_far(&mut self) {
        if !self.sampling.picks_all() {
            self.sent_bytes += self.unsent.len();
            let input = std::mem::take(&mut self.unsent).into();
            self.sampling.hand_over(Taken::Piece { recording: self.number, input });
        }
    }
}

/// An engine's pass, which is recorded if it is a sample.
pub(crate) struct CheckedPass {
    pass: Box<dyn Pass>,
    tamper: Tamper,
    /// Only the first gates are offered to it.
    has_offered_gates: bool,
    recording: Option<Recording>,
    checksum: Option<ResultChecksum>,
}

impl CheckedPass {
    pub fn begin(
        engine: &dyn Engine,
        sampling: &Arc<Sampling>,
        first_token: u32,
        examples: Examples,
        options: PassOptions,
    ) -> Self {
        let recording = sampling.picks_token_chunk().then(|| {
            let (sampling, (unsent, sent_bytes, checksum)) = (sampling.clone(), Default::default());
            let number = sampling.recordings.fetch_add(1, Relaxed);
            let mut recording = Recording {
                sampling,
                number,
                first_token,
                unsent,
                sent_bytes,
                checksum,
                has_passed_on: false,
            };
            let PassOptions { unit, step, recompute, target_share, .. } = options;
            recording.append(&Beginning { examples: examples.clone(), unit, step, recompute, target_share });
            recording
        });
        Self {
            pass: engine.begin_pass(examples, options),
            tamper: sampling.tamper,
            has_offered_gates: false,
            checksum: recording.is_some().then(ResultChecksum::default),
            recording,
        }
    }

    /// Rounds what goes to the experts next: their inputs, or the gradient of their output.
    pub fn encode_rows(&mut self, format: RowFormat, first_token: u32, direction: Direction) -> Vec<u8> {
        self.record(|| Call::EncodeRows { first_token, direction });
        let values_td = match direction {
            Direction::Forward => self.pass.expert_inputs(),
            Direction::Backward => self.pass.d_moe_output(),
        };
        let mut rows = format.encode_all(first_token, values_td);
        (self.tamper)(TamperSite::Calculation("the rounding of rows"), &mut rows);
        if let Some(checksum) = &mut self.checksum {
            for run in rows.chunks(SHARED_ROWS * format.bytes()) {
                checksum.add_values(&format.decode_all(run));
            }
        }
        rows
    }

    /// Call it after the whole backward pass.
    pub fn submit_if_sampled(&mut self) {
        if let Some((recording, result)) = self.recording.take().zip(self.checksum.take()) {
            let Recording { sampling, number, first_token, unsent, sent_bytes, checksum, .. } = recording;
            let sample = Sample {
                unit: Unit::TokenChunk { first_token },
                input: unsent.into(),
                earlier_input_bytes: sent_bytes,
                expert: None,
                results: Results::new(checksum.finalize(), sampling.rank, result.finish()),
            };
            sampling.submit(sample, Some(number));
        }
    }

    fn record<'a>(&mut self, call: impl FnOnce() -> Call<'a>) {
        let Some(recording) = &mut self.recording else { return };
        let call = call();
        recording.append(&call);
        recording.has_passed_on = false;
        if matches!(call, Call::Forward { .. } | Call::LossAndBackward | Call::Backward { .. }) {
            recording.send_so_far();
        }
    }

    fn run_forward(
        &mut self,
        layer: usize,
        work: impl FnOnce(&mut dyn Pass) -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        self.record(|| Call::Forward { layer });
        work(&mut *self.pass)?;
        self.checksum.iter_mut().for_each(|checksum| checksum.add_values(self.pass.expert_inputs()));
        Ok(())
    }

    /// Runs a stage backward with `work`. Unless it is the first stage, it leaves a gradient for the experts.
    fn run_backward<T>(
        &mut self,
        is_first_stage: bool,
        gradient: &mut UnitGradient,
        work: impl FnOnce(&mut dyn Pass, &mut UnitGradient) -> Result<T, EngineError>,
    ) -> Result<T, EngineError> {
        let Some(checksum) = &mut self.checksum else { return work(&mut *self.pass, gradient) };
        let (output, of_gradient) = gradient.with_checksum(|gradient| work(&mut *self.pass, gradient));
        let output = output?;
        checksum.add_word(of_gradient);
        if !is_first_stage {
            checksum.add_values(self.pass.d_moe_output());
        }
        Ok(output)
    }
}

impl Drop for CheckedPass {
    fn drop(&mut self) {
        match &self.recording {
            Some(Recording { has_passed_on: true, .. }) => self.submit_if_sampled(),
            Some(Recording { sampling, number, .. }) => {
                sampling.hand_over(Taken::Withdrawn { recording: *number })
            }
            None => {}
        }
    }
}

impl Pass for CheckedPass {
    fn take_hidden(&mut self) -> Result<Vec<f32>, EngineError> {
        self.record(|| Call::TakeHidden);
        let hidden_td = self.pass.take_hidden()?;
        self.checksum.iter_mut().for_each(|checksum| checksum.add_values(&hidden_td));
        self.recording.iter_mut().for_each(|recording| recording.has_passed_on = true);
        Ok(hidden_td)
    }

    fn put_hidden(&mut self, hidden_td: Vec<f32>) -> Result<(), EngineError> {
        self.record(|| Call::PutHidden { hidden_td: Values::of(&hidden_td) });
        self.pass.put_hidden(hidden_td)
    }

    fn forward(&mut self, stages: &[Arc<dyn Weights>], layer: usize) -> Result<(), EngineError> {
        self.run_forward(layer, |pass| pass.forward(stages, layer))
    }

    fn has_side_work(&self) -> bool {
        self.pass.has_side_work()
    }

    /// The host that checks it does the side work at once.
    fn forward_to_router(&mut self, stages: &[Arc<dyn Weights>], layer: usize) -> Result<(), EngineError> {
        self.run_forward(layer, |pass| pass.forward_to_router(stages, layer))
    }

    fn side_forward(&mut self, stages: &[Arc<dyn Weights>]) {
        self.pass.side_forward(stages);
    }

    fn side_backward(&mut self, stages: &[Arc<dyn Weights>], gradient: &mut UnitGradient) {
        self.record(|| Call::SideBackward);
        let Some(checksum) = &mut self.checksum else { return self.pass.side_backward(stages, gradient) };
        checksum.add_word(gradient.with_checksum(|gradient| self.pass.side_backward(stages, gradient)).1);
    }

    fn score(&mut self, stages: &[Arc<dyn Weights>], tokens: &[u32], scores_te: &mut [f32]) {
        self.record(|| Call::Score { tokens: tokens.to_vec() });
        self.pass.score(stages, tokens, scores_te);
        self.checksum.iter_mut().for_each(|checksum| checksum.add_values(scores_te));
    }

    fn set_choices(&mut self, experts_tk: &[u32], scores_tk: &[f32]) -> Result<(), EngineError> {
        self.record(|| Call::SetChoices { experts_tk: experts_tk.to_vec(), scores_tk: to_bytes(scores_tk) });
        let had_inputs = !self.pass.expert_inputs().is_empty();
        self.pass.set_choices(experts_tk, scores_tk)?;
        if let Some(checksum) = self.checksum.as_mut().filter(|_| !had_inputs) {
            checksum.add_values(self.pass.expert_inputs());
        }
        Ok(())
    }

    fn expert_inputs(&self) -> &[f32] {
        self.pass.expert_inputs()
    }

    fn gates(&mut self) -> Result<Vec<f32>, EngineError> {
        self.record(|| Call::Gates);
        let mut gates_tk = self.pass.gates()?;
        if !std::mem::replace(&mut self.has_offered_gates, true) {
            (self.tamper)(TamperSite::UnitResult, bytemuck::cast_slice_mut(&mut gates_tk));
        }
        self.checksum.iter_mut().for_each(|checksum| checksum.add_values(&gates_tk));
        Ok(gates_tk)
    }

    fn add_moe_output(&mut self, output_td: &[f32]) -> Result<(), EngineError> {
        self.record(|| Call::AddMoeOutput { output_td: Values::of(output_td) });
        self.pass.add_moe_output(output_td)
    }

    fn losses(&mut self, stages: &[Arc<dyn Weights>]) -> Result<Vec<f64>, EngineError> {
        self.pass.losses(stages)
    }

    fn loss_and_backward(
        &mut self,
        stages: &[Arc<dyn Weights>],
        gradient: &mut UnitGradient,
    ) -> Result<f64, EngineError> {
        self.record(|| Call::LossAndBackward);
        let loss =
            self.run_backward(false, gradient, |pass, gradient| pass.loss_and_backward(stages, gradient))?;
        self.checksum
            .iter_mut()
            .for_each(|checksum| checksum.add_word(if loss.is_nan() { u64::MAX } else { loss.to_bits() }));
        Ok(loss)
    }

    fn d_moe_output(&self) -> &[f32] {
        self.pass.d_moe_output()
    }

    fn backward(
        &mut self,
        stages: &[Arc<dyn Weights>],
        layer: usize,
        moe: MoeGradient,
        gradient: &mut UnitGradient,
    ) -> Result<(), EngineError> {
        self.record(|| Call::Backward {
            layer,
            d_inputs_td: Values::of(moe.d_inputs_td),
            d_gates_tk: to_bytes(moe.d_gates_tk),
            aux_e: moe.aux_e.map(to_bytes),
            bias_e: moe.bias_e.map(to_bytes),
        });
        self.run_backward(layer == 0, gradient, |pass, gradient| pass.backward(stages, layer, moe, gradient))
    }

    fn metrics(&self) -> Option<&MetricSums> {
        self.pass.metrics()
    }
}

/// A recorded pass that is being played on this host.
pub(crate) struct Replay {
    engine: Arc<dyn Engine>,
    stages: Vec<Arc<dyn Weights>>,
    format: RowFormat,
    tamper: Tamper,
    /// `None` until the beginning has been played.
    pass: Option<CheckedPass>,
    layer_at_hand: usize,
    is_damaged: bool,
}

impl Replay {
    pub fn new(
        engine: Arc<dyn Engine>,
        stages: Vec<Arc<dyn Weights>>,
        format: RowFormat,
        tamper: Tamper,
    ) -> Self {
        Self { engine, stages, format, tamper, pass: None, layer_at_hand: 0, is_damaged: false }
    }

    /// Plays the next piece of the recording, which holds whole calls.
    pub fn play(mut self, mut piece: &[u8]) -> Result<Self, EngineError> {
        while !piece.is_empty() && !self.is_damaged {
            match self.play_first(piece)? {
                Some(rest) => piece = rest,
                None => self.is_damaged = true,
            }
        }
        Ok(self)
    }

    /// The checksum of the pass, or `None` if the recording is damaged.
    pub fn finish(self) -> Option<u32> {
        self.pass.filter(|_| !self.is_damaged)?.checksum.take().map(ResultChecksum::finish)
    }

    /// Returns the rest of `piece`, or `None` if it cannot be read.
    fn play_first<'a>(&mut self, piece: &'a [u8]) -> Result<Option<&'a [u8]>, EngineError> {
        let Self { engine, stages, layer_at_hand, .. } = self;
        let Some(pass) = &mut self.pass else {
            let Ok((Beginning { examples, unit, step, recompute, target_share }, rest)) =
                postcard::take_from_bytes(piece)
            else {
                return Ok(None);
            };
            self.pass = Some(CheckedPass {
                pass: engine.begin_pass(
                    examples,
                    PassOptions { unit, step, training: true, recompute, target_share, checks_model: false },
                ),
                tamper: self.tamper,
                has_offered_gates: false,
                recording: None,
                checksum: Some(ResultChecksum::default()),
            });
            return Ok(Some(rest));
        };
        let Ok((call, rest)) = postcard::take_from_bytes(piece) else { return Ok(None) };
        let outcome = match call {
            Call::TakeHidden => pass.take_hidden().map(drop),
            Call::PutHidden { hidden_td } => pass.put_hidden(from_bytes(hidden_td.0)),
            Call::Forward { layer } => {
                *layer_at_hand = layer;
                pass.forward(&stages[..=layer], layer)
            }
            Call::Score { tokens } => {
                let mut scores_te = vec![0.0; tokens.len() * engine.description().experts];
                pass.score(&stages[..=*layer_at_hand], &tokens, &mut scores_te);
                Ok(())
            }
            Call::SetChoices { experts_tk, scores_tk } => {
                pass.set_choices(&experts_tk, &from_bytes(&scores_tk))
            }
            Call::EncodeRows { first_token, direction } => {
                pass.encode_rows(self.format, first_token, direction);
                Ok(())
            }
            Call::Gates => pass.gates().map(drop),
            Call::AddMoeOutput { output_td } => pass.add_moe_output(&from_bytes(output_td.0)),
            Call::LossAndBackward => pass.loss_and_backward(stages, &mut UnitGradient::discarded()).map(drop),
            Call::SideBackward => {
                pass.side_backward(stages, &mut UnitGradient::discarded());
                Ok(())
            }
            Call::Backward { layer, d_inputs_td, d_gates_tk, aux_e, bias_e } => {
                let (d_inputs_td, d_gates_tk) = (&from_bytes(d_inputs_td.0), &from_bytes(&d_gates_tk));
                let [aux_e, bias_e] = [aux_e, bias_e].map(|bytes| bytes.map(|bytes| from_bytes(&bytes)));
                let moe = MoeGradient {
                    d_inputs_td,
                    d_gates_tk,
                    aux_e: aux_e.as_deref(),
                    bias_e: bias_e.as_deref(),
                };
                pass.backward(&stages[..=layer], layer, moe, &mut UnitGradient::discarded())
            }
        };
        outcome.map(|()| Some(rest))
    }
}
