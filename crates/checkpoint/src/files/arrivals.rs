//! The files that a host is fetching because it was told to copy them.
//!
//! Invariant: a file is on its way from the same holders only once, however many callers ask for it meanwhile. A last
//! copy is so from any holders, which share its [`Pieces`].

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::pieces::Pieces;
use super::{File, FileClient, FileId, Peer};

/// Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Arrivals(Arc<Mutex<BTreeMap<Route, Weak<Arrival>>>>);

/// A file, and the holders from which it comes.
pub(super) type Route = (FileId, Vec<Peer>);

pub(super) struct Arrival {
    route: Route,
    client: FileClient,
    /// Only of a last copy.
    pieces: Option<Arc<Pieces>>,
    file: OnceCell<Option<File>>,
}

impl Arrivals {
    pub fn join(&self, route: Route, is_last_copy: bool, client: &FileClient) -> Arc<Arrival> {
        let pieces = || self.pieces_of(&route.0).unwrap_or_else(|| Pieces::of(route.0.clone()).into());
        let (pieces, mut arrivals) = (is_last_copy.then(pieces), self.0.lock());
        arrivals.retain(|_, arrival| arrival.strong_count() > 0);
        arrivals.get(&route).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (client, file) = (client.counting_anew(false), OnceCell::new());
            let arrival = Arc::new(Arrival { route: route.clone(), client, pieces, file });
            arrivals.insert(route, Arc::downgrade(&arrival));
            arrival
        })
    }

    /// Those of `file`, if it is on its way as a last copy.
    pub fn pieces_of(&self, file: &FileId) -> Option<Arc<Pieces>> {
        let arrivals = self.0.lock();
        let of_file = arrivals.range((file.clone(), Vec::new())..).take_while(|((it, _), _)| it == file);
        of_file.filter_map(|(_, arrival)| arrival.upgrade()).find_map(|it| it.pieces.clone())
    }

    pub fn routes(&self) -> Vec<Route> {
        self.0.lock().iter().filter(|(_, it)| it.strong_count() > 0).map(|(route, _)| route.clone()).collect()
    }
}

impl Arrival {
    pub async fn file(&self) -> Option<&File> {
        let (id, holders) = &self.route;
        let fetch = async || match &self.pieces {
            Some(pieces) => Box::pin(pieces.fetch(&self.client, holders)).await,
            None => self.client.fetch(id, holders).await.ok(),
        };
        self.file.get_or_init(fetch).await.as_ref()
    }

    /// Of a last copy, it is the file's length only once that is whole and right.
    pub fn received_bytes(&self) -> u64 {
        let bytes = self.route.0.bytes;
        match &self.pieces {
            Some(_) if self.is_whole() => bytes,
            Some(pieces) => pieces.received_bytes().min(bytes.saturating_sub(1)),
            None => self.client.received_bytes(bytes),
        }
    }

    pub fn is_last_copy(&self) -> bool {
        self.pieces.is_some()
    }

    pub fn is_whole(&self) -> bool {
        matches!(self.file.get(), Some(Some(_)))
    }
}

/// Runs `work`, and calls `on_arrival` once that has made the file arrive. It then needs its link no more, though its disk may take long.
pub async fn noting_arrival<T>(
    work: impl Future<Output = T>,
    has_arrived: impl Fn() -> bool,
    on_arrival: impl FnOnce(),
) -> T {
    let (mut work, mut on_arrival) = (pin!(work), Some(on_arrival));
    let poll = poll_fn(|context| {
        let outcome = work.as_mut().poll(context);
        on_arrival.take_if(|_| outcome.is_pending() && has_arrived()).into_iter().for_each(|call| call());
        outcome
    });
    poll.await
}
