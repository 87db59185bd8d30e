//! Asking the policy who runs where, and starting a driver for each job that has hosts.
//!
//! Invariant: whatever the policy answers, no host is granted to two jobs, and no job gets a host that
//! was not offered or fewer hosts than it can run on.

use std::collections::BTreeSet;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;

use crate::policy::{Claim, Grant, Offer};
use crate::term::{State, Term};

/// Brings the grants up to date.
pub(crate) fn reschedule(term: &Term) {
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
pub(crate) fn offers(state: &State, now: Instant) -> Vec<Offer> {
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
