//! Every way in which data can be unusable. Each message names the file or key, and the remedy.

use std::io;
use std::path::{Path, PathBuf};

/// Why data could not be prepared, opened or read.
#[derive(Debug, thiserror::Error)]
pub enum DataError {
    /// The folder holds no finished data set.
    #[error(
        "{0} is not a prepared data set; correct the path, or make one from text with `trimtab data prepare \
         NEW_FOLDER --source NAME=TEXT_FOLDER`"
    )]
    NotPrepared(PathBuf),
    /// A file differs from what was prepared.
    #[error("{path} {problem}; copy the data set again, or prepare it again")]
    Damaged {
        /// The file.
        path: PathBuf,
        /// How it differs.
        problem: String,
    },
    /// A key of the job file, or an argument of `data prepare`, cannot be used.
    #[error("`{key}` {problem}")]
    Invalid {
        /// The dotted key, or the flag.
        key: String,
        /// What is wrong, and the remedy.
        problem: String,
    },
    /// A file or folder named on the command line cannot be used.
    #[error("{path}: {problem}")]
    BadInput {
        /// The file or folder.
        path: PathBuf,
        /// What is wrong, and the remedy.
        problem: String,
    },
    /// Reading an input file failed, which says nothing about what kind of file it is.
    #[error("{path}: cannot be read ({problem}); {remedy}")]
    Unreadable {
        /// The file.
        path: PathBuf,
        /// The reason of the system, the server or the decoder.
        problem: String,
        /// What to do about it.
        remedy: &'static str,
    },
    /// An S3 server did not answer, or refused.
    #[error(
        "cannot reach {url} ({problem}); check the bucket's name, that its server is up, and AWS_ENDPOINT_URL, \
         AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
    )]
    Unreachable {
        /// The object or prefix.
        url: PathBuf,
        /// The server's or the network's reason.
        problem: String,
        /// Whether the same request may succeed later.
        is_outage: bool,
    },
    /// A data set was made, and has not reached S3.
    #[error("{cause}. The tokenized data is kept in {folder}, and the same command goes on from there")]
    NotUploaded {
        /// Why.
        cause: Box<DataError>,
        /// The data set on this machine.
        folder: PathBuf,
    },
    /// The operating system refused.
    #[error("cannot use {path}: {error}")]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// The system's reason.
        error: io::Error,
    },
}

impl DataError {
    /// Whether the user's input is at fault rather than the machine.
    pub fn is_bad_input(&self) -> bool {
        match self {
            Self::Io { error, .. } => matches!(
                error.kind(),
                io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied | io::ErrorKind::NotADirectory
            ),
            Self::NotUploaded { cause, .. } => cause.is_bad_input(),
            _ => !self.is_outage(),
        }
    }

    /// Whether an S3 server is down or overloaded.
    pub fn is_outage(&self) -> bool {
        matches!(self, Self::Unreachable { is_outage: true, .. })
    }

    pub(crate) fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io { path: path.to_owned(), error }
    }

    pub(crate) fn damaged(path: &Path, problem: impl Into<String>) -> Self {
        Self::Damaged { path: path.to_owned(), problem: problem.into() }
    }

    pub(crate) fn invalid(key: impl Into<String>, problem: impl Into<String>) -> Self {
        Self::Invalid { key: key.into(), problem: problem.into() }
    }

    pub(crate) fn bad_input(path: &Path, problem: impl Into<String>) -> Self {
        Self::BadInput { path: path.to_owned(), problem: problem.into() }
    }
}
