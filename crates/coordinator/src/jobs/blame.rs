//! From what a generation's hosts reported, to who should sit the next one out.
//!
//! A wrong verdict costs time and nothing else, so this only has to converge: whatever keeps generations
//! from saving steps must end up blamed on somebody.

use std::{collections::BTreeMap, time::Duration};

use trimtab_checkpoint::HostId;

use trimtab_protocol::Fault;
use trimtab_train::StepRecord;

const DISK_PENALTY: Duration = Duration::from_secs(5);
/// One flipped bit or one crash says little about a host. The penalty doubles if it happens again.
const MALFUNCTION_PENALTY: Duration = Duration::from_secs(5);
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

/// Judges those of `faults` that name a culprit. Which end of a link is at fault is for [`super::links`] to find.
pub(crate) fn judge(faults: &[(HostId, Fault)]) -> Vec<Verdict> {
    let (mut verdicts, mut disks) = (Vec::new(), BTreeMap::new());
    for (reporter, fault) in faults {
        match fault {
            Fault::Disk(host, why) => drop(disks.insert(host, why)),
            Fault::Data(_) => {
                verdicts.push(Verdict::Avoid { host: reporter.clone(), why: fault.to_string() })
            }
            Fault::Cut(_)
            | Fault::Closed(_)
            | Fault::Unreadable(_)
            | Fault::Diverged { .. }
            | Fault::Corrupt(..)
            | Fault::WrongResult(..)
            | Fault::Disputed { .. }
            | Fault::Panicked
            | Fault::Refused(_) => {}
        }
    }
    verdicts.extend(disks.into_iter().map(|(host, why)| Verdict::SetAside {
        host: host.clone(),
        penalty: DISK_PENALTY,
        why: why.clone(),
    }));
    verdicts
}

/// Sets aside those of a generation's `hosts` that crashed or had damaged memory, and one side of each dispute.
///
/// By their `offences`, the two sides take turns at being left out, so that each is compared with other hosts.
pub(crate) fn malfunctions(
    faults: &[(HostId, Fault)],
    hosts: usize,
    offences: impl Fn(&HostId) -> u32,
) -> Vec<Verdict> {
    let panics = faults.iter().filter(|(_, fault)| *fault == Fault::Panicked).count();
    let blamed = faults.iter().filter_map(|(reporter, fault)| match fault {
        Fault::Corrupt(host, what) => Some((host, format!("{what} failed its checksum"))),
        Fault::Disputed { hosts, .. } => {
            Some((hosts.iter().min_by_key(|host| offences(host))?, fault.to_string()))
        }
        // A step that crashes on most hosts is the job's fault, and must not take them from other jobs.
        Fault::Panicked if 2 * panics <= hosts => Some((reporter, fault.to_string())),
        _ => None,
    });
    let set_aside = |(host, why): (&HostId, String)| Verdict::SetAside {
        host: host.clone(),
        penalty: MALFUNCTION_PENALTY,
        why,
    };
    BTreeMap::from_iter(blamed).into_iter().map(set_aside).collect()
}

/// The links that `faults` complain of, given in the order in which they were reported.
///
/// A closed link is usually an echo of another fault. It counts only if there is no other, and the generation before
/// also ended without saving a step, which `repeated` says.
pub(crate) fn failed_links(faults: &[(HostId, Fault)], repeated: bool) -> Vec<(HostId, HostId)> {
    let only_closures = faults.iter().all(|(_, fault)| matches!(fault, Fault::Closed(_)));
    let link = |(place, (reporter, fault)): (usize, &(HostId, Fault))| match fault {
        Fault::Cut(peer) => Some((reporter.clone(), peer.clone())),
        Fault::Closed(peer) if repeated && only_closures && place == 0 => {
            Some((reporter.clone(), peer.clone()))
        }
        _ => None,
    };
    faults.iter().enumerate().filter_map(link).collect()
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

    #[test]
    fn a_crash_is_blamed_on_its_host_unless_most_hosts_crash() {
        let faults = ["a", "b", "c"].map(|host| (id(host), Fault::Panicked));
        let verdicts = malfunctions(&faults[..1], 4, |_| 0);
        assert!(matches!(&verdicts[..], [Verdict::SetAside { host, .. }] if *host == id("a")));
        assert_eq!(malfunctions(&faults, 4, |_| 0), []);
    }

    #[test]
    fn a_closed_link_is_blamed_only_when_it_happens_again() {
        let faults = [(id("a"), Fault::Closed(id("b")))];
        assert_eq!(failed_links(&faults, false), []);
        assert_eq!(failed_links(&faults, true).len(), 1);
    }
}
