//! Finding all the dead links among a job's hosts at once, when it has met one or has stopped saving steps.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};
use trimtab_checkpoint::{HostId, JobId};

use crate::health::links::cover::{Cover, DeadLinks};
use crate::health::links::round::{ProbeRound, Timeout};
use crate::health::links::{Finding, culprits, is_implausible};
use crate::term::{Event, Live, Term};

/// A step is overdue after twice its usual time and this much more, by when a silent host has been dropped.
const OVERDUE_SLACK: Duration = Duration::from_secs(5);
/// Stands in for the usual time of a job whose steps have not been timed yet.
const STEP_TIME_UNKNOWN: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(500);

/// What a job's driver remembers from one investigation to the next, until a step is saved.
#[derive(Default)]
pub(crate) struct Investigation {
    was_inconclusive: bool,
}

impl Investigation {
    /// After some links have ended a generation, probes every pair of its `hosts` and leaves out enough of them that no
    /// dead link remains. The first failure closes all other links, so `reported` is rarely complete.
    pub async fn run(&mut self, term: &Arc<Term>, hosts: &[HostId], reported: &[(HostId, HostId)]) {
        let ends = reported.iter().flat_map(|(reporter, peer)| [reporter, peer]);
        let hosts = Vec::from_iter(hosts.iter().chain(ends).cloned().collect::<BTreeSet<_>>());
        let round = ProbeRound::of(term, &hosts, &[]);
        let timeout = if self.was_inconclusive { Timeout::Long } else { Timeout::Short };
        let mut dead = round.run(term, timeout).await;

        let indices = |(reporter, peer): &(HostId, HostId)| round.index(reporter).zip(round.index(peer));
        let reported: Vec<(usize, usize)> = reported.iter().filter_map(indices).collect();
        dead.extend(reported.iter().copied());
        let mut cover = culprits(term, &round, &dead);
        self.was_inconclusive = timeout == Timeout::Short && is_implausible(&cover, &round);
        if self.was_inconclusive {
            dead = DeadLinks::default();
            dead.extend(reported.iter().copied());
            cover = culprits(term, &round, &dead);
        }
        term.handle(Event::Links(Finding::Failed(&reported, &round, &cover)));
    }
}

/// Probes a running generation's `members` once for each step that is overdue. Leaving one out ends the generation.
///
/// Hosts notice a link that dies in use sooner than this does. But they give one that has been idle up to a minute to
/// open, since they cannot tell it from a network that is slow to open many at once.
pub(crate) async fn probe_when_overdue(term: &Arc<Term>, job: &JobId, members: &[HostId]) -> Infallible {
    let saved_step = || term.state().jobs[job].record.saved_step();
    loop {
        let step = saved_step();
        let due_at = Instant::now() + 2 * usual_step_time(&term.state().jobs[job].live) + OVERDUE_SLACK;
        while saved_step() == step && Instant::now() < due_at {
            sleep(POLL).await;
        }
        if saved_step() == step {
            let round = ProbeRound::of(term, members, &[]);
            let cover = culprits(term, &round, &round.run(term, Timeout::Short).await);
            if let Some((&host, peers)) = cover.first_key_value()
                && saved_step() == step
                && !is_implausible(&cover, &round)
            {
                let cause =
                    format!("hosts {} and {} cannot reach each other", round.id(host), round.id(peers[0]));
                tracing::warn!(%job, "its next step is overdue: {cause}");
                term.handle(Event::Links(Finding::Overdue(job, cause, &round, &cover)));
            }
        }
        while saved_step() == step {
            sleep(POLL).await;
        }
    }
}

fn usual_step_time(live: &Live) -> Duration {
    live.health.usual_step().map_or(STEP_TIME_UNKNOWN, |(step_s, _)| Duration::from_secs_f64(step_s))
}

fn culprits(term: &Term, round: &ProbeRound, dead: &DeadLinks) -> Cover {
    culprits::choose(&term.state().hosts, &round.ids(), dead, Instant::now())
}
