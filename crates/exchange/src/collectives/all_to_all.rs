//! Every member sends different bytes to every member.
//!
//! Directly, that is `size - 1` messages from each. Over the grid it is about `2 √size`, but most bytes
//! travel twice. `journal/exchange.md` has the measurements behind the choice.

use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::grid::Grid;
use super::lane::Collective;
use super::shrink::{RowShape, expand, shrink};
use super::{Lane, neighbours};
use crate::MeshError;

/// The largest mesh in which [`Route::Auto`] links everybody to everybody.
const DIRECT_SIZE_MAX: usize = 64;

/// How an all-to-all travels. It never changes what arrives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Route {
    /// Direct in small meshes, two hops in large ones.
    #[default]
    Auto,
    /// One message to every peer.
    Direct,
    /// Along a row of the grid, then along a column.
    TwoHop,
}

impl Route {
    pub(super) fn is_direct(self, size: usize) -> bool {
        self == Self::Direct || (self == Self::Auto && size <= DIRECT_SIZE_MAX)
    }
}

impl FromStr for Route {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "auto" => Ok(Self::Auto),
            "direct" => Ok(Self::Direct),
            "two-hop" => Ok(Self::TwoHop),
            _ => Err(format!("`{name}` is not a route; use auto, direct or two-hop")),
        }
    }
}

impl Lane {
    /// Sends `outgoing[r]` to rank `r`, and returns what each rank sent here. Nothing is copied outside the
    /// operating system. Parts from peers are aligned to 8 bytes; this member's own comes back as given.
    pub async fn all_to_all(&mut self, outgoing: Vec<Bytes>) -> Result<Vec<Bytes>, MeshError> {
        assert_eq!(outgoing.len(), self.size(), "an all-to-all takes one part for each member");
        let incoming = if self.route().is_direct(self.size()) {
            self.begin(Collective::DirectAllToAll)?;
            let everyone: Vec<usize> = (0..self.size()).collect();
            self.swap(outgoing.into_iter().enumerate().collect(), &everyone).await?
        } else {
            self.begin(Collective::TwoHopAllToAll)?;
            self.two_hops(outgoing).await?
        };
        self.end().await?;
        Ok(incoming)
    }

    /// An all-to-all among the members whose ranks differ from this one's by a multiple of `stride`, with a part for
    /// each in order. If they are bf16 `rows`, they are shrunk without loss where the mesh spans machines.
    pub async fn all_to_all_among(
        &mut self,
        stride: usize,
        parts: Vec<Bytes>,
        rows: Option<RowShape>,
    ) -> Result<Vec<Bytes>, MeshError> {
        self.stride = stride;
        let incoming = match rows {
            Some(shape) => self.all_to_all_rows(parts, shape).await,
            None => self.all_to_all(parts).await,
        };
        self.stride = 1;
        incoming
    }

    /// Starts to open the links that [`Self::all_to_all_among`] will need.
    pub fn open_links_among(&mut self, stride: usize) {
        self.stride = stride;
        let peers = neighbours(self.rank(), self.size(), self.route());
        self.open_links(peers.into_iter().map(|peer| self.mesh_rank(peer)));
        self.stride = 1;
    }

    async fn all_to_all_rows(
        &mut self,
        mut parts: Vec<Bytes>,
        shape: RowShape,
    ) -> Result<Vec<Bytes>, MeshError> {
        if !self.shrinks() {
            return self.all_to_all(parts).await;
        }
        let rank = self.rank();
        for (_, part) in parts.iter_mut().enumerate().filter(|(peer, _)| *peer != rank) {
            *part = shrink(part, shape).into();
        }
        let mut parts = self.all_to_all(parts).await?;
        for (peer, part) in parts.iter_mut().enumerate().filter(|(peer, _)| *peer != rank) {
            *part = expand(part, shape).ok_or_else(|| self.blame(peer))?.into();
        }
        Ok(parts)
    }

    async fn two_hops(&mut self, mut outgoing: Vec<Bytes>) -> Result<Vec<Bytes>, MeshError> {
        use std::mem::take;
        let (rank, grid) = (self.rank(), Grid::square(self.size()));
        let my_column = grid.column(grid.column_of(rank));

        let along_row = (0..grid.columns).map(|column| {
            (
                grid.relay(rank, column),
                grid.column(column).iter().map(|&to| take(&mut outgoing[to])).collect(),
            )
        });
        let mut held = self.round(along_row.collect(), &grid.sources(rank), |_| my_column.len()).await?;

        let along_column = my_column
            .iter()
            .enumerate()
            .map(|(row, &to)| (to, held.iter_mut().map(|parts| take(&mut parts[row])).collect()));
        let relayed =
            self.round(along_column.collect(), &my_column, |relay| grid.sources(relay).len()).await?;

        let mut incoming = vec![Bytes::new(); self.size()];
        for (&relay, parts) in my_column.iter().zip(relayed) {
            for (source, part) in grid.sources(relay).into_iter().zip(parts) {
                incoming[source] = part;
            }
        }
        Ok(incoming)
    }
}
