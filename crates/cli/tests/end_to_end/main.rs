//! The real program, with real processes, sockets and disks.

mod bad_input;
mod cluster;
mod etcd;
mod fork;
mod integrity;
mod isolation;
mod launchers;
mod logs;
mod lost_data;
mod machines;
mod old_version;
mod pool;
mod run;
mod save_every;
mod security;
mod support;
