//! Which jobs a term has yet to fence, so that no step which it passes over can come back.

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::Kind;

use crate::inventory::Inventory;
use crate::state::{JobEntry, State};

impl State {
    /// Whether the job can be shown at its saved step, and another term may have committed the next.
    pub fn needs_a_fence(&self, id: &JobId, inventory: &Inventory) -> bool {
        let (JobEntry { record, live }, register) = (&self.jobs[id], &self.register);
        let has_a_later_file = || {
            inventory.files(id).any(|file| file.kind != Kind::Submission && file.step > record.saved_step())
        };
        record.wants_hosts()
            && !live.is_fenced
            && live.unused_generation != Some(record.generation)
            && !self.may_commit_an_adopted_step(id)
            && !self.may_be_behind(id)
            && (register.allows_a_later_step(id, record)
                || record.idle_generations.is_some()
                || has_a_later_file())
    }

    /// Whether a step beyond the job's record may have been shown.
    pub(super) fn may_be_behind(&self, id: &JobId) -> bool {
        let (JobEntry { record, live }, register) = (&self.jobs[id], &self.register);
        !live.is_current
            || live.awaits_adoption
            || live.proven_step > record.saved_step()
            || register.floor_above(id, record).is_some()
            || register.lost_step(id, record).is_some()
            || register.doubt(id, record).is_some()
    }
}

impl JobEntry {
    /// Whether its record has a fence that no revision on the disks is known to have.
    pub fn has_an_unpublished_fence(&self) -> bool {
        !self.live.is_fenced && self.live.unused_generation == Some(self.record.generation)
    }
}
