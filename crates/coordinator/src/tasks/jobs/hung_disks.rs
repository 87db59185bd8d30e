//! Asks a host for a job's files until it lists them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tokio::time::sleep;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_net::awake::Stopwatch;

use crate::inventory::{TIMEOUT, wait_out_listing};
use crate::state::Event;
use crate::tasks::term::Term;

const PAUSE: Duration = Duration::from_secs(1);

pub(crate) async fn probe(term: &Arc<Term>, job: &JobId, host: &HostId) {
    let session = term.state().session(host).map(|it| (it.info.peer.clone(), it.gone.clone()));
    if let Some((peer, gone)) = session {
        let file_count = AtomicU64::new(term.state().hosts.get(host).map_or(0, |it| it.file_count));
        let until_listed = async {
            loop {
                let mut waited = Stopwatch::for_limit(TIMEOUT);
                let has_listed = tokio::select! {
                    biased;
                    listing = term.files.counted_listing(&peer, Some(job), false, &file_count) => listing.is_ok(),
                    () = wait_out_listing(&mut waited, TIMEOUT, &file_count) => false,
                };
                if has_listed {
                    break;
                }
                sleep(PAUSE).await;
            }
        };
        gone.run_until_cancelled(until_listed).await;
    }
    term.handle(Event::DiskProbeEnded(host));
}
