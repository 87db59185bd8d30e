//! From byte streams to authenticated connections that carry checksummed frames.

mod connection;
mod encryption;
mod endpoint;
mod error;
mod frame;
mod handshake;
mod in_memory;
mod network;
mod secret;

pub use connection::Activity;
pub use connection::{Connection, Receiver, Sender};
pub use endpoint::{Acceptor, Endpoint};
pub use error::ConnectionError;
pub use frame::PAYLOAD_ALIGNMENT;
pub use handshake::{PROTOCOL_VERSION, Purpose};
pub use in_memory::InMemory;
pub use network::{Listener, Network, Stream, Tcp};
pub use secret::{BadSecret, Secret};
