//! What the steps of earlier releases need in order to be read, or to get their job back.

pub(super) mod flat_chunks;
pub(super) mod reclaim;
