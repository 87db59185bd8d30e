//! The collectives between hosts.
//!
//! Two layers on top of `trimtab_net`:
//!
//! - `mesh`: a [`Mesh`] joins the hosts of one generation, opens links as they are needed and watches them.
//! - `collectives`: a [`Lane`] of a mesh runs all-to-all, all-reduce, scan, gather and broadcast.
//!
//! ```
//! # tokio::runtime::Runtime::new().unwrap().block_on(async {
//! let members = trimtab_collectives::Lane::in_process(3).await.into_iter().map(|mut lane| async move {
//!     let mut counts = [lane.rank() as i64, 1];
//!     lane.all_reduce(&mut counts).await.unwrap();
//!     counts
//! });
//! assert_eq!(futures::future::join_all(members).await, [[3, 3]; 3]);
//! # });
//! ```

mod collectives;
mod mesh;

pub use collectives::{Lane, LaneStats, Route, RowShape, Scan, Summing, add_packed, pack};
pub use mesh::{Mesh, MeshError, MeshErrorKind, MeshListener, MeshOptions};
