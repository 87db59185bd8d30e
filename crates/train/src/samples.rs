//! Running a block through its expert, and keeping a sample of the blocks for [`crate::cross_check`].

use blake3::Hash;
use bytes::Bytes;
use parking_lot::Mutex;
use trimtab_checkpoint::sabotage::{Tamper, TamperSite};
use trimtab_engine_native::{Model, OutOfRange};

use crate::cross_check::{Checks, Sample, Sampler};
use crate::rows::wrong_size;
use crate::worker::{Worker, add_words};
use crate::{TrainError, Trainer};

/// A block's step, layer and expert.
type Origin = (u64, usize, u32);

/// This host's samples of the step under way.
pub(crate) struct Samples {
    pub tamper: Tamper,
    rank: usize,
    sampler: Sampler,
    taken: Mutex<Vec<Sample>>,
}

impl Samples {
    pub fn new(checks: Checks, rank: usize) -> Self {
        Self { tamper: checks.tamper, rank, sampler: Sampler::new(checks, rank), taken: Mutex::default() }
    }

    /// Computes `worker.results` from `worker.values`.
    pub fn forward(&self, model: &Model, worker: &mut Worker, origin: Origin, weights: &[f32]) {
        self.compute_forward(model, worker);
        if self.sampler.picks_next(origin.0) {
            self.keep(origin, [weights, &worker.values, &[]], hash(&worker.results, &[]));
        }
    }

    /// Takes the gradient in `worker.results` back through the expert, adding to `worker.expert_gradient`.
    pub fn backward(
        &self,
        model: &Model,
        worker: &mut Worker,
        origin: Origin,
        weights: &[f32],
    ) -> Result<(), OutOfRange> {
        if !self.sampler.picks_next(origin.0) {
            return self.compute_backward(model, worker);
        }
        let d_outputs = worker.results.clone();
        let so_far = std::mem::take(&mut worker.expert_gradient);
        let (outcome, result) = self.backward_alone(model, worker);
        add_words(&mut worker.expert_gradient, so_far);
        self.keep(origin, [weights, &worker.values, &d_outputs], result);
        outcome
    }

    pub fn discard(&self) {
        self.taken.lock().clear();
    }

    fn keep(&self, (step, layer, expert): Origin, input: [&[f32]; 3], result: Hash) {
        let input =
            postcard::to_stdvec(&input.map(bytemuck::cast_slice::<f32, u8>).map(Bytes::copy_from_slice));
        let what = format!("a chunk of expert {expert} in layer {layer} of step {step}");
        self.taken.lock().push(Sample::new(
            step,
            what,
            input.expect("bytes always encode").into(),
            self.rank,
            result,
        ));
    }

    fn compute_forward(&self, model: &Model, Worker { expert, values, results, scratch, .. }: &mut Worker) {
        results.resize(values.len(), 0.0);
        model.expert_forward(expert, values, results, scratch);
        (self.tamper)(TamperSite::UnitResult, bytemuck::cast_slice_mut(results));
    }

    fn compute_backward(&self, model: &Model, worker: &mut Worker) -> Result<(), OutOfRange> {
        let Worker { expert, values, results, expert_gradient, scratch, .. } = worker;
        let outcome = model.expert_backward(expert, values, results, expert_gradient, scratch);
        (self.tamper)(TamperSite::UnitResult, bytemuck::cast_slice_mut(results));
        outcome
    }

    fn backward_alone(&self, model: &Model, worker: &mut Worker) -> (Result<(), OutOfRange>, Hash) {
        worker.expert_gradient = vec![0; model.expert_layout().parameters()];
        let outcome = self.compute_backward(model, worker);
        let result = match outcome {
            Ok(()) => hash(&worker.results, &worker.expert_gradient),
            Err(error) => hash(&[], &[error.code.into()]),
        };
        (outcome, result)
    }

    fn compute_again(&self, model: &Model, worker: &mut Worker, input: &[u8]) -> Hash {
        let Ok(input) = postcard::from_bytes::<[&[u8]; 3]>(input) else { return hash(&[], &[]) };
        let [weights, inputs, d_outputs] = input.map(bytemuck::pod_collect_to_vec::<u8, f32>);
        model.load_expert(&weights, &mut worker.expert);
        (worker.values, worker.results) = (inputs, d_outputs);
        if !worker.results.is_empty() {
            return self.backward_alone(model, worker).1;
        }
        self.compute_forward(model, worker);
        hash(&worker.results, &[])
    }
}

/// Processors may differ in the sign and payload of a NaN.
fn hash(values: &[f32], words: &[i64]) -> Hash {
    let values: Vec<f32> =
        values.iter().map(|&value| if value.is_nan() { f32::NAN } else { value }).collect();
    blake3::Hasher::new().update(bytemuck::cast_slice(&values)).update(bytemuck::cast_slice(words)).finalize()
}

impl Trainer {
    /// Passes the step's samples to the next rank, and those that it disputes to the one after.
    pub(crate) async fn cross_check(&mut self) -> Result<(), TrainError> {
        let (next, previous) = ((self.rank + 1) % self.hosts, (self.rank + self.hosts - 1) % self.hosts);
        let (mut samples, mut worker) = (std::mem::take(self.samples.taken.get_mut()), Worker::default());
        for _checker in ["second", "third"] {
            let mut outgoing =
                vec![(next, postcard::to_stdvec(&samples).expect("bytes always encode").into())];
            outgoing.extend((previous != next).then(|| (previous, Bytes::new())));
            let incoming = self.tracks[0].peers.exchange_with(outgoing).await?.pop().unwrap_or_default();
            samples.clear();
            for sample in postcard::from_bytes::<Vec<Sample>>(&incoming).map_err(|_| wrong_size(previous))? {
                let compute =
                    |input: &[u8]| self.samples.compute_again(&self.kernels.model, &mut worker, input);
                samples.extend(sample.review(self.rank, compute)?);
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }
}
