//! Stopping a pool whose spot hosts will not find their disks again.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use trimtab_protocol::vitals::FromHost;

use crate::api::leader::Leader;
use crate::state::{Copies, Event, JobEntry, State};

/// The notice that spot hosts get from a leader that is stopping.
const NOTICE: Duration = Duration::from_secs(600);
/// The wait ends once the stable hosts have received nothing for so long, as when they are full or away.
const STANDSTILL_MAX: Duration = Duration::from_secs(45);
/// A file counts toward a disk only once it is whole, which takes minutes on a narrow link.
const ASKS_AFTER: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

impl Leader {
    /// Gives every spot host a notice, and waits for a bounded time until stable hosts have made up for their copies.
    pub async fn evacuate_spot_hosts(&self) {
        let evacuate = async {
            let (mut last_bytes, mut grown_at) = (0, Instant::now());
            // The copies are counted late in a repair pass, so only the second from now on shows that the count is current.
            let (mut passes, mut pass_began_at) = (0, Instant::now());
            while grown_at.elapsed() < STANDSTILL_MAX {
                // One may join at any moment, and be given copies.
                let unwarned = {
                    let state = self.term.state();
                    let is_unwarned = |id: &&_| {
                        state.session(id).is_some_and(|it| it.info.is_spot) && state.notice(id).is_none()
                    };
                    Vec::from_iter(state.hosts.keys().filter(is_unwarned).cloned())
                };
                for host in &unwarned {
                    self.term.handle(Event::Heard(host, FromHost::Leaving(NOTICE)));
                    self.term.handle(Event::HandOverIsBehind(host));
                }
                if let Some(at) = self.term.collected_as_of.lock().filter(|&at| at > pass_began_at) {
                    (passes, pass_began_at) = (passes + 1, at);
                }
                if passes < 2 {
                    self.term.repair.notify_one();
                } else if is_evacuated(&self.term.state()) {
                    return true;
                }
                let bytes = stable_bytes(&self.term.state());
                if bytes > std::mem::replace(&mut last_bytes, bytes)
                    || grown_at.elapsed() > ASKS_AFTER && self.has_arrivals().await
                {
                    grown_at = Instant::now();
                }
                sleep(POLL).await;
            }
            false
        };
        if timeout(NOTICE, self.term.over.run_until_cancelled(evacuate)).await != Ok(Some(true)) {
            tracing::warn!("stopping, although the stable hosts have not taken all copies of the spot hosts");
        }
    }

    /// Whether a file is on its way to a stable host.
    async fn has_arrivals(&self) -> bool {
        let stable = {
            let state = self.term.state();
            let infos = state.hosts.keys().filter_map(|id| Some(&state.session(id)?.info));
            Vec::from_iter(infos.filter(|info| !info.is_spot).map(|info| info.peer.clone()))
        };
        let answers = stable.iter().map(|host| timeout(ASKS_AFTER, self.term.files.arriving_at(host)));
        join_all(answers).await.into_iter().flatten().flatten().any(|routes| !routes.is_empty())
    }
}

/// A spot host that has gone a moment earlier may have left copies to be made too.
fn is_evacuated(state: &State) -> bool {
    let lacks_copies = |JobEntry { record, live }: &JobEntry| {
        let wanted = record.submission.job.spec.save.copies.min(state.stable_host_count());
        match &live.copies {
            Some((_, holders)) => Copies::count(state, wanted, holders, None).files_short > 0,
            None => record.saved_step() > 0,
        }
    };
    state.leavers().is_empty()
        && !state
            .jobs
            .values()
            .filter(|it| !it.record.submission.desired_state.is_deleted())
            .any(lacks_copies)
}

fn stable_bytes(state: &State) -> u64 {
    state.hosts.values().filter(|host| !host.is_spot()).map(|host| host.stored_bytes).sum()
}
