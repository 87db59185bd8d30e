//! Every member sends different bytes to every member.
//!
//! Directly, that is `size - 1` messages from each. Over the grid it is about `2 √size`, but most bytes
//! travel twice. Through hubs they also travel twice, in nine messages a member, but the hubs do half of all the
//! work. `journal/exchange.md` and `journal/crowding.md` have the measurements behind the choice.

use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Lane;
use super::grid::Grid;
use super::lane::Collective;
use super::neighbours::all_to_all_peers;
use super::shrink::{RowShape, expand, shrink};
use crate::MeshError;

/// The largest mesh in which [`Route::Auto`] links everybody to everybody.
const DIRECT_SIZE_MAX: usize = 64;

/// How an all-to-all travels. It never changes what arrives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Route {
    /// Direct in small meshes, two hops in large ones, and through hubs where hundreds share a machine.
    #[default]
    Auto,
    /// One message to every peer.
    Direct,
    /// Along a row of the grid, then along a column.
    TwoHop,
    /// Through a few members that relay for all. Every sum, however long, then goes through heads.
    Hubs,
}

impl Route {
    pub(super) fn is_direct(self, size: usize) -> bool {
        self == Self::Direct || (self == Self::Auto && size <= DIRECT_SIZE_MAX)
    }

    pub(super) fn grid(self, size: usize) -> Grid {
        match self {
            _ if self.is_direct(size) => Grid::flat(size),
            Self::Hubs => Grid::with_hubs(size),
            _ => Grid::square(size),
        }
    }
}

impl FromStr for Route {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "auto" => Ok(Self::Auto),
            "direct" => Ok(Self::Direct),
            "two-hop" => Ok(Self::TwoHop),
            "hubs" => Ok(Self::Hubs),
            _ => Err(format!("`{name}` is not a route; use auto, direct, two-hop or hubs")),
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
            let has_hubs = self.route() == Route::Hubs;
            self.begin(if has_hubs { Collective::HubAllToAll } else { Collective::TwoHopAllToAll })?;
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
        let peers = all_to_all_peers(self.rank(), self.size(), self.route());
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
        let (rank, grid) = (self.rank(), self.route().grid(self.size()));
        let (served, relays) = (grid.served_by(rank), grid.relays_in(grid.column_of(rank)));

        let along_row = (0..grid.columns).map(|column| {
            (
                grid.relay(rank, column),
                grid.column(column).iter().map(|&to| take(&mut outgoing[to])).collect(),
            )
        });
        let mut held = self.round(along_row.collect(), &grid.sources(rank), |_| served.len()).await?;

        let along_column = served
            .iter()
            .enumerate()
            .map(|(row, &to)| (to, held.iter_mut().map(|parts| take(&mut parts[row])).collect()));
        let relayed = self.round(along_column.collect(), &relays, |relay| grid.sources(relay).len()).await?;

        let mut incoming = vec![Bytes::new(); self.size()];
        for (&relay, parts) in relays.iter().zip(relayed) {
            for (source, part) in grid.sources(relay).into_iter().zip(parts) {
                incoming[source] = part;
            }
        }
        Ok(incoming)
    }
}
