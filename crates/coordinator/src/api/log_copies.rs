//! Copies of the jobs' logs on the hosts' disks, so that they outlive the metadata store.
//!
//! The HTTP API's server writes the logs, and their content means nothing here. It merges every copy that it can read into the
//! log, and the result replaces those. The repairer only tells it which logs need that.
//!
//! Invariants:
//! - An intact copy is removed only once a log that it was merged into is on the disks, or its job is deleted. No leader needs
//!   to be the current one for that.
//! - A copy is no file of its job, so it proves no step, and no job stalls for the lack of one.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, Kind, Peer};
use trimtab_net::awake::timeout;

use crate::api::leader::Leader;
use crate::state::register::register_id;
use crate::tasks::repair::log_copies::{Listing, are_enough, key, put};

const READ_TIMEOUT: Duration = Duration::from_millis(700);
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

impl Leader {
    /// Looks for copies on the hosts that have arrived since the repairer last did.
    pub async fn find_log_copies(&self) {
        let listing = Listing::begin(&self.term);
        if listing.arrivals > self.term.log_copies.lock().listed_arrivals {
            listing.end(&self.term, &self.term.inventory(Some(&register_id())).await);
        }
    }

    /// The jobs whose logs have too few copies, or several versions. Each is returned once for each pass of the repairer.
    pub fn take_logs_to_copy(&self) -> BTreeSet<JobId> {
        std::mem::take(&mut self.term.log_copies.lock().due)
    }

    /// Makes the job due after the next pass, unless the disks have this `log`, which is in the store.
    pub fn expect_log_copy(&self, id: JobId, log: &[u8]) {
        let hash = blake3::hash(log);
        self.term.log_copies.lock().inherited.insert(id, hash);
    }

    /// Every version of the job's log that can be read now. One that equals the `stored` log is not fetched.
    pub async fn read_log_copies(&self, id: &JobId, stored: Bytes) -> Vec<File> {
        let known = self.term.log_copies.lock().known.get(&key(id)).cloned().unwrap_or_default();
        let read = known.iter().map(async |(name, (holders, _))| {
            if let Some(file) = File::checked(name, stored.clone()) {
                return Some(file);
            }
            let Ok(Ok(file)) = timeout(READ_TIMEOUT, self.term.files.fetch(name, holders)).await else {
                // The next listing finds it again, if it is still there.
                self.term.log_copies.lock().forget(name);
                return None;
            };
            Some(file)
        });
        join_all(read).await.into_iter().flatten().collect()
    }

    /// Copies the job's `log` to the disks, unless they have it, and then removes the versions that were `merged` into it.
    /// If too few take it, only those lose the older versions, and the job is among [`Leader::take_logs_to_copy`] after the next pass.
    pub async fn write_log_copy(&self, id: &JobId, log: Bytes, merged: &[File]) {
        let (term, hosts, key) = (&self.term, self.term.present_hosts(), key(id));
        let file = File::new(register_id(), key.0, key.1, Kind::Log, log);
        let suffice = |holders: &[Peer], counts_leavers: bool| {
            let holders = holders.iter().filter_map(|peer| hosts.index_of(&peer.id));
            are_enough(
                &hosts,
                &Vec::from_iter(holders.filter(|&it| counts_leavers || hosts.hosts[it].stays())),
            )
        };
        let known = term.log_copies.lock().known.get(&key).and_then(|files| files.get(file.id())).cloned();
        let mut only_holders = None;
        if known.is_none_or(|(holders, _)| !suffice(&holders, false)) {
            let holders = timeout(WRITE_TIMEOUT, put(&hosts, &file)).await.unwrap_or_default();
            let copies = &mut *term.log_copies.lock();
            if !suffice(&holders, true) {
                copies.unwritten.insert(id.clone());
                if holders.is_empty() {
                    return;
                }
                only_holders = Some(BTreeSet::from_iter(holders.iter().map(|peer| peer.id.clone())));
            }
            copies.known.entry(key).or_default().insert(file.id().clone(), (holders, Instant::now()));
        }
        for old in merged.iter().map(File::id).filter(|old| *old != file.id()) {
            let mut holders = term.log_copies.lock().forget(old);
            holders.retain(|peer| only_holders.as_ref().is_none_or(|only| only.contains(&peer.id)));
            for peer in holders {
                // The next listing finds any that this misses.
                let (files, old) = (term.files.clone(), vec![old.clone()]);
                tokio::spawn(async move { timeout(WRITE_TIMEOUT, files.remove(&peer, old)).await });
            }
        }
    }
}
