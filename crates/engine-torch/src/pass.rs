//! One token chunk's pass, which is suspended in a worker between the step's calls.
//!
//! Invariant: the host knows at which [`Stop`] the worker must arrive next, and accepts no other.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::cast_slice;
use trimtab_model::{EngineError, MetricSums, MoeGradient, Pass, PassOptions, UnitGradient, Weights};

use crate::connection::Failure;
use crate::engine::Shared;
use crate::memory::SharedWeights;
use crate::protocol::{Request, Stop};
use crate::routers::RouterInput;
use crate::workers::{Call, Runs, Wanted};

pub struct TorchPass {
    engine: Arc<Shared>,
    id: u64,
    options: PassOptions,
    inputs_t: Vec<u32>,
    targets_t: Vec<u32>,
    /// The worker's index, from the first stop until the last, and the weights that it reads.
    worker: Option<(usize, Arc<dyn Weights>)>,
    runs: Runs,
    layer: usize,
    scores_te: Vec<f32>,
    /// What they were made from, if that is not the experts' inputs.
    own_inputs_td: Vec<f32>,
    gates_tk: Vec<f32>,
    /// In turn a layer's inputs and its output, and then the gradient of its output.
    rows_td: Vec<f32>,
    /// Of the layers that the backward pass has yet to reach, if their routers absorb the bias.
    router_inputs: Vec<RouterInput>,
    sequence_losses: Vec<f32>,
    metrics: MetricSums,
}

impl TorchPass {
    pub fn new(engine: Arc<Shared>, inputs_t: Vec<u32>, targets_t: Vec<u32>, options: PassOptions) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let (model, tokens) = (&engine.description, inputs_t.len());
        Self {
            id: NEXT_ID.fetch_add(1, Relaxed),
            options,
            inputs_t,
            targets_t,
            worker: None,
            runs: Runs::within(engine.routers.weights.clone()),
            layer: 0,
            scores_te: vec![0.0; tokens * model.experts],
            own_inputs_td: vec![
                0.0;
                tokens
                    * model.hidden
                    * usize::from(engine.job.probed().routers_have_own_inputs)
            ],
            gates_tk: vec![0.0; tokens * model.top_k],
            rows_td: Vec::new(),
            router_inputs: Vec::new(),
            sequence_losses: vec![0.0; tokens.div_ceil(engine.job.model.seq_len)],
            metrics: MetricSums::default(),
            engine,
        }
    }

    fn begin(&mut self, stage: &Arc<dyn Weights>) -> Result<(), EngineError> {
        let mut lease = self.engine.workers()?.lease(Wanted::ForNewPass)?;
        self.worker = Some((lease.index, stage.clone()));
        let PassOptions { unit, step, training, target_share, checks_model, .. } = self.options;
        let (tokens, weights) = (self.inputs_t.len(), SharedWeights::of(&**stage).offset);
        lease.call(Call {
            request: Request::Begin {
                id: self.id,
                unit,
                step,
                tokens,
                weights,
                training,
                target_share,
                checks_model,
            },
            inputs: &[cast_slice(&self.inputs_t), cast_slice(&self.targets_t)],
            expected: Stop::Scores(0),
            gradient: None,
        })?;
        lease.read(&mut [&mut self.scores_te, &mut self.own_inputs_td]);
        Ok(())
    }

    /// Without an `answer`, the worker gets what the host has computed for its last stop.
    fn resume(
        &mut self,
        answer: Option<&[&[f32]]>,
        expected: Stop,
        gradient: Option<&mut UnitGradient>,
    ) -> Result<(), EngineError> {
        let (workers, index) = (self.engine.workers()?, self.worker.as_ref().expect("the pass has begun").0);
        let mut lease = workers.lease(Wanted::At(index))?;
        lease.call(Call {
            request: Request::Resume { id: self.id },
            inputs: answer.unwrap_or(&[&self.rows_td]),
            expected,
            gradient: gradient.map(|gradient| (gradient, &mut self.runs)),
        })?;
        self.rows_td.resize(self.inputs_t.len() * self.engine.description.hidden, 0.0);
        match expected {
            Stop::Scores(_) => lease.read(&mut [&mut self.scores_te, &mut self.own_inputs_td]),
            Stop::Rows(_) => lease.read(&mut [&mut self.rows_td, &mut self.gates_tk]),
            Stop::OutputGradient(_) => lease.read(&mut [&mut self.rows_td, &mut self.sequence_losses]),
            Stop::Done | Stop::WindowFull => {
                lease.read(&mut [&mut self.sequence_losses]);
                self.metrics = lease.metrics(self.inputs_t.len())?;
                workers.remove_pass(index, None);
                self.worker = None;
            }
        }
        Ok(())
    }
}

impl Pass for TorchPass {
    fn forward(&mut self, stages: &[Arc<dyn Weights>], layer: usize) -> Result<(), EngineError> {
        match layer {
            0 => self.begin(&stages[0])?,
            _ => self.resume(None, Stop::Scores(layer), None)?,
        }
        self.layer = layer;
        // The model names the experts' inputs only after it has been told the choices.
        self.rows_td.clear();
        // A score that is not a number is left to the step, which reports that training has diverged.
        if self.scores_te.iter().any(|score| !(0.0..=1.0).contains(score) && !score.is_nan()) {
            let problem =
                format!("layer {layer} got scores outside 0 to 1; pass it their sigmoid or softmax");
            return Err(self.engine.workers()?.fail(Failure::Message(problem)));
        }
        Ok(())
    }

    fn score(&mut self, _: &[Arc<dyn Weights>], tokens: &[u32], scores_te: &mut [f32]) {
        let experts = self.engine.description.experts;
        for (&token, scores_e) in tokens.iter().zip(scores_te.chunks_exact_mut(experts)) {
            scores_e.copy_from_slice(&self.scores_te[token as usize * experts..][..experts]);
        }
    }

    fn set_choices(&mut self, experts_tk: &[u32], scores_tk: &[f32]) -> Result<(), EngineError> {
        self.resume(Some(&[cast_slice(experts_tk)]), Stop::Rows(self.layer), None)?;
        let job = &self.engine.job;
        if self.options.training && !job.learns_bias && !job.probed().absorbing_routers.is_empty() {
            let model = &self.engine.description;
            self.router_inputs.push(match self.own_inputs_td.is_empty() {
                true => RouterInput::new(scores_tk, &self.rows_td, model.hidden),
                false => RouterInput::of_its_own(scores_tk, experts_tk, &self.own_inputs_td, model),
            });
        }
        Ok(())
    }

    fn expert_inputs(&self) -> &[f32] {
        &self.rows_td
    }

    fn gates(&mut self) -> Result<Vec<f32>, EngineError> {
        Ok(self.gates_tk.clone())
    }

    fn add_moe_output(&mut self, output_td: &[f32]) -> Result<(), EngineError> {
        self.rows_td.copy_from_slice(output_td);
        Ok(())
    }

    fn losses(&mut self, _: &[Arc<dyn Weights>]) -> Result<Vec<f64>, EngineError> {
        self.resume(None, Stop::Done, None)?;
        Ok(self.sequence_losses.iter().copied().map(f64::from).collect())
    }

    fn loss_and_backward(
        &mut self,
        _: &[Arc<dyn Weights>],
        gradient: &mut UnitGradient,
    ) -> Result<f64, EngineError> {
        self.resume(None, Stop::OutputGradient(self.layer), Some(gradient))?;
        Ok(self.sequence_losses.iter().copied().map(f64::from).sum())
    }

    fn metrics(&self) -> Option<&MetricSums> {
        Some(&self.metrics)
    }

    fn d_moe_output(&self) -> &[f32] {
        &self.rows_td
    }

    fn backward(
        &mut self,
        _: &[Arc<dyn Weights>],
        layer: usize,
        moe: MoeGradient,
        gradient: &mut UnitGradient,
    ) -> Result<(), EngineError> {
        if let Some((input, bias_e)) = self.router_inputs.pop().zip(moe.bias_e) {
            self.engine.routers.add_sums(layer, input, bias_e, self.engine.description.top_k, gradient);
        }
        let no_aux_e = vec![0.0; self.engine.description.experts];
        let answer = [moe.d_inputs_td, moe.d_gates_tk, moe.aux_e.unwrap_or(&no_aux_e)];
        self.resume(
            Some(&answer),
            layer.checked_sub(1).map_or(Stop::Done, Stop::OutputGradient),
            Some(gradient),
        )
    }
}

impl Drop for TorchPass {
    fn drop(&mut self) {
        if let Some((index, _)) = self.worker.take()
            && let Ok(workers) = self.engine.workers()
        {
            workers.remove_pass(index, Some(self.id));
        }
    }
}
