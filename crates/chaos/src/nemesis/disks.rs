//! Faults of the hosts' disks.
//!
//! Invariant: of a file that has lost a copy to the nemesis, the last intact copy is spared. A file that has only
//! one copy through no fault of the nemesis is fair game: it is unfinished, garbage, or a bug.

use bytes::Bytes;
use trimtab_checkpoint::files::FileId;

use super::copies::intact;
use super::testbed::{Disruption, Files, Node, Order, Testbed};
use super::{HEALING_LIMIT_MS, Nemesis, RECOVERY_LIMIT_MS, Remedy, scarcest_now};
use crate::history::Status;
use crate::rng::Rng;

/// Flips a bit in, or cuts short, some or all of the files.
pub(super) fn corrupt(mut files: Files, rng: &mut Rng) -> Files {
    let odds = rng.pick(&[1, 2, 5]);
    for bytes in files.values_mut().filter(|bytes| !bytes.is_empty()) {
        if rng.one_in(odds) {
            let (mut spoiled, place) = (bytes.to_vec(), rng.index(bytes.len()));
            if rng.one_in(4) {
                spoiled.truncate(place);
            } else {
                spoiled[place] ^= 1 << rng.index(8);
            }
            *bytes = Bytes::from(spoiled);
        }
    }
    files
}

impl<T: Testbed> Nemesis<'_, T> {
    /// Changes the disks of `hosts`, under the running processes or across a restart.
    pub(super) fn spoil_disks(
        &mut self,
        hosts: &[Node],
        spoil: impl Fn(Files, &mut Rng) -> Files,
    ) -> Option<Remedy> {
        let disruption = self.rng.pick(&[Disruption::Freeze, Disruption::Kill]);
        self.disrupt(hosts, disruption);
        let spoiled = self.replace_sparing_last_copies(hosts, spoil);
        hosts.iter().for_each(|&host| self.testbed.revive(host));
        spoiled.then(Remedy::default)
    }

    /// Destroys the first of `hosts` and as many others as the job's copies should outlast.
    pub(super) fn destroy_disks(&mut self, hosts: &[Node]) -> Option<Remedy> {
        let layout = self.testbed.layout();
        let rack = hosts.iter().copied().filter(|&host| layout.rack(host) == layout.rack(hosts[0]));
        let mut victims: Vec<Node> = if layout.copies == 2 && layout.racks > 1 && self.calm {
            rack.collect()
        } else {
            hosts[..layout.copies - 1].to_vec()
        };
        if layout.host_count - victims.len() < layout.copies {
            return None;
        }
        // A pool waits for an administrator once it has lost its majority, which one of two racks has. Host 0 breaks ties.
        let spot_hosts = self.testbed.spot_hosts();
        let are_a_majority = |victims: &[Node]| {
            let votes = victims.iter().filter(|host| !spot_hosts.contains(host)).count();
            2 * votes + usize::from(victims.contains(&0)) > layout.host_count - spot_hosts.len()
        };
        while layout.racks == 2 && layout.copies == 2 && are_a_majority(&victims) {
            victims.pop();
        }
        let remedy = self.disrupt(&victims, Disruption::CutPower);
        let destroyed = self.replace_sparing_last_copies(&victims, |_, _| Files::new());
        Some(Remedy { missed: !destroyed, ..remedy })
    }

    /// Restarts every host without one shard of each recent step.
    pub(super) fn take_all_copies_away(&mut self) -> Option<Remedy> {
        // Files that are away could not be told from files that are lost.
        let step = self.testbed.recorder().newest().filter(|_| self.calm)?.step;
        let (hosts, job): (Vec<Node>, _) =
            (self.testbed.layout().hosts().collect(), self.testbed.recorder().job().clone());
        self.disrupt(&hosts, Disruption::Kill);
        let is_recent_shard = |name: &String| {
            FileId::parse(name).is_some_and(|id| id.job == job && id.kind.is_state() && id.step >= step)
        };
        let wanted: Vec<String> =
            self.testbed.files(self.rng.pick(&hosts)).into_keys().filter(is_recent_shard).collect();
        let mut away = Vec::new();
        for &host in &hosts {
            let (taken, left): (Files, Files) =
                self.testbed.files(host).into_iter().partition(|(name, _)| wanted.contains(name));
            self.testbed.recorder().excuse(taken.keys().cloned());
            self.testbed.replace_files(host, left);
            away.push((host, taken));
        }
        hosts.iter().for_each(|&host| self.testbed.revive(host));
        let says_what_is_lost = |status: Status| {
            ["stalled", "done"].contains(&&*status.state)
                && status.reason.is_some_and(|reason| reason.contains(" at step "))
        };
        let said = wanted.is_empty()
            || self.within(RECOVERY_LIMIT_MS, |testbed| {
                testbed.recorder().last_status().is_some_and(|(_, status)| says_what_is_lost(status))
            });
        let complaint = (!said).then(|| "the status does not say which chunks are lost".into());
        Some(Remedy { away, complaint, missed: wanted.is_empty(), ..Remedy::default() })
    }

    /// No allowance is made for this disk's copies: nothing may depend on a drained host.
    pub(super) fn drain_and_remove(&mut self, host: Node) -> Option<Remedy> {
        // Orders go by a host's first name, which a spot host may have lost.
        if !self.calm || self.testbed.spot_hosts().contains(&host) {
            return None;
        }
        let drained = self.testbed.order(Order::Drain(host), HEALING_LIMIT_MS);
        let remedy = self.disrupt(&[host], Disruption::CutPower);
        self.testbed.replace_files(host, Files::new());
        let (file, copies) = scarcest_now(self.testbed);
        let complaint = (!drained || copies < self.testbed.layout().copies)
            .then(|| format!("the drain did not end, or left {file} with {copies} copies"));
        Some(Remedy { order: Some(Order::Undrain(host)), complaint, ..remedy })
    }

    pub(super) fn replace_sparing_last_copies(
        &mut self,
        hosts: &[Node],
        spoil: impl Fn(Files, &mut Rng) -> Files,
    ) -> bool {
        let before: Vec<Files> = self.testbed.layout().hosts().map(|host| self.testbed.files(host)).collect();
        let mut after = before.clone();
        let mut lost = Vec::new();
        for &host in hosts {
            after[host] = spoil(before[host].clone(), &mut self.rng);
            let kept = intact(&after[host]);
            lost.extend(intact(&before[host]).into_iter().filter(|name| !kept.contains(name)));
            // A file that is spoiled while it is being written still gets its final name.
            let spoiled = after[host].iter().filter(|(name, bytes)| before[host].get(*name) != Some(bytes));
            lost.extend(
                spoiled.filter_map(|(name, _)| {
                    Some(name.strip_suffix(".partial")?.rsplit_once('.')?.0.to_owned())
                }),
            );
        }
        let left: Vec<_> = after.iter().map(intact).collect();
        let is_last = |name: &String| {
            self.testbed.recorder().is_excused(name) && !left.iter().any(|disk| disk.contains(name))
        };
        if lost.iter().any(is_last) {
            return false;
        }
        self.testbed.recorder().excuse(lost);
        hosts.iter().for_each(|&host| self.testbed.replace_files(host, after[host].clone()));
        true
    }
}
