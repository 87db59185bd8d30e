//! What a job tells the engine that computes it.

use trimtab_balance::Shape;
use trimtab_model::torch::Probe;
use trimtab_model::{ModelDescription, NativeJob};

use crate::{Job, JobSpec, Rule};

impl JobSpec {
    /// Whether the routers absorb the bias through [their gradient](trimtab_balance::Controller::bias_coefficients).
    pub fn routers_learn_bias(&self) -> bool {
        self.follows(Rule::LearnsBias) && self.absorbs_bias() && self.balance.moves_bias()
    }
}

impl Job {
    /// The model's shape and costs. This is much cheaper than making the engine.
    pub fn description(&self) -> ModelDescription {
        match self.spec.probe() {
            Some(probe) => probe.description(&self.spec.model),
            None => self.native().description(),
        }
    }

    /// What the native engine needs to know of this job.
    pub fn native(&self) -> NativeJob<'_> {
        let (spec, vocab) = (&self.spec, self.vocab);
        let (model, optimizer, precision) = (&spec.model, &spec.optimizer, spec.factors());
        let backward_factors = spec.numerics.backward_factors.unwrap_or_default();
        let head_samples = spec.numerics.head_samples.unwrap_or(0);
        NativeJob {
            model,
            lora: spec.lora.as_ref(),
            vocab,
            precision,
            backward_factors,
            logit_factors: spec.numerics.logit_factors.unwrap_or_default(),
            forward_factors: spec.numerics.forward_factors.unwrap_or_default(),
            shortcuts: spec.shortcuts(),
            head_samples,
            logits_per_bias: spec.balance.logits_per_bias(),
            rounds_without_bias: spec.follows(Rule::UnbiasedWeights),
            optimizer,
            steps: spec.steps,
            seed: spec.seed,
        }
    }

    /// Whether each step adds a share of the bias to the routers' weights instead, as earlier jobs do.
    /// A rate of 0 leaves every weight as it is.
    pub fn moves_bias_into_routers(&self) -> bool {
        let has_rate =
            || self.spec.optimizer.lr > 0.0 || self.spec.probe().is_some_and(Probe::absorbs_at_own_rate);
        self.spec.absorbs_bias()
            && self.spec.balance.moves_bias()
            && !self.spec.routers_learn_bias()
            && has_rate()
    }

    /// What the balance controller of an MoE layer needs to know of this job.
    pub fn controller_shape(&self, layer: usize) -> Shape {
        let (model, seed) = (&self.spec.model, self.spec.seed);
        Shape {
            experts: model.experts,
            top_k: model.top_k,
            group_limit: self.spec.group_limit(),
            seed,
            layer,
        }
    }
}
