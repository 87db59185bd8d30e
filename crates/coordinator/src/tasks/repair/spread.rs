//! Moves closed history files to emptier disks, and removes the surplus copies of all lasting files, as
//! [`crate::repair::spread_plan`] decides.
//!
//! Invariants:
//! - A copy is removed only after `save.copies` other hosts have each reread theirs.
//! - No removal is sent while somebody reads the job, or while the lease has lapsed. One that a deposed leader had sent
//!   already can leave a file one copy short, until the next pass.
//! - A generation counts on the holders of the files that it began with, so their surplus goes only while the job has none.
//! - The names that forks give to one content move together, and stay links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::history;

use crate::inventory::Inventory;
use crate::state::JobEntry;
use crate::state::repair::queue::Urgency;
use crate::tasks::repair::job::JobRepair;
use crate::tasks::repair::needs::Wanted;
use crate::tasks::repair::spread_plan::{Content, Move, Site, plan};
use crate::tasks::term::Term;

/// Training needs the links too, and the next pass should come soon.
const BYTES_PER_PASS: u64 = 128 << 20;
const MOVES_AT_ONCE: usize = 4;
/// No move is begun after this long, since only the next pass sees a new loss or unblocks a job.
const MOVING_TIME: Duration = Duration::from_secs(3);

/// The moves of one pass.
#[derive(Default)]
pub(super) struct Spread {
    contents: Vec<Content>,
    /// The names of each content.
    names: Vec<Vec<FileId>>,
    /// Those of the names that the job's next generation would read or continue.
    needed_to_resume: BTreeSet<FileId>,
    moves: Vec<Move>,
}

fn is_at_rest(JobEntry { live, .. }: &JobEntry) -> bool {
    !live.driven && live.is_witnessed()
}

impl Spread {
    pub fn plan(term: &Term, jobs: &[JobRepair<'_>], inventory: &Inventory) -> Self {
        let mut spread = Self::default();
        // The copies of a host that is about to exit make no other one surplus.
        let has_notice = inventory.hosts.iter().any(|host| host.has_notice && !host.draining);
        if has_notice || !term.config.trains || !term.state().register.is_settled() {
            return spread;
        }
        // Their disks stay the emptiest, and moves there would take the time of every pass.
        let failed = inventory.failed_targets();
        let mut sites = Vec::from_iter(inventory.hosts.iter().enumerate().map(|(index, host)| Site {
            place: host.site(),
            is_open: !host.draining && !host.in_backoff && !failed.contains(&host.peer.id),
            history_bytes: 0,
            room_bytes: inventory.room_bytes(index),
        }));
        let mut by_content = BTreeMap::new();
        for JobRepair { files, needs, .. } in jobs {
            let Some(manifest) = files.newest() else { continue };
            let (closed, copies) = (BTreeSet::from_iter(manifest.closed_history_files()), files.copies());
            // Rereading the step before the saved one is in vain if the next save removes it.
            let is_passing = |wanted: &Wanted<'_>| {
                files.snapshot.is_running
                    && wanted.urgency == Urgency::EarlierStep
                    && manifest.kept.last().is_none_or(|kept| kept.step < wanted.file.step)
            };
            let lasting = needs.wanted.iter().filter(|it| !is_passing(it)).map(|it| it.file);
            // A new leader asks the first holders for the newest manifest, and the submission is small.
            let may_be_surplus = |file: &&FileId| {
                !closed.contains(file)
                    && file.kind != Kind::Submission
                    && (file.kind != Kind::Manifest || file.step < manifest.step)
                    && inventory.lasting_holders(file).len() > copies
            };
            let mut surplus = BTreeSet::from_iter(lasting.chain(files.whole_forms()).filter(may_be_surplus));
            if !surplus.is_empty() {
                let newest =
                    manifest.files().chain(files.whole_forms().filter(|it| it.step == manifest.step));
                let newest = BTreeSet::from_iter(newest.filter(|file| surplus.contains(file)));
                if !is_at_rest(&term.state().jobs[&files.id]) {
                    surplus.retain(|file| !newest.contains(file));
                }
                spread.needed_to_resume.extend(newest.into_iter().cloned());
            }
            for file in manifest.closed_history_files().chain(surplus) {
                let (holders, is_closed_history) = (inventory.lasting_holders(file), closed.contains(file));
                let key = (*file.hash().as_bytes(), holders.clone(), is_closed_history);
                let index = *by_content.entry(key).or_insert_with(|| {
                    let history_bytes = if is_closed_history { file.bytes } else { 0 };
                    holders.iter().for_each(|&host| sites[host].history_bytes += history_bytes);
                    spread.contents.push(Content { bytes: file.bytes, holders, copies, is_closed_history });
                    spread.names.push(Vec::new());
                    spread.names.len() - 1
                });
                spread.contents[index].copies = spread.contents[index].copies.max(copies);
                spread.names[index].push(file.clone());
            }
            // The unsealed records grow and shrink. Counted as they are, they would push files away and draw them back.
            let unsealed = history::still_unsealed(&manifest.records);
            let bytes: u64 = unsealed.iter().map(|segment| segment.file.bytes).sum();
            let will_seal = files.snapshot.record.wants_hosts() && unsealed.len() < manifest.records.len();
            let peak_bytes = if will_seal { bytes.max(term.config.seal_bytes) } else { bytes };
            for host in
                manifest.records.last().map(|last| inventory.lasting_holders(&last.file)).unwrap_or_default()
            {
                sites[host].history_bytes += peak_bytes;
                sites[host].room_bytes = sites[host].room_bytes.saturating_sub(peak_bytes - bytes);
            }
        }
        spread.moves = plan(sites, &spread.contents, BYTES_PER_PASS);
        spread
    }

    /// Says whether any copy has moved. The repairer must hold no pins.
    pub async fn carry_out(&self, term: &Term, inventory: &Inventory) -> bool {
        let deadline = Instant::now() + MOVING_TIME;
        let carry_out =
            async |planned| Instant::now() < deadline && self.move_copy(term, inventory, planned).await;
        let moves = Vec::from_iter(self.moves.iter().map(carry_out));
        stream::iter(moves).buffer_unordered(MOVES_AT_ONCE).collect::<Vec<bool>>().await.contains(&true)
    }

    async fn move_copy(
        &self,
        term: &Term,
        inventory: &Inventory,
        &Move { content, from, to }: &Move,
    ) -> bool {
        let names = &self.names[content];
        let is_in_use = || {
            let is_read = |name: &FileId| {
                let entry = &term.state().jobs[&name.job];
                entry.pinned_steps().next().is_some()
                    || self.needed_to_resume.contains(name) && !is_at_rest(entry)
            };
            names.iter().any(is_read)
        };
        if is_in_use() {
            return false;
        }
        for (index, name) in names.iter().enumerate().filter(|_| !planted(Bug::MovesWithoutCopying)) {
            if let Some(target) = to {
                let is_linked = inventory.link(&inventory.hosts[target], names[..index].first(), name).await;
                if !is_linked && !inventory.copy_if_room(target, name).await {
                    return false;
                }
            }
            for &host in self.contents[content].holders.iter().filter(|&&host| host != from).chain(&to) {
                if !inventory.check_unless_hung(host, name).await {
                    return false;
                }
            }
        }
        if !term.holds_lease().await || is_in_use() {
            return false;
        }
        term.unless_lapsed(inventory.remove_where(names.iter().collect(), |host, _| host == from)).await;
        true
    }
}
