//! Every way in which a job file can be unusable. Each message names the key and the remedy.

use std::io;
use std::path::PathBuf;

use trimtab_data::DataError;

/// Why a job was refused. All of these are bad input, except for an [outage](Self::is_outage).
#[derive(Debug, thiserror::Error)]
pub enum JobError {
    /// The file could not be read.
    #[error("cannot read the job file {path}: {error}")]
    Unreadable {
        /// The file.
        path: PathBuf,
        /// The system's reason.
        error: io::Error,
    },
    /// The text is not TOML.
    #[error("the job file is not valid TOML: {0}")]
    Syntax(String),
    /// The job would be lost or changed by being stored.
    #[error("the job cannot be stored: {0}")]
    Unstorable(String),
    /// A `--set` argument cannot be applied.
    #[error("--set {argument}: {problem}")]
    Override {
        /// The argument as given.
        argument: String,
        /// What is wrong, and the remedy.
        problem: String,
    },
    /// A key is unknown or missing, or its value cannot be used.
    #[error("`{key}` {problem}")]
    Key {
        /// The dotted key.
        key: String,
        /// What is wrong, and the remedy.
        problem: String,
    },
    /// The data does not suit the job.
    #[error(transparent)]
    Data(#[from] DataError),
    /// The folder of initial weights cannot be read.
    #[error("`init.path`: {0}")]
    Init(trimtab_model::weights::FolderError),
    /// The folder of initial adapters cannot be used.
    #[error("`init.adapter`: {0}")]
    Adapter(trimtab_model::weights::FolderError),
}

impl JobError {
    /// Whether the server that has one of the job's inputs is down, so that the same job may be accepted later.
    pub fn is_outage(&self) -> bool {
        match self {
            Self::Data(error) => error.is_outage(),
            Self::Init(error) | Self::Adapter(error) => error.is_outage,
            _ => false,
        }
    }

    pub(crate) fn key(key: impl Into<String>, problem: impl Into<String>) -> Self {
        Self::Key { key: key.into(), problem: problem.into() }
    }
}

impl From<trimtab_model::weights::FolderError> for JobError {
    fn from(error: trimtab_model::weights::FolderError) -> Self {
        Self::Init(error)
    }
}

impl From<trimtab_model::ConfigError> for JobError {
    fn from(error: trimtab_model::ConfigError) -> Self {
        Self::key(error.key, error.remedy)
    }
}

impl From<trimtab_balance::ConfigError> for JobError {
    fn from(error: trimtab_balance::ConfigError) -> Self {
        Self::key(format!("balance.{}", error.key), error.remedy)
    }
}
