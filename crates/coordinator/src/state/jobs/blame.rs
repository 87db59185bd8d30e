//! Decides, from the faults that a generation's hosts reported, whom to leave out and whether the job has failed.
//! No I/O and no clock.
//!
//! A wrong verdict on a host only costs time. The rules therefore only have to converge: whatever keeps generations
//! from saving steps must eventually be blamed on a host or on the job.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trimtab_checkpoint::HostId;
use trimtab_protocol::Fault;

/// After this many failures that may be the job's own, with no step saved between them, the job fails.
const REFUSALS_MAX: u32 = 8;
const DISK_PENALTY: Duration = Duration::from_secs(5);
/// One flipped bit or one crash says little about a host. The penalty doubles if it happens again.
const MALFUNCTION_PENALTY: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    /// No job should use the host for a while.
    SetAside { host: HostId, penalty: Duration, why: String },
    /// This job should not use the host for a while, and for longer each time.
    Avoid { host: HostId, why: String },
    /// Likewise if the job can do without it.
    AvoidStuck { host: HostId, why: String },
}

/// The evidence against the job itself since its last saved step.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Suspicion {
    /// The number of generations that ended with a fault which may be the job's own.
    pub refusals: u32,
    /// A step that diverged or was disputed, and the report. It is retried with every unit cross-checked.
    pub unconfirmed: Option<(u64, String)>,
}

#[derive(Debug)]
pub(crate) struct Judgement {
    pub verdicts: Vec<Verdict>,
    /// The likeliest cause, in words for the job's owner.
    pub cause: String,
    pub is_fatal: bool,
    pub suspicion: Suspicion,
}

/// Judges the `faults`, of which there is at least one, that ended a generation of `hosts` hosts.
///
/// `offences` says how often a host was set aside before. Which end of a failed link is at fault is not decided here,
/// because that takes probes: see [`failed_links`].
pub(crate) fn judge(
    faults: &[(HostId, Fault)],
    hosts: usize,
    offences: impl Fn(&HostId) -> u32,
    mut suspicion: Suspicion,
) -> Judgement {
    // One fault causes others, so the most specific report is taken as the cause.
    let vagueness = |(_, fault): &&(HostId, Fault)| match fault {
        Fault::Corrupt(..) | Fault::OverLimit(_) => 0,
        Fault::Disputed { .. } => 1,
        Fault::Diverged { .. } => 2,
        Fault::Closed(_) => 4,
        _ => 3,
    };
    let (host, fault) = faults.iter().min_by_key(vagueness).expect("a fault ended the generation");
    let (mut cause, mut is_confirmed) = (format!("host {host} reports that {fault}"), false);
    match fault {
        // The retry is checked in full, because another sample might let the same error through.
        Fault::Disputed { step, .. } => suspicion.unconfirmed = Some((*step, fault.to_string())),
        // Training is deterministic, so a real divergence happens again in the same way, and a bit flip does not.
        Fault::Diverged { step, why } => {
            is_confirmed = suspicion.unconfirmed.replace((*step, why.clone())) == suspicion.unconfirmed;
            cause.clone_from(why);
        }
        Fault::Stuck(why) => cause = format!("on {host}, {why}"),
        Fault::OverLimit(why) => cause.clone_from(why),
        _ => {}
    }
    let may_be_the_job = matches!(
        fault,
        Fault::Refused(_)
            | Fault::Model(_)
            | Fault::Panicked
            | Fault::Diverged { .. }
            | Fault::Disputed { .. }
    );
    suspicion.refusals += u32::from(may_be_the_job);
    let is_fatal = is_confirmed || suspicion.refusals >= REFUSALS_MAX;
    Judgement { verdicts: verdicts(faults, hosts, offences), cause, is_fatal, suspicion }
}

/// The verdicts on the hosts that `faults` name, with at most one for each host and kind of fault.
fn verdicts(faults: &[(HostId, Fault)], hosts: usize, offences: impl Fn(&HostId) -> u32) -> Vec<Verdict> {
    let panics = faults.iter().filter(|(_, fault)| *fault == Fault::Panicked).count();
    let (mut verdicts, mut disks, mut malfunctions) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    for (reporter, fault) in faults {
        match fault {
            Fault::Data(_) => {
                verdicts.push(Verdict::Avoid { host: reporter.clone(), why: fault.to_string() })
            }
            Fault::Stuck(why) => {
                verdicts.push(Verdict::AvoidStuck { host: reporter.clone(), why: why.clone() })
            }
            Fault::Disk(host, why) => drop(disks.insert(host, why.clone())),
            Fault::Corrupt(host, what) => {
                drop(malfunctions.insert(host, format!("{what} failed its checksum")))
            }
            // The two sides take turns at being left out, so that each is compared with other hosts.
            Fault::Disputed { hosts: [first, second], .. } => {
                let host = if offences(first) <= offences(second) { first } else { second };
                malfunctions.insert(host, fault.to_string());
            }
            // A step that crashes on most hosts is the job's fault, and must not take them from other jobs.
            Fault::Panicked if 2 * panics <= hosts => drop(malfunctions.insert(reporter, fault.to_string())),
            _ => {}
        }
    }
    for (blamed, penalty) in [(disks, DISK_PENALTY), (malfunctions, MALFUNCTION_PENALTY)] {
        let set_aside =
            |(host, why): (&HostId, String)| Verdict::SetAside { host: host.clone(), penalty, why };
        verdicts.extend(blamed.into_iter().map(set_aside));
    }
    verdicts
}

/// Whether `faults` are all closed links, and some host that closed one has not yet said why.
pub(crate) fn are_echoes(faults: &[(HostId, Fault)]) -> bool {
    let reporters = BTreeSet::from_iter(faults.iter().map(|(reporter, _)| reporter));
    faults.iter().all(|(_, fault)| matches!(fault, Fault::Closed(_)))
        && faults.iter().any(|(_, fault)| matches!(fault, Fault::Closed(peer) if !reporters.contains(peer)))
}

/// The links that `faults` complain of, given in the order in which they were reported.
///
/// A closed link is usually an echo of another fault. It counts only if there is no other, and the generation before
/// also ended without saving a step, which `repeated` says.
pub(crate) fn failed_links(faults: &[(HostId, Fault)], repeated: bool) -> Vec<(HostId, HostId)> {
    let only_closures = faults.iter().all(|(_, fault)| matches!(fault, Fault::Closed(_)));
    let link = |(place, (reporter, fault)): (usize, &(HostId, Fault))| match fault {
        // A host whose call to itself timed out has had a pause, which says nothing about any link.
        Fault::Cut(peer) if peer != reporter => Some((reporter.clone(), peer.clone())),
        Fault::Closed(peer) if repeated && only_closures && place == 0 => {
            Some((reporter.clone(), peer.clone()))
        }
        _ => None,
    };
    faults.iter().enumerate().filter_map(link).collect()
}

#[cfg(test)]
#[path = "../../../tests/unit/blame.rs"]
mod tests;
