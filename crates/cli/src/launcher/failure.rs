//! How a command fails, and the exit status that each kind of failure gets.

use std::io::{self, Write};
use std::process::ExitCode;

use trimtab_pool::{ClientError, printable};

/// What a command returns.
pub type Outcome<T = ()> = Result<T, Failure>;

/// Whoever was reading stdout has gone.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub struct StdoutClosed;

/// Why a command did not succeed. `?` gives [`Failure::Other`], except for a request that a pool refused as wrong.
/// Other bad input is named with [`BadInput`].
#[derive(Debug)]
pub enum Failure {
    /// The user can put it right by changing what they gave. Exit status 2.
    BadInput(anyhow::Error),
    /// Anything else. Exit status 1.
    Other(anyhow::Error),
}

impl Failure {
    /// Bad input. The message names the key or file, and the remedy.
    pub fn bad_input(message: impl Into<String>) -> Self {
        Self::BadInput(anyhow::Error::msg(message.into()))
    }

    /// Any other failure.
    pub fn other(message: impl Into<String>) -> Self {
        Self::Other(anyhow::Error::msg(message.into()))
    }

    /// Tells the user, and gives the exit status.
    pub fn report(self) -> ExitCode {
        let (status, error) = match self {
            Self::BadInput(error) => (2, error),
            Self::Other(error) => (1, error),
        };
        // A closed pipe, as after `| head`, needs no message.
        if !error.is::<StdoutClosed>() {
            let _ = writeln!(io::stderr(), "error: {}", printable(&format!("{error:#}")));
        }
        ExitCode::from(status)
    }
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        let error: anyhow::Error = error.into();
        match error.downcast_ref::<ClientError>() {
            Some(refusal) if refusal.is_bad_input() => Self::BadInput(error),
            _ => Self::Other(error),
        }
    }
}

/// Marks an error as the user's to put right.
pub trait BadInput<T> {
    /// Gives the error exit status 2.
    fn bad_input(self) -> Outcome<T>;
}

impl<T, E: Into<anyhow::Error>> BadInput<T> for Result<T, E> {
    fn bad_input(self) -> Outcome<T> {
        self.map_err(|error| Failure::BadInput(error.into()))
    }
}
