//! Counts the bytes that pass the connections of one endpoint.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

/// What has passed in each direction.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Some of them may still be in a socket's buffer.
    pub sent_bytes: u64,
    /// Parts of messages count too.
    pub received_bytes: u64,
}

#[derive(Default)]
pub(crate) struct TrafficMeter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl TrafficMeter {
    pub fn note_sent(&self, bytes: usize) {
        self.sent_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn note_received(&self, bytes: usize) {
        self.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn take(&self) -> Traffic {
        Traffic {
            sent_bytes: self.sent_bytes.swap(0, Relaxed),
            received_bytes: self.received_bytes.swap(0, Relaxed),
        }
    }
}
