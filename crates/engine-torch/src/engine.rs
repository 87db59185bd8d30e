//! The [`Engine`] whose arithmetic is done by workers.
//!
//! Invariant: no worker computes anything unless the model that it has built is the one in the job's probe.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use crate::sandbox::Sandbox;
use trimtab_model::torch::{Report, TorchJob};
use trimtab_model::{
    ChunkId, Directions, EVALUATION_UNIT, Engine, EngineError, Examples, ExpertUnits, ModelConfig,
    ModelDescription, OptimizerConfig, Parameters, Pass, PassOptions, SCALE_BLOCK, UnitGradient, Weights,
};

use crate::connection::Failure;
use crate::memory::{SharedWeights, WeightsMemory};
use crate::pass::TorchPass;
use crate::protocol::{ALIGNMENT_VALUES, Build, Request, Stop};
use crate::routers::Routers;
use crate::workers::{Call, Ended, Parent, Runs, Wanted, Workers, cannot_start};

/// The step's weights, a second load that checks them, those of a generation that is still stopping, and borrowed experts.
const COPIES_OF_WEIGHTS_MAX: usize = 8;
/// The decay of the mean square of the gradients, which sets the scale of their integer sums.
const MEAN_SQUARE_DECAY: f32 = 0.95;

/// Builds the model in `sandbox`, and checks that the hosts would train it as plain PyTorch does.
pub fn probe(job: &TorchJob, sandbox: &Sandbox) -> Result<Report, EngineError> {
    let build = Build {
        is_trial: true,
        memory_bytes: sandbox.limits().memory_bytes,
        predates_check: false,
        observed: None,
        sends_router_inputs: false,
        dense_chunks: 0,
        trial_seq_len: job.model.seq_len,
        ..build_request(job)
    };
    let weights = WeightsMemory::new(ALIGNMENT_VALUES).map_err(cannot_start)?;
    Parent::start(sandbox, &job.torch, &build, &weights)
        .map(|(_, report)| report)
        .map_err(|ended| ended.error)
}

fn build_request(job: &TorchJob) -> Build<'_> {
    Build {
        vocab: job.vocab,
        seed: job.seed,
        steps: job.steps,
        seq_len: job.model.seq_len,
        trial_seq_len: job.trial_seq_len(),
        kernels: job.torch.kernels,
        compile: job.torch.compile,
        has_aux_loss: job.has_aux_loss,
        overrides_choices: job.overrides_choices,
        moves_bias: job.moves_bias,
        allow_added_bias: job.torch.allow_added_bias,
        sends_router_inputs: job.torch.probe.as_ref().is_some_and(|probe| probe.routers_have_own_inputs),
        row_precision: job.row_precision,
        asked: &job.asked,
        is_trial: false,
        memory_bytes: 0,
        sequences: job.sequences,
        chunk_sequences: job.chunk_sequences,
        predates_check: job.torch.probe.as_ref().is_some_and(|probe| probe.notes.is_none()),
        observed: job.torch.probe.as_ref().and_then(|probe| probe.observed.as_deref()),
        dense_chunks: job.torch.probe.as_ref().map_or(0, |probe| probe.chunks.len()),
        args: &job.model.args,
        key_order: job.torch.key_order.as_deref().unwrap_or_default(),
        optimizer: &job.optimizer,
    }
}

/// A job's own model. Its processes start at the first call that needs them, and end when it is dropped.
pub struct TorchEngine(pub(crate) Arc<Shared>);

/// What an engine shares with its passes.
pub(crate) struct Shared {
    pub job: TorchJob,
    pub description: ModelDescription,
    pub routers: Routers,
    sandbox: Arc<Sandbox>,
    threads: usize,
    weights: Arc<WeightsMemory>,
    workers: OnceLock<Result<Arc<Workers>, Ended>>,
    /// Until then its output is that of building the model.
    has_trained: AtomicBool,
    /// Whether the memory plan of the latest training pass has no room for what experts could keep.
    recomputes: AtomicBool,
}

impl TorchEngine {
    /// An engine for a host with so many compute threads.
    pub fn new(job: TorchJob, sandbox: Arc<Sandbox>, threads: usize) -> Result<Self, EngineError> {
        let description = job.probed().description(&job.model);
        let padding = (description.moe_layers() * description.experts + 1) * ALIGNMENT_VALUES;
        let model_values =
            (description.dense_parameters() + description.expert_parameters()) as usize + padding;
        let dense_values = description.dense_parameters() as usize;
        // A worker can make the kernel allocate all of it, simply by reading.
        let limit_values = (sandbox.limits().memory_bytes as usize / size_of::<f32>()).max(2 * dense_values);
        let values = (COPIES_OF_WEIGHTS_MAX * (model_values + threads * description.expert.parameters))
            .min(limit_values);
        let weights = WeightsMemory::new(values).map_err(cannot_start)?;
        Ok(Self(Arc::new(Shared {
            routers: Routers::new(job.probed()),
            job,
            description,
            sandbox,
            threads,
            weights,
            workers: OnceLock::new(),
            has_trained: AtomicBool::new(false),
            recomputes: false.into(),
        })))
    }

    /// Whether its processes have ended. It is then of no further use.
    pub fn has_failed(&self) -> bool {
        self.0
            .workers
            .get()
            .is_some_and(|workers| workers.as_ref().map_or(true, |workers| workers.has_failed()))
    }

    /// Whether it failed because something outside the job, such as an operator, killed one of its processes.
    pub fn was_killed(&self) -> bool {
        self.ended().is_some_and(|ended| ended.was_killed)
    }

    /// The error that its calls return, once one has failed.
    pub fn error(&self) -> Option<EngineError> {
        self.ended().map(|ended| ended.error.clone())
    }

    fn ended(&self) -> Option<&Ended> {
        self.0.workers.get().and_then(|it| it.as_ref().map_or_else(Some, |it| it.failure.get()))
    }

    /// Kills its processes, if the model has been built. Calls that are waiting for them then return.
    pub fn close(&self) {
        if let Some(Ok(workers)) = self.0.workers.get() {
            workers.fail(Failure::Message("the host has closed the model's processes".into()));
        }
    }

    fn load(&self, layer: usize, expert: usize, runs: &[&[f32]]) -> Result<Arc<dyn Weights>, EngineError> {
        let full = || EngineError("the model's weights do not fit this host's memory; use more hosts".into());
        Ok(Arc::new(self.0.weights.load(layer, expert, runs).ok_or_else(full)?))
    }

    /// Where a chunk's state has the mean squares, which are the host's own.
    fn mean_squares_at(&self, chunk: ChunkId) -> usize {
        let size = self.0.description.size_of(chunk);
        size.state_values - size.parameters.div_ceil(SCALE_BLOCK)
    }
}

impl Shared {
    pub fn workers(&self) -> Result<&Arc<Workers>, EngineError> {
        self.workers.get_or_init(|| self.start()).as_ref().map_err(|ended| ended.error.clone())
    }

    fn start(&self) -> Result<Arc<Workers>, Ended> {
        let (job, model) = (&self.job, &self.description);
        let (parent, found) = Parent::start(&self.sandbox, &job.torch, &build_request(job), &self.weights)?;
        let ModelConfig { layers, hidden, experts, top_k, .. } = job.model;
        if (found.layers, found.hidden, found.experts, found.top_k) != (layers, hidden, experts, top_k)
            || !found.probe.has_layout_of(job.probed())
        {
            return Err(EngineError(
                "model.py builds another model on this host than it did where the job was submitted; give both the same \
                 package versions, and let `model` depend on its arguments alone"
                    .into(),
            ).into());
        }
        let chunks = model.stages[0].chunks.iter().chain([&model.expert]);
        let of_update = chunks.map(|chunk| chunk.state_values + chunk.parameters).max().unwrap_or(0);
        let of_pass = job.chunk_sequences * job.model.seq_len * (hidden + experts + top_k) + experts;
        let of_expert = job.expert_chunk_rows * (2 * hidden + 1 + job.probed().kept_values_per_row());
        Ok(Workers::new(parent, of_update.max(of_pass).max(of_expert), self.threads))
    }
}

fn place_of(chunk: ChunkId) -> (Option<usize>, usize) {
    match chunk {
        ChunkId::Expert { layer, expert } | ChunkId::Adapters { layer, expert } => (Some(layer), expert),
        ChunkId::Dense { index, .. } => (None, index),
    }
}

impl Engine for TorchEngine {
    fn description(&self) -> &ModelDescription {
        &self.0.description
    }

    fn tensor_name(&self, chunk: ChunkId, offset: usize) -> String {
        let probe = self.0.job.probed();
        let (tensors, start, owner) = match place_of(chunk) {
            (Some(layer), expert) => (&probe.expert, 0, format!(" of expert {expert} of layer {layer}")),
            (None, index) => {
                (&probe.dense, probe.chunks[..index].iter().map(|it| it[0]).sum(), String::new())
            }
        };
        if offset >= self.trained_values(chunk) {
            return "a router's input".into();
        }
        let mut end = 0;
        let found = tensors.iter().find(|tensor| {
            end += tensor.values();
            end > start + offset
        });
        format!("{}{owner}", found.map_or("a tensor", |tensor| &tensor.name))
    }

    fn initial_weights(&self, chunk: ChunkId, weights: &mut [f32]) -> Result<(), EngineError> {
        let ((layer, index), mut lease) = (place_of(chunk), self.0.workers()?.lease(Wanted::Any)?);
        let request = Request::InitialWeights { layer, index };
        lease.call(Call { request, inputs: &[], expected: Stop::Done, gradient: None })?;
        lease.read(&mut [&mut weights[..self.trained_values(chunk)]]);
        Ok(())
    }

    fn initial_bias(&self, layer: usize) -> Result<Option<Vec<f32>>, EngineError> {
        let (mut bias_e, mut lease) =
            (vec![0.0; self.0.description.experts], self.0.workers()?.lease(Wanted::Any)?);
        lease.call(Call {
            request: Request::InitialBias { layer },
            inputs: &[],
            expected: Stop::Done,
            gradient: None,
        })?;
        lease.read(&mut [&mut bias_e]);
        if !bias_e.iter().all(|it| it.is_finite()) {
            return Err(EngineError(format!("the selection bias of layer {layer} is not finite")));
        }
        Ok(bias_e.iter().any(|&it| it != 0.0).then_some(bias_e))
    }

    fn load_stage(
        &self,
        stage: usize,
        parameters: &Parameters,
        _: Directions,
    ) -> Result<Arc<dyn Weights>, EngineError> {
        let parameters = parameters.to_vec();
        let runs = self.0.routers.weights.iter().filter(|_| stage == 0).map(|run| &parameters[run.clone()]);
        self.load(stage, 0, &Vec::from_iter(runs))
    }

    fn load_expert(
        &self,
        layer: usize,
        expert: usize,
        parameters: &Parameters,
        _: Directions,
    ) -> Result<Arc<dyn Weights>, EngineError> {
        self.load(layer, expert, &[&parameters.to_vec()])
    }

    fn begin_pass(&self, examples: Examples, options: PassOptions) -> Box<dyn Pass> {
        if options.training {
            self.0.recomputes.store(options.recompute, Relaxed);
        }
        Box::new(TorchPass::new(self.0.clone(), examples.inputs_t, examples.targets_t, options))
    }

    fn expert_forward(
        &self,
        weights: &dyn Weights,
        units: &ExpertUnits,
        inputs_rd: &[f32],
        outputs_rd: &mut [f32],
    ) -> Result<(), EngineError> {
        let (weights, mut lease) = (SharedWeights::of(weights), self.0.workers()?.lease(Wanted::Any)?);
        let (unit, rows) = (units.keys[0], inputs_rd.len() / self.0.description.hidden);
        let keeps = unit != EVALUATION_UNIT && !self.0.recomputes.load(Relaxed);
        let kept = if keeps { self.0.job.probed().kept_values_per_row() } else { 0 };
        let request = Request::ExpertForward(weights.chunk(units.step, unit, rows, kept));
        lease.call(Call { request, inputs: &[inputs_rd], expected: Stop::Done, gradient: None })?;
        let mut values = vec![0.0; rows * kept];
        lease.read(&mut [outputs_rd, &mut values]);
        weights.kept.put(unit, inputs_rd, values);
        Ok(())
    }

    fn expert_backward(
        &self,
        weights: &dyn Weights,
        units: &ExpertUnits,
        inputs_rd: &[f32],
        d_rows_rd: &mut [f32],
        gates_r: &mut [f32],
        gradients: &mut [UnitGradient],
    ) -> Result<(), EngineError> {
        let (weights, mut lease) = (SharedWeights::of(weights), self.0.workers()?.lease(Wanted::Any)?);
        let (unit, gradient) = (units.keys[0], &mut gradients[0]);
        let (rows, kept) = (gates_r.len(), weights.kept.take(unit, inputs_rd));
        lease.call(Call {
            request: Request::ExpertBackward(weights.chunk(units.step, unit, rows, kept.len() / rows.max(1))),
            inputs: &[d_rows_rd, gates_r, inputs_rd, &kept],
            expected: Stop::Done,
            gradient: Some((gradient, &mut Runs::new(weights.len))),
        })?;
        lease.read(&mut [d_rows_rd, gates_r]);
        Ok(())
    }

    fn begin_output(&self) {
        if self.0.has_trained.swap(true, Relaxed) {
            self.0.workers.get().into_iter().flatten().for_each(|it| it.discard_output());
        }
    }

    fn take_output(&self) -> Vec<String> {
        self.0.workers.get().and_then(|it| it.as_ref().ok()).map(|it| it.take_output()).unwrap_or_default()
    }

    fn learning_rate(&self, step: u64) -> f64 {
        self.0.job.optimizer.learning_rate(step, self.0.job.steps)
    }

    fn clip_factor(&self, gradient_norm: f64) -> f64 {
        self.0.job.optimizer.clip_factor(gradient_norm)
    }

    fn trained_values(&self, chunk: ChunkId) -> usize {
        match chunk {
            ChunkId::Dense { index, .. } => self.0.job.probed().chunks[index][0],
            _ => self.0.description.size_of(chunk).parameters,
        }
    }

    fn update(
        &self,
        chunk: ChunkId,
        step: u64,
        gradient: &[f32],
        state: &mut [f32],
    ) -> Result<(), EngineError> {
        assert!(matches!(chunk, ChunkId::Expert { .. }), "a dense chunk would skip all its tensors");
        self.update_trained(chunk, step, 0, gradient, &BTreeSet::new(), state)
    }

    fn update_trained(
        &self,
        chunk: ChunkId,
        step: u64,
        _skipped: u64,
        gradient: &[f32],
        trained: &BTreeSet<u16>,
        state: &mut [f32],
    ) -> Result<(), EngineError> {
        let (state, mean_squares) = state.split_at_mut(self.mean_squares_at(chunk));
        // Until the decay takes over this is a plain mean, which needs no bias correction.
        let share = (1.0 - MEAN_SQUARE_DECAY).max(1.0 / step as f32);
        for (mean_square, block) in mean_squares.iter_mut().zip(gradient.chunks(SCALE_BLOCK)) {
            let squares: f32 = block.iter().map(|value| value * value).sum();
            *mean_square += share * (squares / block.len() as f32 - *mean_square);
            // A row that no token uses decays for ever, and subnormals are slow.
            *mean_square = if mean_square.is_normal() { *mean_square } else { 0.0 };
        }
        let ((layer, index), mut lease) = (place_of(chunk), self.0.workers()?.lease(Wanted::Any)?);
        let (job, rate) = (&self.0.job, self.learning_rate(step));
        let rate_share = OptimizerConfig { lr: 1.0, ..job.optimizer.clone() }.learning_rate(step, job.steps);
        let trained = trained.iter().copied().collect();
        let request = Request::Update { layer, index, step, rate, rate_share, trained };
        let apply = |state: &mut [f32], gradient: &[f32]| {
            lease.call(Call { request, inputs: &[state, gradient], expected: Stop::Done, gradient: None })?;
            lease.read(&mut [state]);
            Ok(())
        };
        let (weights, sums) = gradient.split_at(self.trained_values(chunk));
        if sums.is_empty() {
            return apply(state, gradient);
        }
        // A worker has the optimizer's values right behind the weights.
        state[..gradient.len()].rotate_right(sums.len());
        let outcome = apply(&mut state[sums.len()..], weights);
        state[..gradient.len()].rotate_left(sums.len());
        outcome.map(|()| self.0.routers.absorb(index, self.0.description.experts, gradient, state))
    }

    fn gradient_rms(&self, chunk: ChunkId, _: u64, state: &[f32]) -> Vec<f32> {
        state[self.mean_squares_at(chunk)..].iter().map(|mean_square| mean_square.sqrt()).collect()
    }
}
