//! Suspect steps and readmission, as the API sees them. The findings themselves are in the register.

use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::{HostId, JobId};

use crate::api::accusations;
use crate::api::leader::Leader;
use crate::api::sequencer::Subject;
use crate::error::LeaderError;
use crate::state::Event;
use crate::state::register::{CachedSuspects, Change};
use crate::{Marks, SuspectSteps};

impl Leader {
    /// The saved steps of a job that a host may have spoiled, the earliest first.
    pub async fn suspect_steps(&self, id: &JobId) -> Result<Vec<SuspectSteps>, LeaderError> {
        self.status(id)?;
        let quarantine = self.term.state().register.quarantine().clone();
        let marks = accusations::marks_of(&self.term.state(), id)?;
        let findings = quarantine.total_count() + marks.accused().len() as u32;
        let key =
            self.term.state().jobs[id].record.saved.as_ref().map(|it| (it.manifest.generation, findings));
        if key.is_none() || findings == 0 && marks.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(cached) =
            self.term.state().jobs[id].live.suspects.as_ref().filter(|it| Some(it.key) == key)
        {
            return Ok(cached.suspects.clone());
        }
        let saved = self.open(id, None).await?;
        let suspects = marks.suspects(saved.manifest(), |host| quarantine.count(host));
        let cached =
            CachedSuspects { key: (saved.manifest_id().generation, findings), suspects: suspects.clone() };
        self.term.handle(Event::SuspectsFound(id, cached));
        Ok(suspects)
    }

    /// A job's marks with all that this pool has found, which another pool could not work out.
    pub async fn marks(&self, id: &JobId) -> Result<Marks, LeaderError> {
        let suspects = self.suspect_steps(id).await?;
        let mut marks = self.term.state().jobs[id].record.submission.marks.clone();
        marks.inherit(suspects);
        Ok(marks)
    }

    /// How often each host was found faulty, if it ever was.
    pub fn findings(&self) -> BTreeMap<HostId, u32> {
        self.term.state().register.quarantine().counts()
    }

    /// The hosts that jobs have accused, each with the [name](crate::Family::accusers) of its accuser.
    pub fn accusations(&self) -> BTreeSet<(HostId, String)> {
        accusations::all(&self.term.state().jobs)
    }

    /// Ends a host's quarantine or probation.
    pub async fn readmit(&self, id: &HostId) -> Result<(), LeaderError> {
        self.readmit_after(id, u32::MAX).await
    }

    /// The same, unless it was found faulty more often than its administrator has `seen`. Repeating the call changes nothing.
    pub async fn readmit_after(&self, id: &HostId, seen: u32) -> Result<(), LeaderError> {
        self.check_quorum()?;
        self.check_has_host(id)?;
        self.change_register(Subject::Host(id.clone()), || true, Change::Readmit(id, seen)).await?;
        let state = self.term.state();
        let quarantine = state.register.quarantine();
        match quarantine.reason(id).or_else(|| quarantine.probation(id)) {
            Some(why) => Err(LeaderError::Conflict(format!("host {id} was found faulty again: {why}"))),
            None => Ok(()),
        }
    }
}
