//! Finding all the dead links among a job's hosts at once, when it has met one or has stopped saving steps.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, OptionFuture, Shared, pending};
use tokio::time::{Instant, sleep};
use trimtab_checkpoint::{HostId, JobId};

use crate::state::health::links::cover::{Cover, DeadLinks};
use crate::state::health::links::round::ProbeRound;
use crate::state::health::links::{Finding, culprits, is_implausible};
use crate::state::{Event, Live};
use crate::tasks::health::links::round::Timeout;
use crate::tasks::term::Term;

/// A step is overdue after twice its usual time and this much more, by when a silent host has been dropped.
const OVERDUE_SLACK: Duration = Duration::from_secs(5);
/// Stands in for the usual time of a job whose steps have not been timed yet.
const STEP_TIME_UNKNOWN: Duration = Duration::from_secs(5);
/// Hosts report a dead link after 6 s, and probes take 3 s. If they begin once all hosts have been idle this long, both end together.
const IDLE_MIN: Duration = Duration::from_millis(1500);
/// Hosts that give up waiting for a turn on a dead link do a little more work, and then stand still again.
const STANDSTILL_COUNTS_FOR: Duration = Duration::from_secs(3);
/// A job with shorter steps has time to probe after the report.
const LONG_STEP: Duration = Duration::from_secs(3);
/// Older probes may have missed a link that has died since.
const EARLY_PROBES_HOLD_FOR: Duration = Duration::from_secs(7);
/// Long transfers make healthy hosts idle too, so a generation waits twice as long before each further round.
const EARLY_PROBES_APART_AT_FIRST: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(500);

/// What a job's driver remembers from one investigation to the next, until a step is saved.
#[derive(Default)]
pub(crate) struct Investigation {
    was_inconclusive: bool,
    /// Whether links have been reported that then passed their probes.
    has_excused: bool,
    /// Those of the generation that has just ended.
    pub early_probes: Option<EarlyProbes>,
}

/// Probes that began before any host had reported a dead link. Nobody is left out for them unless one then does.
pub(crate) struct EarlyProbes {
    began_at: Instant,
    round: Arc<ProbeRound>,
    dead: Shared<BoxFuture<'static, DeadLinks>>,
}

impl EarlyProbes {
    /// What they have found, if that is recent and has all the `reported` links.
    async fn confirm(self, reported: &[(HostId, HostId)]) -> Option<(Arc<ProbeRound>, DeadLinks)> {
        let Self { round, dead, .. } =
            Some(self).filter(|it| it.began_at.elapsed() < EARLY_PROBES_HOLD_FOR)?;
        let dead = dead.await;
        let is_found = |(one, other): &(HostId, HostId)| {
            round
                .index(one)
                .zip(round.index(other))
                .is_some_and(|(from, to)| dead.peers(from).any(|peer| peer == to))
        };
        let all_stayed = round.ids().iter().all(|id| round.index(id).is_some());
        (all_stayed && reported.iter().all(is_found)).then_some((round, dead))
    }
}

/// Probes the `members` of a generation with long steps when all of them have been idle for a while, and keeps that in `latest`.
pub(crate) async fn probe_when_idle(
    term: &Arc<Term>,
    job: &JobId,
    members: &[HostId],
    latest: &mut Option<EarlyProbes>,
) -> Infallible {
    let is_due = || {
        let live = &term.state().jobs[job].live;
        usual_step_time(live) >= LONG_STEP && live.health.has_been_idle_for(IDLE_MIN)
    };
    let mut pause = EARLY_PROBES_APART_AT_FIRST;
    loop {
        while !is_due() {
            sleep(POLL).await;
        }
        let round = Arc::new(ProbeRound::of(term, members, &[]));
        // Such a round would outlast the report and the probes that follow it.
        if round.is_crowded() {
            return pending().await;
        }
        let (term, probed) = (term.clone(), round.clone());
        let dead = async move { probed.run(&term, Timeout::Short).await }.boxed().shared();
        *latest = Some(EarlyProbes { began_at: Instant::now(), round, dead: dead.clone() });
        dead.await;
        sleep(pause).await;
        pause = pause.saturating_mul(2);
    }
}

impl Investigation {
    /// After some links have ended a generation, probes every pair of its `hosts` and leaves out enough of them that no
    /// dead link remains. The first failure closes all other links, so `reported` is rarely complete.
    pub async fn run(
        &mut self,
        term: &Arc<Term>,
        job: &JobId,
        hosts: &[HostId],
        reported: &[(HostId, HostId)],
    ) {
        let ends = reported.iter().flat_map(|(reporter, peer)| [reporter, peer]);
        let hosts = Vec::from_iter(hosts.iter().chain(ends).cloned().collect::<BTreeSet<_>>());
        let timeout = if self.was_inconclusive { Timeout::Long } else { Timeout::Short };
        let early = self.early_probes.take().filter(|_| timeout == Timeout::Short);
        let (round, mut dead) = match OptionFuture::from(early.map(|it| it.confirm(reported))).await.flatten()
        {
            Some(confirmed) => confirmed,
            None => {
                let round = Arc::new(ProbeRound::of(term, &hosts, &[]));
                let dead = round.run_after_reports(term, timeout, &indices(&round, reported)).await;
                (round, dead)
            }
        };

        let reported = indices(&round, reported);
        // Congestion can silence a sound link. But probes miss some faults too, so a second such report counts.
        let is_excused =
            dead.is_empty() && !reported.is_empty() && !std::mem::replace(&mut self.has_excused, true);
        dead.extend(reported.iter().copied());
        self.was_inconclusive =
            timeout == Timeout::Short && is_implausible(&culprits(term, job, &round, &dead), &round);
        if self.was_inconclusive {
            dead = DeadLinks::default();
            dead.extend(reported.iter().copied());
        }
        // Chance decides which link is reported first, so a slow host explains the others just as well. One that has already
        // been left out is in the job only because that needs it.
        let ends = (0..round.host_count()).filter(|&host| dead.peers(host).next().is_some());
        let ends = Vec::from_iter(ends.map(|host| round.id(host)).filter(|id| is_not_slow(term, id)));
        term.handle(Event::Links(Finding::CutOff(job, &ends)));
        if is_excused {
            return;
        }
        let dead = links_among(&round, &dead, |id| !ends.contains(&id) || is_not_slow(term, id));
        let cover = culprits(term, job, &round, &dead);
        term.handle(Event::Links(Finding::Failed(&reported, &round, &cover)));
    }

    /// After a slow host has been left out for the `reported` links, does the same for any dead links among the other `hosts`.
    /// Each would otherwise end another generation. Nobody waits for the slow host, so this takes time only if a link is dead.
    pub async fn probe_the_rest(
        &mut self,
        term: &Arc<Term>,
        job: &JobId,
        hosts: &[HostId],
        reported: &[(HostId, HostId)],
    ) {
        let rest = Vec::from_iter(hosts.iter().filter(|id| is_not_slow(term, id)).cloned());
        let round = ProbeRound::of(term, &rest, &[]);
        let early = OptionFuture::from(self.early_probes.take().map(|it| it.confirm(reported)));
        tokio::select! {
            biased;
            Some(Some((round, found))) = early => leave_out_for_other_links(term, job, &round, &found),
            found = round.run(term, Timeout::Short) => leave_out_for_other_links(term, job, &round, &found),
        }
    }
}

fn indices(round: &ProbeRound, links: &[(HostId, HostId)]) -> Vec<(usize, usize)> {
    links.iter().filter_map(|(one, other)| round.index(one).zip(round.index(other))).collect()
}

fn is_not_slow(term: &Term, id: &HostId) -> bool {
    term.state().hosts.get(id).is_some_and(|entry| entry.backoff.slow.is_none())
}

fn links_among(round: &ProbeRound, found: &DeadLinks, stays: impl Fn(&HostId) -> bool) -> DeadLinks {
    let stays = |&host: &usize| stays(round.id(host));
    let mut dead = DeadLinks::default();
    for host in (0..round.host_count()).filter(stays) {
        dead.extend(found.peers(host).filter(stays).map(|peer| (host, peer)));
    }
    dead
}

fn leave_out_for_other_links(term: &Arc<Term>, job: &JobId, round: &ProbeRound, found: &DeadLinks) {
    let cover = culprits(term, job, round, &links_among(round, found, |id| is_not_slow(term, id)));
    if !is_implausible(&cover, round) {
        term.handle(Event::Links(Finding::Failed(&[], round, &cover)));
    }
}

/// Probes a running generation's `members` once for each step that is overdue and stands still. Leaving one out ends the generation.
///
/// Hosts notice a link that dies in use sooner than this does. But they give one that has been idle up to a minute to
/// open, since they cannot tell it from a network that is slow to open many at once.
pub(crate) async fn probe_when_overdue(term: &Arc<Term>, job: &JobId, members: &[HostId]) -> Infallible {
    let saved_step = || term.state().jobs[job].record.saved_step();
    loop {
        let step = saved_step();
        let due_at = Instant::now() + 2 * usual_step_time(&term.state().jobs[job].live) + OVERDUE_SLACK;
        // Thousands of probes would take turns with the work, and busy hosts would seem unreachable.
        let stands_still = || term.state().jobs[job].live.health.has_stood_still_for(IDLE_MIN);
        let mut is_still_until = Instant::now();
        while saved_step() == step {
            if stands_still() {
                is_still_until = Instant::now() + STANDSTILL_COUNTS_FOR;
            }
            if (due_at..is_still_until).contains(&Instant::now()) {
                break;
            }
            sleep(POLL).await;
        }
        if saved_step() == step {
            let round = ProbeRound::of(term, members, &[]);
            let cover = culprits(term, job, &round, &round.run(term, Timeout::Short).await);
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

fn culprits(term: &Term, job: &JobId, round: &ProbeRound, dead: &DeadLinks) -> Cover {
    culprits::choose_for(&term.state(), job, &round.ids(), dead, Instant::now())
}
