//! Counts how much of the stable hosts' disks each job and each user takes. No I/O.
//!
//! Invariants:
//! - A file that several of one user's jobs share, as forks do, counts for one of them.
//! - A job that has stopped counts with its estimate until an inventory has seen all that it wrote.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;

use crate::inventory::{Inventory, link_key};
use crate::policy::DiskUse;
use crate::state::{JobEntry, State};

/// What one job takes.
#[derive(Default)]
pub(crate) struct Stored {
    /// At the last inventory of all jobs.
    pub bytes: u64,
    /// Its estimate, and when it last had hosts.
    pub expected: Option<(u64, Instant)>,
}

/// What all users take.
pub(crate) struct Census<'a> {
    bytes_by_user: BTreeMap<&'a str, u64>,
    /// Those who are no administrators.
    bounded: BTreeSet<&'a str>,
    /// `None` while no disk has been listed.
    free_and_all_bytes: Option<(u64, u64)>,
    has_spot_hosts: bool,
}

impl Census<'_> {
    pub fn user_bytes(&self, user: &str) -> u64 {
        self.bytes_by_user.get(user).copied().unwrap_or(0)
    }

    pub fn of(&self, JobEntry { record, live }: &JobEntry) -> DiskUse {
        let user = record.submission.user.as_str();
        DiskUse {
            job_bytes: live.stored.bytes,
            user_bytes: self.user_bytes(user),
            shared: self.free_and_all_bytes.filter(|_| self.bounded.contains(user)),
            has_spot_hosts: self.has_spot_hosts,
        }
    }
}

impl State {
    /// Takes in an inventory of all jobs.
    pub fn count_stored_bytes(&mut self, inventory: &Inventory) {
        let mut counted = BTreeSet::new();
        for (id, JobEntry { record, live }) in &mut self.jobs {
            let files = inventory.jobs.get(id).into_iter().flatten();
            let files = files.filter(|(file, _)| {
                let (small, hash) = link_key(file);
                small.is_some() || counted.insert((hash, record.submission.user.as_str()))
            });
            let copies =
                |hosts: &[usize]| hosts.iter().filter(|&&host| !inventory.hosts[host].is_spot).count();
            live.stored.bytes =
                files.map(|(file, holders)| file.bytes * copies(&holders.intact) as u64).sum();
            live.stored.expected.take_if(|(_, at)| *at < inventory.begun_at && live.grant.is_empty());
        }
    }

    pub fn disk_census(&self) -> Census<'_> {
        let mut bytes_by_user = BTreeMap::<&str, u64>::new();
        for JobEntry { record, live } in self.jobs.values() {
            let unseen = live.stored.expected.filter(|_| !record.wants_hosts());
            let bytes = live.stored.bytes.max(unseen.map_or(0, |(bytes, _)| bytes));
            if bytes > 0 {
                let sum = bytes_by_user.entry(&record.submission.user).or_default();
                *sum = sum.saturating_add(bytes);
            }
        }
        let disks = self.stable_hosts().filter(|(_, host)| !host.draining).filter_map(|(_, host)| {
            Some((host.free_bytes?, host.free_bytes?.saturating_add(host.stored_bytes)))
        });
        let bounded = self.register.accounts().all().filter(|account| !account.is_admin);
        Census {
            bytes_by_user,
            bounded: bounded.map(|account| account.user.as_str()).collect(),
            free_and_all_bytes: disks
                .reduce(|sum, disk| (sum.0.saturating_add(disk.0), sum.1.saturating_add(disk.1))),
            has_spot_hosts: self.hosts.values().any(|host| host.is_spot()),
        }
    }
}
