//! The shared pool: users and permissions, and the HTTP API with its client.
//!
//! - `server` serves the API, the dashboard and the metrics. [`api`] has the request and response types, and
//!   [`Client`] is the client.
//! - `job_log` records what has happened to each job.
//!
//! Only a job's owner or an administrator can change it. Every answer about a job covers saved steps only.

pub mod api;
mod client;
mod job_log;
mod printable;
mod scalars;
mod server;
pub mod sweep;
pub mod tensorboard;
mod token;

pub use client::{Client, ClientConfig, ClientError, fresh_job_id};
pub use job_log::collect_job_logs;
pub use printable::printable;
pub use scalars::Scalars;
pub use server::{ApiConfig, ServeError, TlsFiles, check_room, derived_authority, estimate, openapi, serve};
pub use token::Token;
