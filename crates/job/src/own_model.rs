//! The keys of a job that brings its own PyTorch model.
//!
//! Invariants:
//! - A parsed spec has a `[torch]` section exactly if it has `model.code`.
//! - A bound job has its probe, and `model.layers`, `hidden`, `experts` and `top_k` are then the model's own. All that
//!   plans or checks a job therefore reads the same keys for both engines.

use trimtab_engine_torch::Probe;
use trimtab_weights::{OwnModel, OwnModelSizes};

use crate::{JobError, JobSpec};

impl JobSpec {
    /// The shape of the job's own model, once the client has found it.
    pub fn probe(&self) -> Option<&Probe> {
        self.torch.as_ref()?.probe.as_ref()
    }

    /// The tensors of the job's own model, if it has one. This never fails for a bound job.
    pub fn own_model(&self) -> Result<Option<OwnModel>, JobError> {
        let Some(probe) = self.probe() else { return Ok(None) };
        let sizes = OwnModelSizes {
            layers: self.model.layers,
            experts: self.model.experts,
            dense_parameters: probe.chunks.iter().map(|[parameters, _]| parameters).sum(),
            expert_parameters: probe.expert_parameters(),
        };
        let problem = "makes tensors that cannot be exported: there are too many, or two have the same name";
        OwnModel::parse(&probe.checkpoint, sizes)
            .map(Some)
            .ok_or_else(|| JobError::key("model.code", problem))
    }

    pub(crate) fn check_own_model(&self) -> Result<(), JobError> {
        let (model, optimizer) = (&self.model, &self.optimizer);
        let first_set = |keys: [(&'static str, bool); 3]| keys.into_iter().find(|key| key.1).map(|key| key.0);
        let Some(torch) = self.torch.as_ref().filter(|_| model.code.is_some()) else {
            let keys = [
                ("torch", self.torch.is_some()),
                ("model.args", !model.args.is_empty()),
                ("model.digest", model.digest.is_some()),
            ];
            let problem = "is for a model of your own: set model.code, or leave it out";
            return first_set(keys).map_or(Ok(()), |key| Err(JobError::key(key, problem)));
        };
        let keys = [
            ("optimizer.z_loss", optimizer.z_loss != 0.0),
            ("model.document_mask", model.document_mask),
            ("model.dense_layers", model.dense_layers != 0),
        ];
        if let Some(key) = first_set(keys) {
            return Err(JobError::key(
                key,
                "is for the built-in model: leave it out, and do the same in model.py",
            ));
        }
        Ok(torch.validate()?)
    }

    /// Fails unless the job's own model, if it has one, was probed for data with `vocab` tokens.
    pub(crate) fn check_probed(&self, vocab: usize) -> Result<(), JobError> {
        let rows = self.model.padded_vocab(vocab);
        match self.probe() {
            None if self.torch.is_some() => Err(JobError::key(
                "torch.probe",
                "is missing; submit the job with `trimtab submit`, which fills it in",
            )),
            Some(probe) if probe.vocab != rows => Err(JobError::key(
                "torch.probe",
                format!(
                    "was made for a vocabulary of {}, and the job's is {rows}; submit it again",
                    probe.vocab
                ),
            )),
            _ => Ok(()),
        }
    }
}
