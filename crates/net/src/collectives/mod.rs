//! Messages and collectives between the hosts of one generation.
//!
//! A [`Mesh`] joins the hosts, opens links as they are needed and watches them. A [`Communicator`] on it sends tagged
//! messages from one rank to another, as MPI does, and runs gather, broadcast and all-reduce.
//!
//! ```
//! # tokio::runtime::Runtime::new().unwrap().block_on(async {
//! let members = trimtab_net::collectives::Communicator::in_process(3).await.into_iter().map(|member| async move {
//!     let mut counts = [member.rank() as i64, 1];
//!     member.all_reduce(&mut counts).await.unwrap();
//!     counts
//! });
//! assert_eq!(futures::future::join_all(members).await, [[3, 3]; 3]);
//! # });
//! ```

mod communicator;
mod mesh;
mod packing;
mod tree;

pub use communicator::Communicator;
pub use mesh::{Mesh, MeshError, MeshErrorKind, MeshListener, MeshOptions, Priority, Registration, Tag};
pub use packing::{add_packed, pack};
