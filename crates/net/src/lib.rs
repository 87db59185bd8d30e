//! Authenticated connections between the processes of a pool.
//!
//! An [`Endpoint`] dials and listens on a [`Network`], which is [`Tcp`] in production and simulated in tests.
//! Both ends of a new stream prove that they know the pool's [`Secret`], optionally inside TLS. The resulting
//! [`Connection`] splits into a [`Sender`] and a [`Receiver`] of checksummed frames, each of which holds a
//! typed message and a binary payload. [`collectives`] joins a job's hosts in a mesh, and a [`Platform`] keeps long work
//! away from the threads that serve connections. Timeouts count only the time for which the process was [`awake`].

pub mod awake;
pub mod collectives;
mod connection;
mod encryption;
mod endpoint;
mod error;
mod frame;
mod handshake;
mod in_memory;
mod network;
mod platform;
mod secret;
mod timeouts;
mod traffic;
mod version;

pub use connection::Activity;
pub use connection::{Connection, Receiver, Sender};
pub use endpoint::{Acceptor, Endpoint};
pub use error::ConnectionError;
pub use frame::PAYLOAD_ALIGNMENT;
pub use handshake::Purpose;
pub use in_memory::InMemory;
pub use network::{Listener, Network, Stream, Tcp};
pub use platform::{Crashed, Platform};
pub use secret::{BadSecret, Secret};
pub use timeouts::{Timeouts, patience_among};
pub use traffic::Traffic;
pub use version::{PROTOCOL_VERSION, Since};
