//! Has hosts probe each other: before they join a job, when it has met a dead link, and while they are left out for one.

mod investigation;
mod round;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use trimtab_checkpoint::{HostId, JobId};

pub(crate) use self::investigation::{Investigation, probe_when_idle, probe_when_overdue};
use crate::state::health::links::cover::DeadLinks;
use crate::state::health::links::round::ProbeRound;
use crate::state::health::links::{Finding, is_implausible, unverified};
use crate::state::{Event, HostEntry};
use crate::tasks::health::links::round::Timeout;
use crate::tasks::term::Term;

const RECHECK_PAUSE: Duration = Duration::from_secs(2);
/// Bounds the cost of rechecking. Once these work, any others are found before the host joins a running job.
const LINKS_RECHECKED_PER_HOST: usize = 8;

/// Probes the links between a job's new hosts and all its hosts, while it trains on. Each new host is then either
/// verified or left out.
pub(crate) async fn verify_joining(term: &Arc<Term>, job: &JobId) {
    let (newcomers, members) = {
        let state = term.state();
        let live = &state.jobs[job].live;
        let verified = live.joining.iter().filter(|(_, verified)| **verified).map(|(id, _)| id);
        (unverified(&state, job), live.grant.iter().chain(verified).cloned().collect::<Vec<_>>())
    };
    let round = ProbeRound::of(term, &newcomers, &members);
    // The members are known to work together, so it is the newcomers that wait.
    let among_newcomers = |dead: &DeadLinks| dead.cover(|host| round.is_subject(host).then_some(()));
    let mut cover = among_newcomers(&round.run(term, Timeout::Short).await);
    if is_implausible(&cover, &round) {
        let dead = round.run(term, Timeout::Long).await;
        cover = among_newcomers(&dead);
        // One member that takes no new connections must not keep most of the pool idle.
        let among_all = dead.cover(|host| Some(round.is_subject(host)));
        if is_implausible(&cover, &round) && among_all.len() < cover.len() {
            cover = among_all;
        }
    }
    term.handle(Event::Links(Finding::Joining(job, &newcomers, &round, &cover)));
}

/// Probes the dead links for as long as they keep a host out.
pub(crate) async fn recheck(term: &Arc<Term>) -> Infallible {
    loop {
        sleep(RECHECK_PAUSE).await;
        let dead_links = |(id, host): (&HostId, &HostEntry)| (id.clone(), host.backoff.dead_links.clone());
        let left_out =
            Vec::from_iter(term.state().hosts.iter().map(dead_links).filter(|(_, peers)| !peers.is_empty()));
        join_all(left_out.iter().map(|(id, peers)| recheck_host(term, id, peers))).await;
    }
}

async fn recheck_host(term: &Arc<Term>, id: &HostId, peers: &[HostId]) {
    let round =
        ProbeRound::of(term, std::slice::from_ref(id), &peers[..peers.len().min(LINKS_RECHECKED_PER_HOST)]);
    if round.index(id).is_some()
        && round.run(term, Timeout::Long).await.is_empty()
        && round.index(id).is_some()
    {
        tracing::info!(host = %id, "its links work again");
        term.handle(Event::Links(Finding::Healed(id, peers)));
    }
}
