//! Finds the narrow link of a job on two machines, whose round trips count against both alike.
//!
//! A host on a third machine times the same transfer with each. If none is equally far from both, one from the domain of each does.
//!
//! Invariant: a machine has a symptom only while the round trips stay slow, and only if the job does not merely fill its link.

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::State;
use crate::state::health::full_links::add_traffic;
use crate::state::health::outside_holders::{LinkEnd, LinkTest, TESTED_AFTER_S};
use crate::state::health::symptoms::{self, Part, Reading, Symptom};
use crate::state::health::vitals::Carried;
use crate::state::health::watch::bytes_per_host;
use crate::state::jobs::assign::host_shapes;
use crate::state::jobs::suitability::spare_holders;

/// The symptoms of the job's hosts, by rank. Orders a test if one is due.
pub(super) fn symptoms(
    state: &mut State,
    job: &JobId,
    hosts: &[Reading],
    now: Instant,
) -> Vec<(usize, Symptom)> {
    let tests = &mut state.job(job).live.health.link_tests;
    if symptoms::machine_count(hosts) != 2 || !symptoms::are_round_trips_long(hosts) {
        tests.slow_since = None;
        return Vec::new();
    }
    let slow_for = now - *tests.slow_since.get_or_insert(now);
    if slow_for.as_secs_f64() >= TESTED_AFTER_S
        && tests.is_due(now)
        && let Some(test) = test(state, job, hosts, now)
    {
        test.order(state, now);
    }
    let health = &state.jobs[job].live.health;
    let Some((narrow, why)) = &health.link_tests.narrow else { return Vec::new() };
    let machine = health.members.iter().find(|(id, _)| id == narrow).map(|(_, machine)| *machine);
    let symptom = Symptom { part: Part::Link, is_severe: true, excess: None, why: why.clone() };
    let ranks = (0..hosts.len()).filter(|&rank| Some(hosts[rank].machine) == machine);
    ranks.map(|rank| (rank, symptom.clone())).collect()
}

fn test(state: &State, job: &JobId, hosts: &[Reading], now: Instant) -> Option<LinkTest> {
    let entry = &state.jobs[job];
    let info = |id: &HostId| Some(&state.session(id)?.info);
    let ranks = [0, hosts.iter().position(|host| host.machine != hosts[0].machine)?];
    let [one, other] = ranks.map(|rank| info(&entry.live.health.members[rank].0));
    let infos = [one?, other?];
    let spares = spare_holders(state, job, now);
    let healthy = spares.iter().filter(|spare| spare.backoff.is_none()).filter_map(|spare| info(&spare.id));
    let thirds =
        Vec::from_iter(healthy.filter(|it| host_shapes(infos.into_iter().chain([*it]))[2].machine == 2));
    // A link within a domain may be wider than any between two.
    let fair = thirds.iter().find(|it| (it.domain == infos[0].domain) == (it.domain == infos[1].domain));
    let testers = infos.map(|end| fair.or_else(|| thirds.iter().find(|it| it.domain == end.domain)));
    let mut from = Vec::from_iter(testers.iter().flatten().map(|it| it.peer.address.clone()));
    from.dedup();
    let ends = [0, 1].map(|end| {
        let mut carried = Carried::default();
        let sharing = (0..hosts.len()).filter(|&rank| hosts[rank].machine == hosts[ranks[end]].machine);
        sharing.for_each(|rank| add_traffic(state, job, rank, now, &mut carried));
        // An end that is timed only from the other's domain is not judged.
        let carried_bytes_per_s = testers[end].map(|_| carried.peak_bytes_per_s());
        LinkEnd { peer: infos[end].peer.clone(), carried_bytes_per_s }
    });
    (!from.is_empty()).then(|| LinkTest { job: job.clone(), from, ends, bytes: bytes_per_host(entry) })
}
