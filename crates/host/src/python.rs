//! The Python environments that a host offers to jobs.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use trimtab_engine_torch::sandbox::{Environment, Isolation};
use trimtab_protocol::{CodeRefusal, PythonInfo};

/// A host that fails here is left out of the job until it restarts, so one killed process must not decide that.
const ATTEMPTS: usize = 3;

/// The default offers none, so the host trains only the built-in model.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PythonConfig {
    /// Each environment's interpreter, by the name that jobs give in `torch.environment`.
    pub environments: BTreeMap<String, PathBuf>,
    /// Files and folders that a job must not see, even if they lie inside an environment.
    pub private_paths: Vec<PathBuf>,
    /// Whether an administrator's code may run where no sandbox works.
    pub allows_unconfined_code: bool,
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

    /// Looks at the environment `name` as it is now, and finds a sandbox for it. The error says why this host cannot be used.
    pub(crate) fn open(&self, name: &str, is_trusted: bool) -> Result<(Environment, Isolation), String> {
        let python =
            self.environments.get(name).ok_or_else(|| CodeRefusal::NoEnvironment(name.into()).to_string())?;
        let environment = persist(|| Environment::inspect(python)).map_err(|error| error.to_string())?;
        let environment = environment.hiding(self.private_paths.iter().cloned());
        match persist(|| Isolation::bubblewrap(&environment)) {
            Ok(isolation) => Ok((environment, isolation)),
            Err(error) if is_trusted && !self.allows_unconfined_code => Err(format!(
                "it has no sandbox ({error}); to run an administrator's code without one, restart it with \
                 --allow-unconfined-code"
            )),
            Err(error) if is_trusted => {
                tracing::warn!("running an administrator's code without a sandbox: {error}");
                Ok((environment, Isolation::None))
            }
            Err(error) => Err(CodeRefusal::NoSandbox(error.to_string()).to_string()),
        }
    }
}

fn persist<T, E>(attempt: impl Fn() -> Result<T, E>) -> Result<T, E> {
    (1..ATTEMPTS).fold(attempt(), |outcome, _| outcome.or_else(|_| attempt()))
}
