//! What the store says is saved, and where its files lie. It shares no code with the repairer.

use std::collections::BTreeSet;

use serde_json::Value;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::Submission;

use crate::nemesis::{Files, Node, Testbed};

/// The hosts' disks at one instant.
pub(super) struct Disks(Vec<Files>);

/// How much of a job is meant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Extent {
    /// The manifest and the state of its saved step.
    State,
    /// Also its history, and the steps that it keeps.
    Everything,
}

/// A job with all its files, as an archive has it.
pub(super) struct Archived {
    pub submission: Submission,
    pub manifest: File,
    pub files: Vec<File>,
}

fn record(testbed: &impl Testbed, job: &str) -> Option<Value> {
    serde_json::from_slice(&testbed.record(&format!("jobs/{job}"))?).ok()
}

/// The manifest of the job's saved step.
pub(super) fn saved_step(testbed: &impl Testbed, job: &str) -> Option<FileId> {
    serde_json::from_value(record(testbed, job)?["saved"]["manifest"].take()).ok()
}

impl Disks {
    pub fn of(testbed: &impl Testbed) -> Self {
        Self(testbed.layout().hosts().map(|host| testbed.files(host)).collect())
    }

    pub fn holders(&self, file: &FileId) -> Vec<Node> {
        let name = file.to_string();
        (0..self.0.len()).filter(|&host| self.0[host].contains_key(&name)).collect()
    }

    /// Those whose copies have the right hash.
    pub fn good_holders(&self, file: &FileId) -> Vec<Node> {
        let is_good = |host: &Node| File::checked(file, self.0[*host][&file.to_string()].clone()).is_some();
        self.holders(file).into_iter().filter(is_good).collect()
    }

    fn read(&self, file: &FileId) -> Option<File> {
        let name = file.to_string();
        self.0.iter().find_map(|disk| File::checked(file, disk.get(&name)?.clone()))
    }

    /// That manifest, and what this `extent` of its job needs besides.
    pub fn needed_for(&self, newest: &FileId, extent: Extent) -> BTreeSet<FileId> {
        let manifest = |id: &FileId| Manifest::from_file(&self.read(id)?).ok();
        let mut files = BTreeSet::from([newest.clone()]);
        let Some(newest) = manifest(newest) else { return files };
        if extent == Extent::State {
            return files.into_iter().chain(newest.shard_files().cloned()).collect();
        }
        files.extend(newest.files().chain(&newest.kept).cloned());
        for kept in newest.kept.iter().filter_map(manifest) {
            files.extend(kept.shard_files().cloned());
        }
        files
    }
}

impl Archived {
    /// `None` unless the job has a saved step, and some disk has its manifest.
    pub fn of(testbed: &impl Testbed, job: &str) -> Option<Self> {
        let (disks, newest) = (Disks::of(testbed), saved_step(testbed, job)?);
        let names = disks.0.iter().flat_map(Files::keys).filter_map(|name| FileId::parse(name));
        let is_saved = |file: &FileId| {
            file.job == newest.job
                && file.step <= newest.step
                && !matches!(file.kind, Kind::Submission | Kind::Commit)
        };
        Some(Self {
            submission: serde_json::from_value(record(testbed, job)?["card"].take()).ok()?,
            manifest: disks.read(&newest)?,
            files: BTreeSet::from_iter(names.filter(is_saved))
                .iter()
                .filter_map(|it| disks.read(it))
                .collect(),
        })
    }
}
