//! Connection errors. A connection cannot be used after any of them.

use std::io;
use std::time::Duration;

/// Why a connection could not be made or kept.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    /// The network reported an error.
    #[error(transparent)]
    Io(io::Error),
    /// The other end closed the connection, or its process ended.
    #[error("the other end closed the connection")]
    Closed,
    /// No byte was transferred for this long.
    #[error("nothing moved for {0:?}")]
    TimedOut(Duration),
    /// The other end speaks some other protocol.
    #[error("the other end is not a trimtab process; check the address")]
    NotTrimtab,
    /// The other end runs a release that this one cannot talk to.
    #[error(
        "the other end speaks protocol {theirs} and this one {ours}, which are too far apart; run one release on the whole pool"
    )]
    Version {
        /// This process's protocol version.
        ours: u32,
        /// The peer's protocol version.
        theirs: u32,
    },
    /// The two ends do not know the same secret.
    #[error("the two ends hold different pool secrets; give every process a copy of the same secret file")]
    WrongSecret,
    /// A frame is larger than the receiver allows.
    #[error("a frame of {bytes} bytes is over the limit of {limit_bytes}")]
    TooLarge {
        /// The size that the frame announced.
        bytes: u64,
        /// The most that the receiver accepts.
        limit_bytes: usize,
    },
    /// A frame does not match its checksum.
    #[error("a frame was damaged in transit")]
    Corrupt,
    /// A message could not be encoded, or is not of the type that the receiver expects.
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
}

impl From<io::Error> for ConnectionError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        match error.kind() {
            BrokenPipe | ConnectionReset | UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}
