//! From what a generation's hosts reported, to who should sit the next one out.
//!
//! A wrong verdict costs time and nothing else, so this only has to converge: whatever keeps generations
//! from saving steps must end up blamed on somebody.

use std::{collections::BTreeMap, time::Duration};

use trimtab_checkpoint::HostId;

use trimtab_protocol::Fault;
use trimtab_train::StepRecord;

/// Finding a cut link again costs every host of the job a whole silence, and doing without one host costs only
/// its share. So the larger the job, the longer the wait before trying.
const LINK_PENALTY_PER_HOST: Duration = Duration::from_secs(2);
const LINK_PENALTY_MIN: Duration = Duration::from_secs(20);
const DISK_PENALTY: Duration = Duration::from_secs(5);
const SLOW_PENALTY: Duration = Duration::from_secs(120);
/// A host below this share of the median speed is kept only if the others cannot carry its work.
const SLOW_SPEED: f32 = 0.25;
/// Too few hosts to say what the normal speed is.
const SLOW_HOSTS_MIN: usize = 4;

#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    /// No job should use the host for a while.
    SetAside { host: HostId, penalty: Duration, why: String },
    /// This job should not use the host for a while.
    Avoid { host: HostId, why: String },
}

/// Judges `faults`, in the order in which they were reported by hosts that are all still present.
///
/// `repeated` says that the generation before also ended without saving a step. `offences` breaks ties
/// between the two ends of a link, so that they take turns at being left out.
pub(crate) fn judge(
    faults: &[(HostId, Fault)],
    hosts: usize,
    repeated: bool,
    offences: impl Fn(&HostId) -> u32,
) -> Vec<Verdict> {
    let (mut verdicts, mut links, mut disks) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (reporter, fault) in faults {
        match fault {
            Fault::Cut(peer) => links.push((reporter, peer)),
            Fault::Disk(host, why) => drop(disks.insert(host, why)),
            Fault::Data(_) => {
                verdicts.push(Verdict::Avoid { host: reporter.clone(), why: fault.to_string() })
            }
            Fault::Closed(_) | Fault::Unreadable(_) | Fault::Diverged(_) | Fault::Refused(_) => {}
        }
    }
    verdicts.extend(disks.into_iter().map(|(host, why)| Verdict::SetAside {
        host: host.clone(),
        penalty: DISK_PENALTY,
        why: why.clone(),
    }));
    let only_closures = faults.iter().all(|(_, fault)| matches!(fault, Fault::Closed(_)));
    if let (true, Some((reporter, Fault::Closed(peer)))) = (repeated && only_closures, faults.first()) {
        links.push((reporter, peer));
    }
    let penalty = LINK_PENALTY_PER_HOST.saturating_mul(hosts as u32).max(LINK_PENALTY_MIN);
    verdicts.extend(cover(links, penalty, offences));
    verdicts
}

/// A few hosts without which none of `links` is needed: greedily, whoever has the most bad ones.
fn cover(
    mut links: Vec<(&HostId, &HostId)>,
    penalty: Duration,
    offences: impl Fn(&HostId) -> u32,
) -> Vec<Verdict> {
    let mut verdicts = Vec::new();
    loop {
        let mut ends: BTreeMap<&HostId, Vec<&HostId>> = BTreeMap::new();
        for &(reporter, peer) in &links {
            ends.entry(reporter).or_default().push(peer);
            ends.entry(peer).or_default().push(reporter);
        }
        let worst =
            ends.into_iter().max_by_key(|(host, peers)| (peers.len(), std::cmp::Reverse(offences(host))));
        let Some((host, peers)) = worst else { return verdicts };
        links.retain(|(reporter, peer)| *reporter != host && *peer != host);
        let why = format!("its link with {} does not work", peers[0]);
        verdicts.push(Verdict::SetAside { host: host.clone(), penalty, why });
    }
}

/// The slowest host of a step, if it does less for the job than waiting for it costs.
pub(crate) fn too_slow(record: &StepRecord) -> Option<Verdict> {
    let (host, &speed) = record.host_speed.iter().min_by(|left, right| left.1.total_cmp(right.1))?;
    (speed < SLOW_SPEED && record.host_speed.len() >= SLOW_HOSTS_MIN).then_some(Verdict::SetAside {
        host: host.parse().ok()?,
        penalty: SLOW_PENALTY,
        why: format!("it ran at {:.0}% of the others' speed", speed * 100.0),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(name: &str) -> HostId {
        name.parse().unwrap()
    }

    fn set_aside(verdicts: Vec<Verdict>) -> Vec<String> {
        let host = |verdict| match verdict {
            Verdict::SetAside { host, .. } | Verdict::Avoid { host, .. } => host.to_string(),
        };
        verdicts.into_iter().map(host).collect()
    }

    #[test]
    fn the_host_that_many_cannot_reach_is_the_one_left_out() {
        let faults = [("x", "a"), ("a", "x"), ("b", "x")].map(|(from, to)| (id(from), Fault::Cut(id(to))));
        assert_eq!(set_aside(judge(&faults, 4, false, |_| 0)), ["x"]);
    }

    #[test]
    fn the_ends_of_one_link_take_turns() {
        let faults = [(id("a"), Fault::Cut(id("b")))];
        assert_eq!(set_aside(judge(&faults, 4, false, |host| u32::from(*host == id("a")))), ["b"]);
        assert_eq!(set_aside(judge(&faults, 4, false, |host| u32::from(*host == id("b")))), ["a"]);
    }

    #[test]
    fn a_closed_link_is_blamed_only_when_it_happens_again() {
        let faults = [(id("a"), Fault::Closed(id("b")))];
        assert_eq!(judge(&faults, 4, false, |_| 0), []);
        assert_eq!(judge(&faults, 4, true, |_| 0).len(), 1);
    }
}
