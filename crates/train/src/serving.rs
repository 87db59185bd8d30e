//! Tells when every expert that a host holds has processed tokens, which is when a recovery has restored its service.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::SetOnce;

pub(crate) struct Serving {
    /// The layer and index of each expert that has processed none yet.
    unused: Mutex<BTreeSet<(usize, u32)>>,
    all_used: Arc<SetOnce<()>>,
}

impl Serving {
    pub fn new(held: impl Iterator<Item = (usize, u32)>) -> Self {
        let serving = Self { unused: Mutex::new(held.collect()), all_used: Arc::default() };
        serving.note(0, []);
        serving
    }

    /// These `experts` have just processed tokens, here or on a host that borrowed them.
    pub fn note(&self, layer: usize, experts: impl IntoIterator<Item = u32>) {
        if self.all_used.initialized() {
            return;
        }
        let mut unused = self.unused.lock();
        for expert in experts {
            unused.remove(&(layer, expert));
        }
        if unused.is_empty() {
            self.finish();
        }
    }

    /// Call it at the end of a step: an expert that is still unused was chosen by no token.
    pub fn finish(&self) {
        let _ = self.all_used.set(());
    }

    pub fn all_used(&self) -> impl Future<Output = ()> + use<> {
        let all_used = self.all_used.clone();
        async move { *all_used.wait().await }
    }
}
