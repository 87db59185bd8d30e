//! What `model.freeze` and `[lora]` need of a job's other keys.

use trimtab_data::DataRoots;
use trimtab_model::weights::{AdaptedFolder, ModelFolder, adapter_config_json, with_twin_experts};
use trimtab_model::{FrozenInF32, LoraConfig, ModelLayout};

use crate::init::InitConfig;
use crate::{Job, JobError, JobSpec, Rule};

/// Of each tensor, when an export asks whether it was rounded. A whole folder would take too long to read.
const VALUES_SAMPLED: usize = 1 << 12;

impl JobSpec {
    /// Whether any weights are frozen. Every saved step then shares their files with earlier ones.
    pub fn freezes_weights(&self) -> bool {
        self.lora.is_some() || !self.model.freeze.is_empty()
    }

    /// The default of `model.frozen_in_f32` for a job that starts from `folder`.
    ///
    /// No frozen weight is rounded. The nearest bfloat16 of one that an earlier job has tuned is often the one that it began as.
    pub(crate) fn frozen_weights_that_need_f32(
        &self,
        folder: &ModelFolder,
        vocab: usize,
        values_max: usize,
    ) -> Result<Option<FrozenInF32>, JobError> {
        if !self.freezes_weights() {
            return Ok(None);
        }
        let layout =
            ModelLayout::new(&self.model, vocab).for_training(&self.model, self.lora.as_ref(), false);
        let mut needed = None;
        for (name, shape) in layout.frozen_weights(&self.model, vocab, self.lora.is_some()) {
            if folder.is_finer_than_bf16(&name, &shape, values_max)? {
                if !layout.sensitive_tensors().any(|it| it.name == name) {
                    return Ok(Some(FrozenInF32::All));
                }
                needed = Some(FrozenInF32::Routers);
            }
        }
        Ok(needed)
    }

    pub(crate) fn check_tuning_keys(&self) -> Result<(), JobError> {
        if self.model.code.is_some() && self.init.as_ref().is_some_and(|init| init.adapter.is_some()) {
            let problem = "is for the families of the built-in engine, and this model runs in the PyTorch engine: merge \
                           the adapter into its base with PEFT, and start from that model";
            return Err(JobError::key("init.adapter", problem));
        }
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
                       or set requires_grad in a model.py of your own";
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
                (_, Some(base))
                    if base
                        .rope_scaling
                        .as_ref()
                        .is_some_and(|it| it != self.spec.model.rope_scaling.as_slice()) =>
                {
                    ("model.rope_scaling", "has changed, and an adapter has no place for that")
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

    /// A weight of the job's folder that the adapters were trained on only after it was rounded to bfloat16. If that
    /// folder is gone, the job's keys tell whether it has rounded any, and the first is named.
    pub fn rounded_base_weight(&self, roots: &DataRoots) -> Option<String> {
        let in_f32 = self.spec.model.frozen_in_f32.unwrap_or_default();
        let (_, base) = self.separable_adapters().ok().filter(|_| in_f32 != FrozenInF32::All)?;
        // A fork has no `[init]`.
        let init =
            self.spec.init.clone().unwrap_or(InitConfig { path: base.path.clone(), ..Default::default() });
        let layout = self.native().layout();
        let Ok(folder) = init.open(&self.spec, self.vocab, &self.opener(roots)) else {
            // Binding stores this value only against its default. Releases without that key rounded every base.
            let was_asked = self.spec.model.frozen_in_f32 == Some(FrozenInF32::None);
            let had_no_choice = self.spec.model.frozen_in_f32.is_none()
                && !self.spec.follows(Rule::UnbiasedWeights)
                && self
                    .spec
                    .base
                    .as_ref()
                    .is_some_and(|it| !it.has_side_files() && it.declares_finer_weights());
            let first = layout.weights(&self.spec.model, self.vocab).into_iter().next();
            return first.filter(|_| was_asked || had_no_choice).map(|(name, _)| name);
        };
        let is_rounded = |(name, shape): &(String, Vec<usize>)| {
            let is_kept =
                in_f32 == FrozenInF32::Routers && layout.sensitive_tensors().any(|it| it.name == *name);
            let is_of_a_later_expert = name.contains(".experts.") && !name.contains(".experts.0.");
            !is_kept
                && !is_of_a_later_expert
                && folder.is_finer_than_bf16(name, shape, VALUES_SAMPLED).unwrap_or(false)
        };
        layout.weights(&self.spec.model, self.vocab).into_iter().find(is_rounded).map(|(name, _)| name)
    }

    /// Compares those keys with the model's tensors, which takes too long to do whenever a job is read.
    pub(crate) fn check_tuning(&self, is_new: bool) -> Result<(), JobError> {
        let spec = &self.spec;
        if !spec.freezes_weights() {
            return Ok(());
        }
        let layout = self.native().layout();
        match &spec.lora {
            Some(lora) => layout.check_targets(lora)?,
            None => layout.check_frozen(&spec.model, self.vocab)?,
        }
        if is_new && spec.balance.moves_bias() {
            layout.check_bias_is_not_named(&spec.model, self.vocab)?;
        }
        if spec.absorbs_bias() && spec.balance.moves_bias() && layout.routers().any(|it| it.is_frozen) {
            let problem = format!(
                "moves a bias, which the family {} can keep only in its routers' weights, and those are frozen: set it to \"none\"",
                spec.model.family().name()
            );
            return Err(JobError::key("balance.controller", problem));
        }
        Ok(())
    }
}
