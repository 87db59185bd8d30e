//! The shared pool: who may do what, which job runs where, and the HTTP API with its client.
//!
//! - `schedule` shares out the hosts, as a pure function that gives each waiting job its reason. [`FairShare`]
//!   hands that to the runtime's coordinator.
//! - `server` is the API, the dashboard and the metrics; [`api`] has the types that cross it, and [`Client`]
//!   is the other end.
//! - `archive` copies jobs to a folder or to S3, and back.
//!
//! Only a job's owner or an administrator changes it. Every answer about a job is of saved steps alone.

pub mod api;
mod archive;
mod client;
mod policy;
mod schedule;
mod server;
pub mod tensorboard;
mod token;

pub use client::{Client, ClientConfig, ClientError};
pub use policy::FairShare;
pub use server::{ApiConfig, ServeError, TlsFiles, openapi, serve};
pub use token::Token;
