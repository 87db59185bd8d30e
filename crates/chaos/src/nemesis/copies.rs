//! Counting the copies of a saved step on the disks themselves.

use std::collections::BTreeSet;

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

use super::testbed::Files;

/// The names of the files that are what they say.
pub fn intact(files: &Files) -> BTreeSet<String> {
    let is_intact =
        |name: &String| FileId::parse(name).and_then(|id| File::checked(&id, files[name].clone())).is_some();
    files.keys().filter(|name| is_intact(name)).cloned().collect()
}

/// The scarcest file of `step`, and its number of copies. A later step counts instead if it does better, since
/// it holds the earlier one's record and drop log, and supersedes its state.
///
/// `disks` lists the safe files of each; `excused` says how many copies of a file the nemesis has destroyed.
pub fn scarcest_file(
    job: &JobId,
    step: u64,
    disks: &[BTreeSet<String>],
    read: impl Fn(&FileId) -> Option<File>,
    excused: impl Fn(&str) -> usize,
) -> (String, usize) {
    let copies = |id: &FileId| {
        let name = id.to_string();
        let copies = disks.iter().filter(|disk| disk.contains(&name)).count() + excused(&name);
        (name, copies)
    };
    let names = disks.iter().flatten().filter(|name| name.ends_with("manifest"));
    let manifests: BTreeSet<FileId> = names
        .filter_map(|name| FileId::parse(name))
        .filter(|id| id.job == *job && id.kind == Kind::Manifest && id.step >= step)
        .collect();
    let scarcest_of = |id: &FileId| {
        let manifest = Manifest::from_file(&read(id)?).ok()?;
        manifest
            .shard_files()
            .chain(manifest.history_files())
            .chain([id])
            .map(copies)
            .min_by_key(|found| found.1)
    };
    manifests.iter().filter_map(scarcest_of).max_by_key(|found| found.1).unwrap_or(("its manifest".into(), 0))
}
