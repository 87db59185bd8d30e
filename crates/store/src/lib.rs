//! Saved files on the hosts, and the small records on etcd or the embedded store.

pub mod records;
pub mod sabotage;
