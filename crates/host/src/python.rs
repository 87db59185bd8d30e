//! The Python environments that a host offers to jobs.

use std::collections::BTreeMap;
use std::path::PathBuf;

use trimtab_protocol::PythonInfo;
use trimtab_sandbox::Isolation;

/// The default offers none, so the host trains only the built-in model.
#[derive(Clone, Debug, Default)]
pub struct PythonConfig {
    /// Each environment's interpreter, by the name that jobs give in `torch.environment`.
    pub environments: BTreeMap<String, PathBuf>,
    /// Files and folders that a job must not see, even if they lie inside an environment.
    pub private_paths: Vec<PathBuf>,
}

impl PythonConfig {
    /// What to tell the leader. This starts no Python, so it does not delay a restart.
    pub fn info(&self) -> PythonInfo {
        let failure = if self.environments.is_empty() { None } else { Isolation::find_bubblewrap().err() };
        PythonInfo {
            environments: self.environments.keys().cloned().collect(),
            no_sandbox: failure.map(|error| error.to_string()),
        }
    }
}
