//! What jobs that share steps have in common, wherever they are and whatever ids they have.
//!
//! Invariants:
//! - A fork is of its parent's family, and a restored job of its original's.
//! - A job's own code can accuse any host, so an accusation reaches only its owner's jobs and the forks of those.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Submission;

/// A job's descent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Family {
    /// The bits of the time at which the first job was submitted, which no restore changes.
    origin: u64,
    /// Of the job, its parent, and so on.
    owners: BTreeSet<String>,
}

impl Family {
    /// That of a job, as far as its own submission tells.
    pub fn of(submission: &Submission) -> Self {
        let own = || Self { origin: submission.submitted_at.to_bits(), owners: BTreeSet::new() };
        submission.family.clone().unwrap_or_else(own).with_owner(&submission.user)
    }

    /// That of a fork which `user` makes.
    pub(crate) fn with_owner(mut self, user: &str) -> Self {
        self.owners.insert(user.into());
        self
    }

    pub(crate) fn is_akin(&self, other: &Self) -> bool {
        self.origin == other.origin
    }

    /// Names the accusations that the jobs of `user` make in this family.
    pub(crate) fn accuser(&self, user: &str) -> String {
        blake3::hash(format!("{} {user}", self.origin).as_bytes()).to_hex()[..32].into()
    }

    /// The names of those that count against this job.
    pub fn accusers(&self) -> impl Iterator<Item = String> {
        self.owners.iter().map(|user| self.accuser(user))
    }
}
