//! Counts how much of the stable hosts' disks each job and each user takes. No I/O.
//!
//! Invariants:
//! - Only the files that a fork has inherited are links, and count once for their user. Others count however alike they are.
//! - A file counts with the copies that it should have, so neither an absent host nor a repair under way makes room.
//! - A job that has stopped counts with its estimate until an inventory has seen all that it wrote.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;
use trimtab_checkpoint::files::FileId;

use crate::inventory::{Holders, Inventory};
use crate::policy::{DiskUse, FIRST_ADMIN};
use crate::record::DesiredState;
use crate::state::{JobEntry, State};

/// What one job takes, by the last inventory of all jobs.
#[derive(Default)]
pub(crate) struct Stored {
    /// Without what counts for another of its user's jobs.
    pub bytes: u64,
    /// The part of that which it has not inherited.
    written_bytes: u64,
    /// One copy of all its files.
    copy_bytes: u64,
    /// Its saved step then.
    step: u64,
    /// When that inventory began.
    pub counted_at: Option<Instant>,
    /// Its estimate, and when it last had hosts.
    expected: Option<(u64, Instant)>,
}

impl Stored {
    /// Notes that the job has hosts, and may add so much.
    pub fn expect_growth(&mut self, growth_bytes: u64, now: Instant) {
        let earlier_bytes = self.expected.map_or(0, |(bytes, _)| bytes);
        self.expected = Some((self.bytes.saturating_add(growth_bytes).max(earlier_bytes), now));
    }
}

impl JobEntry {
    /// What counts for its user. The scheduler adds what a job that wants hosts may still write.
    pub fn charged_bytes(&self) -> u64 {
        let unseen = self.live.stored.expected.filter(|_| !self.record.wants_hosts());
        self.live.stored.bytes.max(unseen.map_or(0, |(bytes, _)| bytes))
    }

    /// What one more copy of its files would take.
    pub fn copy_bytes(&self) -> u64 {
        self.live
            .stored
            .copy_bytes
            .max(self.charged_bytes() / self.record.submission.job.spec.save.copies as u64)
    }
}

/// What all users take.
pub(crate) struct Census<'a> {
    /// What counts for each, and how much of that the disks' free space has been seen to lack.
    bytes_by_user: BTreeMap<&'a str, (u64, u64)>,
    /// `None` in a pool that has never had another user than the first.
    administrators: Option<BTreeSet<&'a str>>,
    /// `None` while no disk has been listed.
    free_and_all_bytes: Option<(u64, u64)>,
    stable_hosts: usize,
    stable_trainers: Option<usize>,
}

impl Census<'_> {
    pub fn of_user(&self, user: &str) -> DiskUse {
        let (user_bytes, seen_bytes) = self.bytes_by_user.get(user).copied().unwrap_or_default();
        let is_bounded =
            user != FIRST_ADMIN && self.administrators.as_ref().is_some_and(|it| !it.contains(user));
        let shared = self.free_and_all_bytes.filter(|_| is_bounded);
        DiskUse {
            user_bytes,
            shared: shared.map(|(free_bytes, all_bytes)| (free_bytes.saturating_add(seen_bytes), all_bytes)),
            stable_hosts: self.stable_hosts,
            stable_trainers: self.stable_trainers,
            ..DiskUse::default()
        }
    }

    pub fn of(&self, JobEntry { record, live }: &JobEntry) -> DiskUse {
        let Stored { written_bytes, step, .. } = live.stored;
        DiskUse { written_bytes, counted_step: step, ..self.of_user(&record.submission.user) }
    }
}

/// A fork gives the files that it links a generation that no save has.
fn is_inherited(file: &FileId) -> bool {
    file.generation == 0
}

/// The copies that a file has on stable hosts, or will have once it has all that are `wanted`.
fn stable_copies(inventory: &Inventory, holders: &Holders, wanted: usize) -> u64 {
    let on_spot_hosts = holders.intact.iter().filter(|&&host| inventory.hosts[host].is_spot).count();
    let due = wanted.saturating_sub(on_spot_hosts.min(1)).min(inventory.stable_host_count);
    (holders.intact.len() - on_spot_hosts).max(due) as u64
}

impl State {
    /// Takes in an inventory of all jobs.
    pub fn count_stored_bytes(&mut self, inventory: &Inventory) {
        let files_of = |id| inventory.jobs.get(id).into_iter().flatten();
        // By user and content, the copies that count already.
        let mut linked = BTreeMap::new();
        for (id, JobEntry { record, .. }) in &self.jobs {
            for (file, _) in files_of(id).filter(|(file, _)| is_inherited(file)) {
                let contents: &mut BTreeMap<_, u64> =
                    linked.entry(record.submission.user.clone()).or_default();
                contents.insert(*file.hash().as_bytes(), 0);
            }
        }
        for inherited in [false, true] {
            for (id, JobEntry { record, live }) in &mut self.jobs {
                let (submission, stored) = (&record.submission, &mut live.stored);
                let wanted =
                    if submission.desired_state.is_deleted() { 0 } else { submission.job.spec.save.copies };
                let mut contents = linked.get_mut(&submission.user);
                let (mut bytes, mut copy_bytes, mut step) = (0, 0, 0);
                let files = inventory.jobs.get(id).into_iter().flatten();
                for (file, holders) in files.filter(|(file, _)| is_inherited(file) == inherited) {
                    let mut copies = stable_copies(inventory, holders, wanted);
                    if let Some(counted) = contents.as_mut().and_then(|it| it.get_mut(file.hash().as_bytes()))
                    {
                        let earlier = std::mem::replace(counted, copies.max(*counted));
                        copies = if inherited { copies.saturating_sub(earlier) } else { copies };
                    }
                    (bytes, copy_bytes) = (bytes + copies * file.bytes, copy_bytes + file.bytes);
                    step = step.max(if file.kind.is_state() { file.step } else { 0 });
                }
                if inherited {
                    (stored.bytes, stored.copy_bytes) =
                        (stored.bytes + bytes, stored.copy_bytes + copy_bytes);
                    continue;
                }
                *stored = Stored {
                    bytes,
                    written_bytes: bytes,
                    copy_bytes,
                    step: step.min(record.saved_step()),
                    counted_at: Some(inventory.begun_at),
                    expected: stored
                        .expected
                        .filter(|(_, at)| *at >= inventory.begun_at || !live.grant.is_empty()),
                };
            }
        }
    }

    pub fn disk_census(&self) -> Census<'_> {
        let mut bytes_by_user = BTreeMap::<&str, (u64, u64)>::new();
        for entry in self.jobs.values().filter(|entry| entry.charged_bytes() > 0) {
            let sums = bytes_by_user.entry(&entry.record.submission.user).or_default();
            *sums = (sums.0.saturating_add(entry.charged_bytes()), sums.1 + entry.live.stored.bytes);
        }
        let staying = || self.stable_hosts().filter(|(_, host)| !host.draining);
        let disks = staying().filter_map(|(_, host)| {
            Some((host.free_bytes?, host.free_bytes?.saturating_add(host.stored_bytes)))
        });
        let trains = |id| self.session(id).is_some_and(|session| session.info.threads > 0);
        let accounts = self.register.accounts();
        let has_had_users = accounts.all().next().is_some() || accounts.revocations().next().is_some();
        let administrators = accounts.all().filter(|it| it.is_admin).map(|it| it.user.as_str());
        Census {
            bytes_by_user,
            administrators: has_had_users.then(|| administrators.collect()),
            free_and_all_bytes: disks
                .reduce(|sum, disk| (sum.0.saturating_add(disk.0), sum.1.saturating_add(disk.1))),
            stable_hosts: staying().count(),
            stable_trainers: (self.hosts.values().any(|host| host.is_spot()))
                .then(|| staying().filter(|(id, _)| trains(id)).count()),
        }
    }

    /// What deleted jobs still took when the disks' free space was read.
    pub fn bytes_being_freed(&self) -> u64 {
        let deleted =
            self.jobs.values().filter(|it| it.record.submission.desired_state == DesiredState::Delete);
        deleted.map(|entry| entry.live.stored.bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Event;
    use crate::state::register::{Account, Change};
    use crate::state::tests::pool;

    #[test]
    fn a_user_stays_bounded_once_they_are_revoked() {
        let mut state = pool();
        state.hosts.values_mut().for_each(|host| host.free_bytes = Some(1000));
        let are_bounded = |state: &State| {
            ["ada", "bo", FIRST_ADMIN].map(|it| state.disk_census().of_user(it).shared.is_some())
        };
        assert_eq!(are_bounded(&state), [false; 3]);
        for (user, is_admin) in [("ada", false), ("bo", true)] {
            let account = Account { user: user.into(), is_admin };
            state.handle(Event::Register(Change::AddAccount(blake3::hash(user.as_bytes()), &account)));
        }
        state.handle(Event::Register(Change::RevokeAccount("ada")));
        assert_eq!(are_bounded(&state), [true, false, false]);
    }
}
