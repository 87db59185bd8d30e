//! Carries out the verdicts of `blame` on the state of the term.

use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::JobId;

use crate::state::State;
use crate::state::health::backoff::doubled;
use crate::state::jobs::blame::Verdict;
use crate::state::jobs::suitability::can_do_without;

/// How long a job avoids a host after a [`Verdict::Avoid`].
const AVOID_FOR: Duration = Duration::from_secs(30);
/// That time doubles whenever it avoids the host again, unless this long has passed.
const FORGIVEN_AFTER: Duration = Duration::from_secs(900);

impl State {
    /// Carries out a verdict that a generation of `job` has led to.
    pub fn apply(&mut self, job: &JobId, verdict: Verdict) {
        let now = Instant::now();
        match verdict {
            // A job that needs the host starts again on it, in a new process.
            Verdict::AvoidStuck { host, .. } if !can_do_without(self, job, &[&host], now) => {}
            Verdict::Avoid { host, why } | Verdict::AvoidStuck { host, why } => {
                let live = &mut self.job(job).live;
                live.health.avoided.retain(|_, (at, _)| now - *at < FORGIVEN_AFTER);
                let times = live.health.avoided.get(&host).map_or(0, |(_, times)| times + 1);
                live.health.avoided.insert(host.clone(), (now, times));
                live.avoid.insert(host, (now + doubled(AVOID_FOR, times), why));
            }
            Verdict::SetAside { host: id, penalty, why } => {
                if let Some(host) = self.hosts.get_mut(&id) {
                    tracing::warn!(host = %id, "set aside: {why}");
                    host.backoff.set_aside(now, penalty, why);
                }
            }
        }
    }
}
