//! The shared pool: who may do what, which job runs where, and the HTTP API with its client.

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
