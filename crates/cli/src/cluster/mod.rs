//! Finding the pool that a command is for.

use std::path::Path;

use trimtab_pool::Client;

use crate::failure::{BadInput, Outcome};

/// A way to a pool, for the length of one command.
pub struct Session {
    pub client: Client,
    /// Whether the cluster was started only for this command, and trains nothing.
    pub stopped: bool,
}

pub async fn connect(_dir: Option<&Path>) -> Outcome<Session> {
    Ok(Session { client: Client::from_env().bad_input()?, stopped: false })
}
