//! What a host tells the leader about the code that it can run.

use serde::{Deserialize, Serialize};
use trimtab_job::Job;

/// The default runs no code.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PythonInfo {
    /// The names of its Python environments.
    pub environments: Vec<String>,
    /// Why it cannot isolate a job's code, if it cannot.
    pub no_sandbox: Option<String>,
}

/// Why a host may not run a job's code.
#[derive(Debug, thiserror::Error)]
pub enum CodeRefusal {
    #[error(
        "it has no Python environment named `{0}`; set `torch.environment`, or start it with `--python {0}=PATH`"
    )]
    NoEnvironment(String),
    #[error("it has no sandbox ({0}), and without one only administrators may submit code")]
    NoSandbox(String),
}

impl CodeRefusal {
    pub fn is_for_want_of_a_sandbox(&self) -> bool {
        matches!(self, Self::NoSandbox(_))
    }
}

impl PythonInfo {
    /// Admission, the scheduler and the host itself all apply this one rule.
    pub fn refusal(&self, job: &Job) -> Option<CodeRefusal> {
        let environment = &job.spec.torch.as_ref()?.environment;
        if !self.environments.contains(environment) {
            return Some(CodeRefusal::NoEnvironment(environment.clone()));
        }
        let is_trusted = job.upload.as_ref().is_some_and(|upload| upload.is_trusted);
        self.no_sandbox.clone().filter(|_| !is_trusted).map(CodeRefusal::NoSandbox)
    }
}
