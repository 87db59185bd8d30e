//! The code that is uploaded with a job.
//!
//! Invariant: a job holds only the code that its `model.digest` names, so its fingerprint covers every byte of it.

use serde::{Deserialize, Serialize};
use trimtab_model::torch::{Code, Probe, STOCK_CODE};

use crate::{Job, JobError, JobSpec};

/// A job's code, as the pool keeps it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upload {
    /// The folder that `model.code` named.
    pub code: Code,
    /// Whether an administrator submitted it, so that a host without a sandbox may run it.
    pub is_trusted: bool,
}

impl JobSpec {
    /// Reads the folder that `model.code` names, if there is one, and fills in `model.digest`.
    pub fn pack_code(&mut self) -> Result<Option<Code>, JobError> {
        let Some(folder) = &self.model.code else { return Ok(None) };
        let refuse = |why: String| JobError::key("model.code", format!("({}) {why}", folder.display()));
        let code = if folder.as_os_str() == STOCK_CODE {
            let problem = "needs an init.path whose config.json this machine can read";
            self.model.args.get("config_json").map(|_| Code::stock()).ok_or_else(|| refuse(problem.into()))?
        } else if folder.join("model.py").is_file() {
            Code::pack(folder).map_err(|error| refuse(format!("cannot be uploaded: {error}")))?
        } else {
            return Err(refuse("is not a folder with a model.py; name one".into()));
        };
        self.model.digest = Some(code.digest().to_string());
        Ok(Some(code))
    }

    /// Fills in what a client sends beside a job file.
    pub fn attach(&mut self, code: Option<&Code>, probe: Option<Probe>) -> Result<(), JobError> {
        if let Some(torch) = &mut self.torch {
            (self.model.digest, torch.probe) = (code.map(|code| code.digest().to_string()), probe);
        }
        self.check_code(code)
    }

    /// Fails unless `code` is what this job file names.
    pub fn check_code(&self, code: Option<&Code>) -> Result<(), JobError> {
        match (code.map(|code| code.digest().to_string()), &self.model.code) {
            (None, None) => Ok(()),
            (None, Some(named)) if named.as_os_str() == STOCK_CODE => Err(JobError::key(
                "init.path",
                "holds a class for the PyTorch engine; submit the job with `trimtab submit`, and with a path at which that \
                 command can read the folder too",
            )),
            (None, Some(_)) => {
                Err(JobError::key("model.code", "was not uploaded; submit the job with `trimtab submit`"))
            }
            (digest, _) if digest == self.model.digest => Ok(()),
            (Some(_), _) => Err(JobError::key("model.code", "does not name the code that was uploaded")),
        }
    }
}

impl Job {
    /// This job with its code, which a job of the built-in model does not have.
    pub fn with_upload(self, upload: Option<Upload>) -> Result<Self, JobError> {
        self.spec.check_code(upload.as_ref().map(|upload| &upload.code))?;
        Ok(Self { upload, ..self })
    }

    /// Whether training this job runs its owner's code.
    pub fn runs_code(&self) -> bool {
        self.spec.model.code.is_some()
    }
}
