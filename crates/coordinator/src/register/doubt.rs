//! What a term may take for current, given the revisions that it has read and the hosts that have answered. Pure.
//!
//! - A revision is the newest once half its hosts have none later, since the next went to most of them. A store
//!   that is known to have gone back takes more than half: the other half, unless drained, may have carried on.
//!   Hosts that were away at the time cannot make up that number.
//! - The jobs at rest are current if the store has that revision, or else once their hash is the revision's.
//! - A running job is current once one of its scribes shows no later step.
//! - Where no revision says otherwise, one absent host cannot hide anything that has two copies, unless another has lost its disk.
//! - Forgotten hosts are not waited for, unless a revision shows that they have been back since.

use std::collections::BTreeSet;

use trimtab_checkpoint::files::Kind;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::{adoptable, proven_step};
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::jobs::restore::newer_submissions;
use crate::record::JobRecord;
use crate::register::Register;
use crate::register::revision::{Revision, Run, register_id};
use crate::term::{State, Term};

impl State {
    /// Makes `revision` the newest that is known.
    pub(super) fn take_up(&mut self, revision: Revision) {
        for id in revision.present.iter().chain(&revision.away) {
            if self.forgotten.get(id).is_none_or(|&forgotten_at| forgotten_at < revision.number) {
                self.forgotten.remove(id);
                self.hosts.entry(id.clone()).or_default();
            }
        }
        let register = &mut self.register;
        register.accounts.merge(&revision.accounts);
        register.quarantine.merge(&revision.quarantine);
        register.read.insert(revision.to_file().id().clone());
        (register.runs, register.imports) = (revision.running.clone(), revision.imports.clone());
        (register.head, register.has_quorum, register.is_spread) = (revision, false, false);
    }

    /// Takes in a revision that did not come from the store.
    pub(super) fn learn_from(&mut self, revision: Revision) {
        self.register.accounts.merge(&revision.accounts);
        self.register.quarantine.merge(&revision.quarantine);
        let known = self.register.head.number;
        if planted(Bug::TrustsAnOldStore) {
            return;
        }
        if revision.number > known {
            tracing::warn!(
                "the metadata store was lost or has gone back, from revision {} to {known}",
                revision.number
            );
            self.take_up(revision);
            self.doubt_every_job();
        } else if revision.number == known && revision != self.register.head {
            // Two histories have reached the same number, so neither says what the jobs should be.
            self.register.head.resting = None;
            self.doubt_every_job();
        }
    }

    /// A disk had a submission that the store lacked, which is a loss even if no revision shows it.
    pub(crate) fn note_lost_submission(&mut self) {
        if !self.register.is_rewound {
            self.register.head.resting = None;
            self.doubt_every_job();
        }
    }

    fn doubt_every_job(&mut self) {
        self.register.is_rewound = true;
        self.jobs.values_mut().for_each(|entry| entry.live.is_current = false);
    }
}

/// Notes what an inventory of all jobs bears out, once the records have been caught up with it.
pub(crate) fn vouch(term: &Term, inventory: &Inventory) {
    let state = &mut *term.state.lock();
    // Catching up reads from the hosts again, so it may have missed what one that was lost meanwhile had listed.
    let absent: BTreeSet<HostId> =
        state.hosts.keys().filter(|id| !inventory.still_has(id)).cloned().collect();
    state.knows_every_job |= term.config.expected_hosts < state.hosts.len() + 2;
    let Register { head, emptied, .. } = &mut state.register;
    let (voters, known) = (voters(inventory), head.present.iter().chain(&head.away));
    emptied.extend(known.filter(|id| inventory.host(id).is_some() && !voters.contains(id)).cloned());
    let hides_nothing = absent.is_empty() || absent.union(emptied).count() < 2;
    // Its name is proof enough of a submission, while a good copy may yet be read.
    let lacks_a_submission = |id: &JobId, record: Option<&JobRecord>| {
        newer_submissions(id, record, inventory)
            .iter()
            .any(|submission| !absent.is_empty() || !inventory.holders(submission).intact.is_empty())
    };
    if !state.register.has_quorum && !find_quorum(state, inventory, term.config.expected_hosts, absent.len())
    {
        return;
    }
    if state.register.is_rewound {
        let is_rebuilt = state.register.head.resting == Some(state.hash_of_resting_jobs())
            && state.register.runs.keys().all(|id| state.jobs.contains_key(id));
        let lacks_a_job =
            inventory.jobs.keys().any(|id| !state.jobs.contains_key(id) && lacks_a_submission(id, None));
        // A hash that differs shows that something is hidden after all, as when a copy was lost and not yet replaced.
        let may_be_hidden = !hides_nothing || state.register.head.resting.is_some() && !absent.is_empty();
        state.register.is_rewound = !is_rebuilt && (may_be_hidden || lacks_a_job);
    }
    let (register, mut changed) = (&state.register, false);
    for (id, entry) in state.jobs.iter_mut().filter(|(_, entry)| !entry.live.is_current) {
        entry.live.is_current = match register.runs.get(id) {
            _ if lacks_a_submission(id, Some(&entry.record)) => false,
            Some(run) => is_current(id, &entry.record, run, inventory, &absent, hides_nothing),
            None => !register.is_rewound,
        };
        changed |= entry.live.is_current;
    }
    if changed {
        term.announce();
    }
}

/// Notes whether no later revision can be hidden, and returns that.
fn find_quorum(state: &mut State, inventory: &Inventory, expected_hosts: usize, absent: usize) -> bool {
    let (register, hosts) = (&state.register, &state.hosts);
    let head = &register.head;
    if let Some(unread) = inventory
        .files(&register_id())
        .rfind(|file| file.step > head.number && !planted(Bug::TrustsAnOldStore))
    {
        if absent > 0 || !inventory.holders(unread).intact.is_empty() {
            return false;
        }
        // Every copy is damaged, so only its number is left.
        state.learn_from(Revision { number: unread.step, resting: None, ..head.clone() });
        return find_quorum(state, inventory, expected_hosts, absent);
    }
    let voters = voters(inventory);
    let half_vote = |all: &[&HostId]| {
        !all.is_empty() && 2 * all.iter().filter(|id| voters.contains(*id)).count() >= all.len()
    };
    let half_are_away = |all: &[&HostId]| {
        let away =
            all.iter().filter(|id| inventory.host(id).is_none() && !head.draining.contains(**id)).count();
        away > 0 && 2 * away >= all.len()
    };
    let all: Vec<&HostId> = hosts.keys().collect();
    let present_then: Vec<&HostId> = head.present.iter().filter(|id| hosts.contains_key(id)).collect();
    let half_of = |group: &[&HostId]| {
        half_vote(group) && !(register.is_rewound && (half_are_away(group) || half_are_away(&present_then)))
    };
    let has_quorum = match head.number {
        0 => !inventory.hosts.is_empty() || hosts.len().max(expected_hosts) == 0,
        _ => absent == 0 || half_of(&present_then) || half_of(&all),
    };
    let is_spread = 2 * inventory.holders(head.to_file().id()).intact.len() > hosts.len();
    (state.register.has_quorum, state.register.is_spread) = (has_quorum, is_spread);
    has_quorum
}

/// The hosts that hold a revision. An empty disk has no vote.
fn voters(inventory: &Inventory) -> BTreeSet<&HostId> {
    let holders = inventory.files(&register_id()).flat_map(|file| inventory.holders(file).intact);
    holders.map(|host| &inventory.hosts[host].peer.id).collect()
}

/// Whether a job that was running can have saved no step past `record`.
fn is_current(
    id: &JobId,
    record: &JobRecord,
    run: &Run,
    inventory: &Inventory,
    absent: &BTreeSet<HostId>,
    hides_nothing: bool,
) -> bool {
    let step = record.saved_step();
    if record.submission.version < run.submission_version || step < run.saved_step {
        return absent.is_empty();
    }
    let manifests = inventory.files(id).filter(|file| file.kind == Kind::Manifest && file.step >= step);
    let holders: Vec<usize> = manifests.flat_map(|file| inventory.holders(file).intact).collect();
    // A manifest writer without a manifest may have lost its disk, so it proves nothing alone.
    let holders_answered =
        holders.iter().any(|&host| run.manifest_holders.contains(&inventory.hosts[host].peer.id))
            || run.manifest_holders.iter().all(|manifest_writer| !absent.contains(manifest_writer));
    if hides_nothing {
        return holders_answered || !holders.is_empty() || step == 0;
    }
    holders_answered
        && proven_step(inventory.files(id)) <= step
        && adoptable(inventory.files(id), step, record.generation).is_empty()
}
