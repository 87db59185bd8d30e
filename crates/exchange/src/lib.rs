//! Authenticated connections and the collectives between hosts.
