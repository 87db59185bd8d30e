//! Starts, supervises and stops the processes of a cluster.
//!
//! - [`cluster`]: the processes of one folder, on this machine or through Slurm or Ray.
//! - [`etcd`]: runs an etcd member so that it never votes with an empty or old disk.
//! - [`process`]: what each of those processes does about its parent and its folder.
//! - [`failure`]: how a command fails, and with which exit status.
//!
//! It knows nothing of the coordinator or of the API, and so compiles beside them.

pub mod cluster;
pub mod etcd;
pub mod failure;
pub mod process;
