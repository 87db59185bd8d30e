//! The metadata store's promises, checked on the embedded store and on real etcd from PATH.

mod contract;
mod embedded;
mod etcd;
