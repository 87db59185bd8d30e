//! Moves closed history to emptier disks and spare copies off crowded stable ones, and removes the surplus copies of all
//! lasting files, as [`plan`] decides.
//!
//! Invariants:
//! - A copy is removed only after `save.copies` other hosts have each reread theirs.
//! - No removal is sent while the lease has lapsed. One that a deposed leader had sent already can leave a file one copy short,
//!   until the next pass.
//! - Nor is one sent while somebody reads the job, unless the job lacks the room. A reader then looks for its state again.
//! - A generation counts on some holders of the files that it began with. Those keep their copies while it runs.
//! - A step that no revision lists may have been shown because of where it lies. It stays there until this term confirms a revision.
//! - The names that forks give to one content move together, and stay links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::history;
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::state::JobEntry;
use crate::tasks::repair::job::JobRepair;
use crate::tasks::repair::needs::Wanted;
use crate::tasks::term::Term;
use trimtab_replication::disks::{Disk, Disks};
use trimtab_replication::moves::{Content, Move, plan};
use trimtab_replication::queue::Urgency;
use trimtab_replication::routes::bundles;

/// Training needs the links too, and the next pass should come soon.
const BYTES_PER_PASS: u64 = 128 << 20;
/// So many more for each crowded disk, since a job may be waiting for its room.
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
    crowded_disks: BTreeSet<usize>,
}

/// Whether a job that needs `file` to resume may count on the copy that `host` has. It does on all unless the leader knows better.
fn counts_on(JobEntry { live, .. }: &JobEntry, file: &FileId, host: &HostId) -> bool {
    !live.is_witnessed()
        || live.phase.is_driven() && live.log_holders.get(file).is_none_or(|it| it.contains(host))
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
        let mut disks = Disks::of(inventory.hosts.iter().enumerate().map(|(index, host)| {
            let disk = inventory.disk(index);
            Disk { is_open: disk.is_open && !failed.contains(&host.peer.id), ..disk }
        }));
        let mut history_bytes = vec![0; disks.all.len()];
        let (mut by_content, mut bundle_count) = (BTreeMap::new(), 0);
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
            let may_be_unlisted = {
                let register = &term.state().register;
                !register.has_published()
                    && register.confirmed().is_none_or(|it| it.running.contains_key(&files.id))
            };
            // A new leader asks the first holders for the newest manifest, and the submission is small.
            let may_go = |file: &&FileId| {
                let is_misplaced = |holders: &[usize]| {
                    holders.len() > copies || disks.has_a_spare_copy_on_a_crowded_disk(holders, copies)
                };
                !may_be_unlisted
                    && !closed.contains(file)
                    && file.kind != Kind::Submission
                    && (file.kind != Kind::Manifest || file.step < manifest.step)
                    && is_misplaced(&inventory.lasting_holders(file))
            };
            let misplaced = BTreeSet::from_iter(lasting.chain(files.whole_forms()).filter(may_go));
            if !misplaced.is_empty() {
                let newest =
                    manifest.files().chain(files.whole_forms().filter(|it| it.step == manifest.step));
                spread.needed_to_resume.extend(newest.filter(|file| misplaced.contains(file)).cloned());
            }
            let state = Vec::from_iter(manifest.state().filter(|it| misplaced.contains(&it.file)));
            let holders = Vec::from_iter(state.iter().map(|it| inventory.lasting_holders(&it.file)));
            let mut bundle_of = BTreeMap::new();
            for bundle in bundles(holders.iter().zip(&state).map(|(on, &shard)| (&on[..], Some(shard)))) {
                bundle_count += 1;
                bundle_of.extend(bundle.into_iter().map(|index| (&state[index].file, bundle_count)));
            }
            // The last are planned first. Old files are the best to move, since no log goes on from them and they last longest.
            for file in manifest.closed_history_files().chain(misplaced.into_iter().rev()) {
                let (holders, is_closed_history) = (inventory.lasting_holders(file), closed.contains(file));
                let key = (*file.hash().as_bytes(), holders.clone(), is_closed_history);
                let index = *by_content.entry(key).or_insert_with(|| {
                    let (bytes, counted_on, bundle) = (file.bytes, Vec::new(), bundle_of.get(file).copied());
                    holders
                        .iter()
                        .filter(|_| is_closed_history)
                        .for_each(|&host| history_bytes[host] += bytes);
                    spread.contents.push(Content {
                        bytes,
                        holders,
                        counted_on,
                        copies,
                        is_closed_history,
                        bundle,
                    });
                    spread.names.push(Vec::new());
                    spread.names.len() - 1
                });
                let content = &mut spread.contents[index];
                content.copies = content.copies.max(copies);
                if spread.needed_to_resume.contains(file) {
                    let entry = &term.state().jobs[&files.id];
                    let is_counted = |host: &&usize| counts_on(entry, file, &inventory.hosts[**host].peer.id);
                    content.counted_on.extend(content.holders.iter().filter(is_counted));
                }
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
                history_bytes[host] += peak_bytes;
                disks.add(host, peak_bytes - bytes);
            }
        }
        spread.crowded_disks = (0..disks.all.len()).filter(|&disk| disks.is_crowded(disk)).collect();
        spread.moves = plan(disks, history_bytes, &spread.contents, BYTES_PER_PASS);
        spread
    }

    /// Says whether any copy has moved, and which jobs' state has left a crowded disk. The repairer must hold no pins.
    pub async fn carry_out(&self, term: &Term, inventory: &Inventory) -> (bool, BTreeSet<JobId>) {
        let deadline = Instant::now() + MOVING_TIME;
        let carry_out = async |planned| {
            (Instant::now() < deadline && self.move_copy(term, inventory, planned).await).then_some(planned)
        };
        let moves = Vec::from_iter(self.moves.iter().map(carry_out));
        let at_once = MOVES_AT_ONCE * (1 + self.crowded_disks.len());
        let made: Vec<Option<&Move>> = stream::iter(moves).buffer_unordered(at_once).collect().await;
        let reliefs = made.iter().flatten().filter(|it| self.crowded_disks.contains(&it.from));
        let state = reliefs.flat_map(|it| &self.names[it.content]).filter(|name| name.kind.is_state());
        (made.iter().any(Option::is_some), state.map(|name| name.job.clone()).collect())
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
                let lacks_room = entry.live.full_disks.reasons().next().is_some();
                let makes_room = lacks_room && name.kind.is_state() && self.crowded_disks.contains(&from);
                !makes_room && entry.pinned_steps().next().is_some()
                    || self.needed_to_resume.contains(name)
                        && counts_on(entry, name, &inventory.hosts[from].peer.id)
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
