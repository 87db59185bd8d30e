//! Authenticated connections and the collectives between hosts.
//!
//! Three layers, each built on the one before:
//!
//! - `transport`: an [`Endpoint`] turns the byte streams of a [`Network`] into [`Connection`]s whose
//!   other end has proved that it knows the pool's [`Secret`].
//! - `mesh`: a [`Mesh`] joins the hosts of one epoch, opens links as they are needed and watches them.
//! - `collectives`: a [`Lane`] of a mesh runs all-to-all, all-reduce, scan, gather and broadcast.
//!
//! ```
//! # tokio::runtime::Runtime::new().unwrap().block_on(async {
//! let members = trimtab_exchange::Lane::in_process(3).await.into_iter().map(|mut lane| async move {
//!     let mut counts = [lane.rank() as i64, 1];
//!     lane.all_reduce(&mut counts).await.unwrap();
//!     counts
//! });
//! assert_eq!(futures::future::join_all(members).await, [[3, 3]; 3]);
//! # });
//! ```

mod collectives;
mod mesh;
mod transport;

pub use collectives::{Lane, LaneStats, Route, RowShape, Scan, Summing, add_packed, pack};
pub use mesh::{Mesh, MeshError, MeshErrorKind, MeshOptions, Switchboard};
pub use transport::{
    Acceptor, BadSecret, Connection, ConnectionError, Endpoint, InMemory, Listener, Network,
    PROTOCOL_VERSION, Purpose, Receiver, Secret, Sender, Stream, Tcp,
};
