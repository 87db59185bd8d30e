//! The files that a host is fetching because it was told to copy them.
//!
//! Invariant: a file is on its way from the same holders only once, however many callers ask for it meanwhile.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{File, FileClient, FileId, Peer};

/// Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Arrivals(Arc<Mutex<BTreeMap<Route, Weak<Arrival>>>>);

/// A file, and the holders from which it comes.
pub(super) type Route = (FileId, Vec<Peer>);

pub(super) struct Arrival {
    route: Route,
    client: FileClient,
    file: OnceCell<Option<File>>,
}

impl Arrivals {
    pub fn join(&self, route: Route, is_last_copy: bool, client: &FileClient) -> Arc<Arrival> {
        let mut arrivals = self.0.lock();
        arrivals.retain(|_, arrival| arrival.strong_count() > 0);
        arrivals.get(&route).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (client, file) = (client.counting_anew(is_last_copy), OnceCell::new());
            let arrival = Arc::new(Arrival { route: route.clone(), client, file });
            arrivals.insert(route, Arc::downgrade(&arrival));
            arrival
        })
    }

    pub fn routes(&self) -> Vec<Route> {
        self.0.lock().iter().filter(|(_, it)| it.strong_count() > 0).map(|(route, _)| route.clone()).collect()
    }
}

impl Arrival {
    pub async fn file(&self) -> Option<&File> {
        let (id, holders) = &self.route;
        self.file.get_or_init(async || self.client.fetch(id, holders).await.ok()).await.as_ref()
    }

    pub fn received_bytes(&self) -> u64 {
        self.client.received_bytes(self.route.0.bytes)
    }
}
