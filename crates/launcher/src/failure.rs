//! How a command fails, and the exit status that each kind of failure gets.

use trimtab_data::DataError;
use trimtab_job::JobError;

/// What a command returns.
pub type Outcome<T = ()> = Result<T, Failure>;

/// Why a command did not succeed. `?` gives [`Failure::Other`], and bad input is named with [`BadInput`].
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
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Other(error.into())
    }
}

/// Marks an error as the user's to put right.
pub trait BadInput<T> {
    /// Gives the error exit status 2, unless it is an outage of S3.
    fn bad_input(self) -> Outcome<T>;
}

impl<T, E: Into<anyhow::Error>> BadInput<T> for Result<T, E> {
    fn bad_input(self) -> Outcome<T> {
        self.map_err(Into::into).map_err(|error: anyhow::Error| {
            let is_outage = error.downcast_ref().is_some_and(JobError::is_outage)
                || error.downcast_ref().is_some_and(DataError::is_outage);
            if is_outage { Failure::Other(error) } else { Failure::BadInput(error) }
        })
    }
}
