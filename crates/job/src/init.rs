//! The `[init]` section: weights to start from, in place of random ones.
//!
//! A bound job names a folder and the digest of its weights, and the digest is part of the job's
//! fingerprint. Optimizer moments, the schedule and the data all start afresh.

use std::fs;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trimtab_data::Dataset;
use trimtab_engine_native::ModelConfig;
use trimtab_weights::ModelFolder;

use crate::JobError;

/// Where a job's initial weights and biases come from: either `path`, or `job` with `step`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitConfig {
    /// A Hugging Face folder, such as `trimtab export` writes.
    pub path: Option<PathBuf>,
    /// The id or name of a job in the same pool. Submission turns it into a `path`.
    pub job: Option<String>,
    /// That job's newest step, or one that `save.keep_every` kept.
    pub step: Option<u64>,
    /// The digest that the weights must have. Binding fills it in.
    pub digest: Option<String>,
}

impl InitConfig {
    pub(crate) fn validate(&self) -> Result<(), JobError> {
        match (&self.path, &self.job, self.step) {
            (Some(_), None, None) | (None, Some(_), Some(1..)) => Ok(()),
            (None, Some(_), _) => {
                Err(JobError::key("init.step", "must say which step of init.job to start from"))
            }
            _ => Err(JobError::key("init", "needs either `path`, or `job` and `step`")),
        }
    }

    /// Opens the folder, and checks that its sizes are the job's.
    pub fn open(&self, model: &ModelConfig, vocab: usize) -> Result<ModelFolder, JobError> {
        let folder = ModelFolder::open(self.folder()?)?;
        Self::check_sizes((model, vocab), (folder.config(), folder.vocab()))?;
        Ok(folder)
    }

    /// Fails unless a job's model can start from the weights of another. Each comes with its vocabulary's size.
    pub fn check_sizes(
        (model, vocab): (&ModelConfig, usize),
        (theirs, their_vocab): (&ModelConfig, usize),
    ) -> Result<(), JobError> {
        let sizes = [
            ("layers", model.layers, theirs.layers),
            ("hidden", model.hidden, theirs.hidden),
            ("heads", model.heads, theirs.heads),
            ("experts", model.experts, theirs.experts),
            ("expert_width", model.expert_width, theirs.expert_width),
            ("shared_experts", model.shared_experts, theirs.shared_experts),
        ];
        let wrong = sizes.iter().filter(|(_, ours, theirs)| ours != theirs);
        let mut remedies: Vec<_> = wrong.map(|(key, _, theirs)| format!("model.{key} = {theirs}")).collect();
        if model.gate != theirs.gate {
            remedies.push(format!("model.gate = \"{}\"", theirs.gate.name()));
        }
        if !remedies.is_empty() {
            return Err(JobError::key(
                "init",
                format!("holds a model of other sizes; set {}", remedies.join(", ")),
            ));
        }
        if their_vocab != vocab {
            return Err(Self::other_tokenizer());
        }
        Ok(())
    }

    /// Fails if the weights that were read, whose digest is `found`, are not the job's.
    pub fn check_digest(&self, found: &str) -> Result<(), JobError> {
        let Some(expected) = self.digest.as_ref().filter(|expected| *expected != found) else {
            return Ok(());
        };
        let problem = format!(
            "({}) holds weights with digest {found:.12}, and the job's have {expected:.12}; put those back",
            self.folder()?.display()
        );
        Err(JobError::key("init.path", problem))
    }

    pub(crate) fn bind(&mut self, model: &ModelConfig, data: &Dataset) -> Result<(), JobError> {
        let folder = self.open(model, data.vocab())?;
        if folder.has_other_tokenizer(&data.tokenizer_json()?)? {
            return Err(Self::other_tokenizer());
        }
        let digest = folder.digest()?;
        self.check_digest(&digest)?;
        let path = fs::canonicalize(self.folder()?).ok().filter(|path| path.to_str().is_some());
        self.path =
            Some(path.ok_or_else(|| JobError::key("init.path", "must be a folder with a UTF-8 path"))?);
        self.digest = Some(digest);
        Ok(())
    }

    fn folder(&self) -> Result<&PathBuf, JobError> {
        let problem = "names a job in a pool, so use `trimtab submit`; or export that job, and set init.path";
        self.path.as_ref().ok_or_else(|| JobError::key("init.job", problem))
    }

    /// The error for data whose tokenizer is not that of the initial weights.
    pub fn other_tokenizer() -> JobError {
        let problem = "was prepared with another tokenizer than the model in `init`; prepare it again, with \
                   --tokenizer and that model's tokenizer.json";
        JobError::key("data.path", problem)
    }
}
