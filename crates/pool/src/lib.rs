//! The shared pool: who may do what, which job runs where, and the HTTP API with its client.

pub mod api;
mod client;
pub mod schedule;
pub mod tensorboard;
mod token;

pub use client::{Client, ClientConfig, ClientError};
pub use token::Token;
