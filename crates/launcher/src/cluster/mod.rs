//! A cluster that lives in one folder, and is started and stopped as a whole.
//!
//! A command takes the folder's lock, writes a `layout` and starts a [`supervisor`], which is a process
//! of its own. The supervisor has a `backend` start the rest, restarts what dies, and keeps
//! `cluster.json` current. Every process is stopped with SIGKILL: none has anything to finish, because each
//! must survive a power cut anyway.

mod backend;
mod ballast;
pub mod binding;
mod certificates;
mod control;
mod flags;
mod folder;
mod home;
mod layout;
mod legacy;
mod listing;
mod ports;
mod processes;
mod readiness;
mod settings;
pub mod supervisor;

pub use backend::step::run_task;
pub use control::{ClusterLock, Running};
pub use flags::Flags;
pub use folder::{Folder, create_private, write_private};
pub use layout::{Layout, Lifetime, find_program};
pub use legacy::check_needs_no_migration;
pub use processes::Role;
pub use readiness::{Access, HostList, KnownHost, Missing};
pub use settings::{
    ALLOW_PLAIN_HTTP, ApiTlsArgs, Encryption, EtcdTlsArgs, LocalSettings, NamedPython, Settings, Store,
};
