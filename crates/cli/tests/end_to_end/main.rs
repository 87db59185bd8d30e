//! The real program, with real processes, sockets and disks.

mod bad_input;
mod cluster;
mod engines;
mod etcd;
mod integrity;
mod isolation;
mod machines;
mod pool;
mod run;
mod security;
mod support;
