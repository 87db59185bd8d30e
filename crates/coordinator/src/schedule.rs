//! Asking the policy who runs where, and starting a driver for each job that has hosts.
//!
//! Invariant: whatever the policy answers, no host is granted to two jobs, and no job gets a host that
//! was not offered or fewer hosts than it can run on.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;

use super::{
    driver,
    term::{Deposed, State, Term},
};

const TICK: Duration = Duration::from_millis(250);
/// Hosts tend to come and go together, and one decision serves them all.
const SETTLE: Duration = Duration::from_millis(10);

/// A job that wants hosts.
#[derive(Clone, Debug)]
pub struct Claim {
    /// Its id.
    pub id: JobId,
    /// Its owner.
    pub user: String,
    /// Its size, priority, and the hosts that it wants and needs.
    pub job: Arc<Job>,
    /// Unix time in seconds.
    pub submitted_at: f64,
    /// The newest saved step.
    pub saved_step: u64,
    /// The offered hosts that it has now, sorted.
    pub held: Vec<HostId>,
    /// Hosts that it cannot use.
    pub avoid: Vec<HostId>,
}

/// A host that can train.
#[derive(Clone, Debug)]
pub struct Offer {
    /// Its id.
    pub id: HostId,
    /// Its rack or machine.
    pub domain: String,
    /// The memory that a job may use.
    pub memory_bytes: u64,
    /// Its free disk space, once it has been surveyed.
    pub free_bytes: Option<u64>,
}

/// The policy's answer for one job.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Grant {
    /// Its hosts. Any change of these costs the job about one step.
    pub hosts: Vec<HostId>,
    /// Why it has fewer than it wants.
    pub reason: Option<String>,
}

/// Decides which job runs where. It is called a few times a second, and must not block.
pub trait Policy: Send {
    /// A job that the answer leaves out gets no hosts. `now` counts from the start of the term.
    fn decide(&mut self, now: Duration, claims: &[Claim], offers: &[Offer]) -> BTreeMap<JobId, Grant>;
}

/// Keeps grants current, and a driver running for each.
pub(super) async fn run(term: &Arc<Term>) -> Result<Infallible, Deposed> {
    let mut changes = term.control.subscribe();
    let mut drivers = JoinSet::new();
    loop {
        reschedule(term);
        for (id, entry) in &mut term.state.lock().jobs {
            if !entry.live.grant.is_empty() && !entry.live.driven {
                entry.live.driven = true;
                drivers.spawn(driver::drive(term.clone(), id.clone()));
            }
        }
        while let Some(ended) = drivers.try_join_next() {
            ended.map_err(|_panic| term.depose())??;
        }
        if timeout(TICK, changes.changed()).await.is_ok() {
            sleep(SETTLE).await;
        }
    }
}

/// Brings the grants up to date.
pub(super) fn reschedule(term: &Term) {
    if !term.config.trains {
        return;
    }
    let now = Instant::now();
    let state = &mut *term.state.lock();
    let offers = offers(state, now);
    let mut free: BTreeSet<&HostId> = offers.iter().map(|offer| &offer.id).collect();
    let claims = claims(state, &free, now);
    let mut grants = state.policy.decide(now - term.began, &claims, &offers);

    let mut changed = false;
    for (id, entry) in &mut state.jobs {
        let Grant { mut hosts, reason } = grants.remove(id).unwrap_or_default();
        hosts.retain(|host| free.remove(host));
        hosts.sort();
        let job = &entry.record.submission.job;
        if hosts.len() < job.min_hosts() || offers.len() < job.spec.save.copies {
            hosts.clear();
        }
        entry.live.note = reason;
        // Hosts that keep coming back must not end each generation before it has saved a step.
        let only_grows = entry.live.grant.iter().all(|host| hosts.binary_search(host).is_ok());
        if hosts != entry.live.grant && !(only_grows && entry.live.awaits_first_step) {
            (entry.live.grant, changed) = (hosts, true);
        }
    }
    if changed {
        term.announce();
    }
}

/// The trusted hosts, and as few doubted ones as keep a job from stalling for want of hosts.
pub(super) fn offers(state: &State, now: Instant) -> Vec<Offer> {
    let mut ranked: Vec<(Option<Instant>, Offer)> = Vec::new();
    for (id, host) in &state.hosts {
        if let Some(session) =
            host.session.as_ref().filter(|session| session.info.threads > 0 && !host.draining)
        {
            let (domain, memory_bytes) = (session.info.domain.clone(), session.info.memory_bytes);
            let offer = Offer { id: id.clone(), domain, memory_bytes, free_bytes: host.free_bytes };
            ranked.push((host.backoff.doubt(now).map(|(until, _)| until), offer));
        }
    }
    let wanting = state.jobs.values().map(|entry| &entry.record).filter(|record| record.wants_hosts());
    let needs =
        wanting.map(|record| record.submission.job.min_hosts().max(record.submission.job.spec.save.copies));
    let needed = needs.filter(|&need| need <= ranked.len()).max().unwrap_or(0);
    ranked.sort_by_key(|(doubted_until, _)| *doubted_until);
    ranked.truncate(ranked.partition_point(|(doubted_until, _)| doubted_until.is_none()).max(needed));
    let mut offers: Vec<Offer> = ranked.into_iter().map(|(_, offer)| offer).collect();
    offers.sort_by(|left, right| left.id.cmp(&right.id));
    offers
}

fn claims(state: &mut State, offered: &BTreeSet<&HostId>, now: Instant) -> Vec<Claim> {
    let mut claims = Vec::new();
    for (id, entry) in &mut state.jobs {
        let (record, live) = (&entry.record, &mut entry.live);
        live.avoid.retain(|_, (until, _)| now < *until);
        if record.wants_hosts() && live.is_current && live.blocked.is_none() {
            let usable = |host: &&HostId| offered.contains(host) && !live.avoid.contains_key(host);
            claims.push(Claim {
                id: id.clone(),
                user: record.submission.user.clone(),
                job: record.submission.job.clone(),
                submitted_at: record.submission.submitted_at,
                saved_step: record.saved_step(),
                held: live.grant.iter().filter(usable).cloned().collect(),
                avoid: live.avoid.keys().cloned().collect(),
            });
        }
    }
    claims
}
