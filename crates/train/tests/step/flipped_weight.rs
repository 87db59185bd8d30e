//! A weight that changes while a host loads it, or later, gets the step refused, even if no sampled unit reads it.

use std::any::Any;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use trimtab_engine_native::NativeEngine;
use trimtab_model::{
    ChunkId, Directions, Engine, EngineError, Examples, ExpertUnits, ModelDescription, MoeGradient,
    Parameters, Pass, PassOptions, UnitGradient, Weights,
};

use super::*;

type Outcome<T = ()> = Result<T, EngineError>;

/// An engine that flips one bit in the `victim`th stage or expert that it loads.
struct FlippingEngine {
    inner: Arc<dyn Engine>,
    victim: usize,
    flips_while_loading: bool,
    loads: AtomicUsize,
    /// Whether the victim's bit has flipped.
    has_flipped: Arc<AtomicBool>,
}

/// Weights that are `flipped` from their first use at the latest, and `sound` before.
struct Flipping {
    sound: Arc<dyn Weights>,
    flipped: Arc<dyn Weights>,
    has_flipped: Arc<AtomicBool>,
}

struct FlippingPass(Box<dyn Pass>);

impl Weights for Flipping {
    fn checksum(&self) -> u64 {
        if self.has_flipped.load(Relaxed) { &self.flipped } else { &self.sound }.checksum()
    }
}

fn in_use(weights: &dyn Weights) -> &Arc<dyn Weights> {
    let weights = (weights as &dyn Any).downcast_ref::<Flipping>().unwrap();
    weights.has_flipped.store(true, Relaxed);
    &weights.flipped
}

fn all_in_use(stages: &[Arc<dyn Weights>]) -> Vec<Arc<dyn Weights>> {
    stages.iter().map(|stage| in_use(&**stage).clone()).collect()
}

impl FlippingEngine {
    fn load(
        &self,
        parameters: &Parameters,
        load: impl Fn(&Parameters) -> Outcome<Arc<dyn Weights>>,
    ) -> Outcome<Arc<dyn Weights>> {
        let (sound, mut parameters, mut has_flipped) =
            (load(parameters)?, parameters.to_vec(), Arc::default());
        if self.loads.fetch_add(1, Relaxed) == self.victim {
            // The highest bit of the mantissa survives the engine's rounding.
            let at = parameters.len() / 2;
            parameters[at] = f32::from_bits(parameters[at].to_bits() ^ 1 << 22);
            has_flipped = self.has_flipped.clone();
            has_flipped.store(self.flips_while_loading, Relaxed);
        }
        Ok(Arc::new(Flipping { sound, flipped: load(&Parameters::exact(&parameters))?, has_flipped }))
    }
}

#[rustfmt::skip]
impl Engine for FlippingEngine {
    fn load_stage(&self, stage: usize, parameters: &Parameters, directions: Directions) -> Outcome<Arc<dyn Weights>> {
        self.load(parameters, |parameters| self.inner.load_stage(stage, parameters, directions))
    }
    fn load_expert(
        &self, layer: usize, expert: usize, parameters: &Parameters, directions: Directions,
    ) -> Outcome<Arc<dyn Weights>> {
        self.load(parameters, |parameters| self.inner.load_expert(layer, expert, parameters, directions))
    }
    fn begin_pass(&self, examples: Examples, options: PassOptions) -> Box<dyn Pass> {
        Box::new(FlippingPass(self.inner.begin_pass(examples, options)))
    }
    fn expert_forward(&self, weights: &dyn Weights, unit: &ExpertUnits, inputs: &[f32], outputs: &mut [f32]) -> Outcome {
        self.inner.expert_forward(&**in_use(weights), unit, inputs, outputs)
    }
    fn expert_backward(
        &self, weights: &dyn Weights, unit: &ExpertUnits, inputs: &[f32], d_rows: &mut [f32], gates: &mut [f32],
        gradient: &mut [UnitGradient],
    ) -> Outcome {
        self.inner.expert_backward(&**in_use(weights), unit, inputs, d_rows, gates, gradient)
    }
    fn description(&self) -> &ModelDescription { self.inner.description() }
    fn tensor_name(&self, chunk: ChunkId, offset: usize) -> String { self.inner.tensor_name(chunk, offset) }
    fn initial_weights(&self, chunk: ChunkId, out: &mut [f32]) -> Outcome { self.inner.initial_weights(chunk, out) }
    fn learning_rate(&self, step: u64) -> f64 { self.inner.learning_rate(step) }
    fn clip_factor(&self, norm: f64) -> f64 { self.inner.clip_factor(norm) }
    fn update(&self, chunk: ChunkId, step: u64, gradient: &[f32], state: &mut [f32]) -> Outcome {
        self.inner.update(chunk, step, gradient, state)
    }
    fn gradient_rms(&self, chunk: ChunkId, step: u64, state: &[f32]) -> Vec<f32> {
        self.inner.gradient_rms(chunk, step, state)
    }
}

#[rustfmt::skip]
impl Pass for FlippingPass {
    fn forward(&mut self, stages: &[Arc<dyn Weights>], layer: usize) -> Outcome {
        self.0.forward(&all_in_use(stages), layer)
    }
    fn score(&mut self, stages: &[Arc<dyn Weights>], tokens: &[u32], scores_te: &mut [f32]) {
        self.0.score(&all_in_use(stages), tokens, scores_te)
    }
    fn set_choices(&mut self, experts_tk: &[u32], scores_tk: &[f32]) -> Outcome { self.0.set_choices(experts_tk, scores_tk) }
    fn losses(&mut self, stages: &[Arc<dyn Weights>]) -> Outcome<Vec<f64>> { self.0.losses(&all_in_use(stages)) }
    fn loss_and_backward(&mut self, stages: &[Arc<dyn Weights>], gradient: &mut UnitGradient) -> Outcome<f64> {
        self.0.loss_and_backward(&all_in_use(stages), gradient)
    }
    fn backward(
        &mut self, stages: &[Arc<dyn Weights>], layer: usize, moe: MoeGradient, gradient: &mut UnitGradient,
    ) -> Outcome {
        self.0.backward(&all_in_use(stages), layer, moe, gradient)
    }
    fn expert_inputs(&self) -> &[f32] { self.0.expert_inputs() }
    fn gates(&mut self) -> Outcome<Vec<f32>> { self.0.gates() }
    fn add_moe_output(&mut self, output_td: &[f32]) -> Outcome { self.0.add_moe_output(output_td) }
    fn d_moe_output(&self) -> &[f32] { self.0.d_moe_output() }
}

#[tokio::test]
async fn a_flip_in_any_loaded_weights_gets_the_step_refused() {
    flip_each_load_in_turn(false).await;
}

#[tokio::test]
async fn a_flip_while_any_weights_are_loaded_gets_the_step_refused() {
    flip_each_load_in_turn(true).await;
}

/// The second step also evaluates, so the victims are the stages and experts of both kinds of pass.
async fn flip_each_load_in_turn(flips_while_loading: bool) {
    let fixture = Fixture::new(&[]);
    let mut clean = fixture.start(3, 0, None).await;
    clean.step().await.unwrap();
    let (expected, mut refusals) = (clean.step().await.unwrap(), 0);
    for victim in 0.. {
        // A host's first pass always has a sampled unit, whose cross-check would also find the flip.
        let mut cluster = fixture.start(3, 0, None).await;
        cluster.step().await.unwrap();
        let (inner, (loads, has_flipped)) =
            (Arc::new(NativeEngine::new(fixture.job.native())), Default::default());
        let engine = Arc::new(FlippingEngine { inner, victim, flips_while_loading, loads, has_flipped });
        cluster.trainers[1].context.engine = engine.clone();
        let outcome = cluster.step().await;
        if engine.has_flipped.load(Relaxed) {
            let error = outcome.err();
            assert!(matches!(error, Some(TrainError::Corrupt { rank: 1, .. })), "load {victim}: {error:?}");
            refusals += 1;
        } else {
            assert_eq!(outcome.unwrap().digest(), expected.digest(), "nothing computes with load {victim}");
        }
        if engine.loads.load(Relaxed) <= victim {
            return assert!(refusals >= 10, "two passes load three stages and at least two experts each");
        }
    }
}
