//! What `model.freeze` and `[lora]` need of a job's other keys.

use trimtab_model::LoraConfig;
use trimtab_model::weights::{AdaptedFolder, adapter_config_json, with_twin_experts};

use crate::{Job, JobError, JobSpec};

impl JobSpec {
    /// Whether any weights are frozen. Every saved step then shares their files with earlier ones.
    pub fn freezes_weights(&self) -> bool {
        self.lora.is_some() || !self.model.freeze.is_empty()
    }

    pub(crate) fn check_tuning_keys(&self) -> Result<(), JobError> {
        let key = match (&self.lora, self.model.freeze.is_empty()) {
            (None, true) => return Ok(()),
            (None, false) => "model.freeze",
            (Some(lora), true) => lora.validate().map(|()| "lora")?,
            (Some(_), false) => {
                return Err(JobError::key(
                    "model.freeze",
                    "has no effect, since [lora] freezes the whole model: leave it out",
                ));
            }
        };
        if self.model.code.is_none() {
            return Ok(());
        }
        let problem = "is for the families of the built-in engine, and this model runs in the PyTorch engine: leave it out, \
                       and set requires_grad or add adapters in a model.py of your own";
        Err(JobError::key(key, problem))
    }
}

impl Job {
    /// The contents of `adapter_config.json`.
    pub fn adapter_config_json(&self) -> Result<Vec<u8>, JobError> {
        self.separable_adapters()
            .map(|(lora, base)| adapter_config_json(&self.native().layout(), lora, &base.path))
    }

    /// Fails unless the job's adapters and the folder that it began from make up all of its model.
    pub(crate) fn separable_adapters(&self) -> Result<(&LoraConfig, &AdaptedFolder), JobError> {
        let (key, problem) =
            match (&self.spec.lora, self.spec.base.as_ref().and_then(|base| base.adapted.as_ref())) {
                (None, _) => ("lora", "is not set, so the job has no adapters"),
                (_, None) => ("init", "is not set, so no folder has the model that the adapters belong to"),
                (_, Some(base)) if base.rope_theta != self.spec.model.rope_theta => {
                    ("model.rope_theta", "has changed, and an adapter has no place for that")
                }
                _ if self.spec.balance.moves_bias() => {
                    ("balance.controller", "has changed the routers' bias, for which an adapter has no place")
                }
                _ if with_twin_experts(&self.spec.model).is_some() => {
                    ("model.experts", "is 1, and transformers needs two")
                }
                (Some(lora), Some(base)) => return Ok((lora, base)),
            };
        Err(JobError::key(key, format!("{problem}; export the whole model")))
    }

    /// Compares those keys with the model's tensors, which takes too long to do whenever a job is read.
    pub(crate) fn check_tuning(&self) -> Result<(), JobError> {
        let spec = &self.spec;
        if !spec.freezes_weights() {
            return Ok(());
        }
        let layout = self.native().layout();
        match &spec.lora {
            Some(lora) => layout.check_targets(lora)?,
            None => layout.check_frozen(&spec.model, self.vocab)?,
        }
        if spec.absorbs_bias() && spec.balance.moves_bias() && layout.has_frozen_router() {
            let problem = format!(
                "moves a bias, which the family {} can keep only in its routers' weights, and those are frozen: set it to \"none\"",
                spec.model.family().name()
            );
            return Err(JobError::key("balance.controller", problem));
        }
        Ok(())
    }
}
