//! Which processes this one has had a link to lately.
//!
//! First contact can take seconds, while a tunnel, a route or an address is looked up, and the more so when
//! thousands of pairs start together. A peer that was linked a moment ago has no such excuse.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Networks forget an idle path after half a minute or so, and a link may have been idle before it closed.
const REMEMBERED_FOR: Duration = Duration::from_secs(15);

/// When the last link to each address ended. Clones share their state.
#[derive(Clone, Default)]
pub(super) struct Acquaintances(Arc<Mutex<BTreeMap<String, Instant>>>);

impl Acquaintances {
    pub fn knows(&self, address: &str) -> bool {
        self.0.lock().get(address).is_some_and(|parted| parted.elapsed() < REMEMBERED_FOR)
    }

    /// Notes that links to `addresses` have just ended.
    pub fn part_from<'a>(&self, addresses: impl Iterator<Item = &'a String>) {
        let mut parted = self.0.lock();
        parted.retain(|_, at| at.elapsed() < REMEMBERED_FOR);
        parted.extend(addresses.map(|address| (address.clone(), Instant::now())));
    }
}
