//! Why the leader could not do what it was asked to.

/// Why a request was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaderError {
    /// The request may or may not have taken effect, and is safe to repeat.
    #[error("this server no longer leads; try again")]
    Deposed,
    /// Its [`Sequencer`] is out of date. It has changed nothing, and may be repeated with a new one.
    #[error("a later order or a new leader has overtaken this request; send it again with a new sequencer")]
    Overtaken,
    /// It names something that does not exist.
    #[error("{0}")]
    NotFound(String),
    /// It conflicts with the job's current state.
    #[error("{0}")]
    Conflict(String),
    /// The files that it needs are on hosts that are away.
    #[error("{0}")]
    Unavailable(String),
    /// The files that it needs are on no host at all.
    #[error("{0}")]
    Lost(String),
}

impl From<Deposed> for LeaderError {
    fn from(_: Deposed) -> Self {
        Self::Deposed
    }
}

/// The term is over: the store is out of reach, or somebody else has written to it.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the metadata store is out of reach, or was changed by another server")]
pub(crate) struct Deposed;
