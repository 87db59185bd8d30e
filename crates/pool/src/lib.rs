//! The queue, users, HTTP API and dashboard.
