//! Gives a job of one copy a second as soon as the pool has a second stable host.
//!
//! Only a pool of one host admits or restores a job with one copy, so no such job has chosen that over two.

use std::time::Duration;

use super::Server;

const POLL: Duration = Duration::from_secs(1);
const COPIES: usize = 2;

/// Runs for as long as the server does.
pub(super) async fn keep_adding(server: Server) {
    loop {
        tokio::time::sleep(POLL).await;
        let Ok(leader) = server.leader() else { continue };
        for id in leader.jobs_with_fewer_copies(COPIES) {
            // An order that fails is given again at the next look.
            if leader.raise_copies(&id, COPIES).await.is_ok() {
                tracing::info!(job = %id, "keeps {COPIES} copies, now that the pool has the hosts");
            }
        }
    }
}
