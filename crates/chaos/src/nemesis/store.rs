//! Faults that make the metadata store, or a member of it, forget.
//!
//! They overlap with all others, but for one case that no system could tell from a healthy one: the store goes back
//! to a time since which half the hosts have heard nothing. `journal/decisions/store/an-old-store.md` has the argument.

use serde::Deserialize;
use trimtab_checkpoint::files::{FileId, Kind};

use super::copies::intact;
use super::testbed::{Disruption, Files, Node, Testbed};
use super::{Nemesis, Remedy};

/// Long enough for a new leader to be elected and to start a generation.
const REVIVAL_WATCH_MS: u64 = 12_000;

/// What the nemesis reads of the pool's register.
#[derive(Default, Deserialize)]
struct Revision {
    number: u64,
    present: Vec<String>,
}

impl<T: Testbed> Nemesis<'_, T> {
    /// Stops `members`, and starts them again with old or empty disks.
    pub(super) fn rewind_store(&mut self, members: &[Node], to_old: bool) -> Remedy {
        let disks = if to_old { self.age_a_copy(members).0 } else { vec![Files::new(); members.len()] };
        self.put_back(members, disks);
        Remedy::default()
    }

    /// Only on a whole cluster: the dead host may have the last copy of what other faults have thinned.
    pub(super) fn erase_store_and_kill(&mut self, host: Node) -> Option<Remedy> {
        let to_old = self.rng.one_in(2);
        self.calm.then(|| self.erase_store(to_old, Some(host)))?
    }

    pub(super) fn erase_store(&mut self, to_old: bool, dead: Option<Node>) -> Option<Remedy> {
        // Until then the disks need know nothing of the job.
        self.testbed.recorder().newest()?;
        let members: Vec<Node> = self.testbed.layout().store().collect();
        if to_old {
            let (disks, then) = self.age_a_copy(&members);
            self.can_be_noticed(&then).then(|| self.put_back(&members, disks))?;
        } else {
            self.rewind_store(&members, false);
        }
        let remedy = self.disrupt(dead.as_slice(), Disruption::Kill);
        self.restart_some(dead.as_slice());
        Some(remedy)
    }

    pub(super) fn forget_a_pause(&mut self) -> Option<Remedy> {
        let layout = self.testbed.layout();
        let (members, job): (Vec<Node>, _) =
            (layout.store().collect(), self.testbed.recorder().job().clone());
        self.testbed.recorder().newest()?;
        let (disks, then) = self.age_a_copy(&members);
        let (mut remedy, paused_at) = self.pause()?;
        let Some(paused_at) = paused_at.filter(|_| remedy.complaint.is_none() && self.can_be_noticed(&then))
        else {
            return Some(Remedy { missed: true, ..remedy });
        };
        let submission_version = |host: Node| {
            let files = self.testbed.files(host).into_keys().filter_map(|name| FileId::parse(&name));
            files.filter(|id| id.job == job && id.kind == Kind::Submission).map(|id| id.step).max()
        };
        let newest = layout.hosts().map(submission_version).max()?;
        remedy.stopped = layout.hosts().filter(|&host| submission_version(host) == newest).collect();
        self.disrupt(&remedy.stopped, Disruption::Kill);
        self.put_back(&members, disks);
        self.restart_some(&remedy.stopped);
        let revived = self.within(REVIVAL_WATCH_MS, |testbed| {
            testbed.recorder().newest().is_some_and(|newest| newest.step > paused_at)
        });
        remedy.complaint = revived.then(|| "an old store revived a job that was paused".into());
        Some(remedy)
    }

    pub(super) fn forget_a_leader(&mut self, leader: Node) -> Option<Remedy> {
        let members: Vec<Node> = self.testbed.layout().store().collect();
        self.testbed.recorder().newest().filter(|_| !self.testbed.recorder().has_seen_the_end())?;
        self.disrupt(&[leader], Disruption::Freeze);
        let (disks, then) = self.age_a_copy(&members);
        let missed = !self.can_be_noticed(&then);
        if !missed {
            self.put_back(&members, disks);
        }
        self.testbed.revive(leader);
        Some(Remedy { missed, ..Remedy::default() })
    }

    /// Copies the disks of `members`, and lets the job move on.
    fn age_a_copy(&mut self, members: &[Node]) -> (Vec<Files>, Revision) {
        self.disrupt(members, Disruption::Freeze);
        let disks = members.iter().map(|&member| self.testbed.files(member)).collect();
        members.iter().for_each(|&member| self.testbed.revive(member));
        let revision = self.revision();
        self.let_steps_pass();
        (disks, revision)
    }

    fn revision(&self) -> Revision {
        let record = self.testbed.record("register").and_then(|bytes| serde_json::from_slice(&bytes).ok());
        record
            .and_then(|record: serde_json::Value| Revision::deserialize(&record["edition"]).ok())
            .unwrap_or_default()
    }

    /// Whether any half of the hosts has one that knows better than `then`. On a whole cluster it must.
    fn can_be_noticed(&self, then: &Revision) -> bool {
        let layout = self.testbed.layout();
        let is_later = |id: FileId| id.kind == Kind::Register && id.step > then.number;
        let knows = |host: Node| {
            intact(&self.testbed.files(host)).iter().filter_map(|name| FileId::parse(name)).any(is_later)
        };
        let unaware: Vec<String> =
            layout.hosts().filter(|&host| !knows(host)).map(|host| layout.name(host)).collect();
        let unaware_then = then.present.iter().filter(|host| unaware.contains(host)).count();
        self.calm
            || self.revision().number == then.number
            || 2 * unaware.len() < layout.host_count && 2 * unaware_then < then.present.len().max(1)
    }

    fn put_back(&mut self, members: &[Node], disks: Vec<Files>) {
        self.disrupt(members, Disruption::Kill);
        for (&member, files) in members.iter().zip(disks) {
            self.testbed.replace_files(member, files);
        }
        self.testbed.note_replaced_members(members);
        members.iter().for_each(|&member| self.testbed.revive(member));
    }

    /// Sometimes the servers, or all the processes, forget too. The `dead` stay so.
    fn restart_some(&mut self, dead: &[Node]) {
        let layout = self.testbed.layout();
        let forgetful = self.rng.pick(&[0..0, layout.servers(), 0..layout.servers().end]);
        self.disrupt(&forgetful.clone().collect::<Vec<_>>(), Disruption::Kill);
        for node in self.rng.shuffled(forgetful.filter(|node| !dead.contains(node))) {
            self.testbed.revive(node);
            self.testbed.wait(self.rng.any_scale(300));
        }
    }
}
