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

/// A file of the newest step from `step` on, or of the step before that, which lies in fewer than `racks_wanted` racks.
///
/// `disks` has the rack and the intact files of each. A file that no disk has is for [`scarcest_file`] and `verify` to find.
pub fn file_in_too_few_racks(
    (job, step): (&JobId, u64),
    disks: &[(String, BTreeSet<String>)],
    read: impl Fn(&FileId) -> Option<File>,
    racks_wanted: usize,
) -> Option<String> {
    let racks = |name: &String| {
        BTreeSet::from_iter(disks.iter().filter(|(_, files)| files.contains(name)).map(|(rack, _)| rack))
            .len()
    };
    let names = disks.iter().flat_map(|(_, files)| files).filter(|name| name.ends_with("manifest"));
    let manifests =
        names.filter_map(|name| FileId::parse(name)).filter(|id| id.job == *job && id.step >= step);
    let manifest = |id: &FileId| Manifest::from_file(&read(id)?).ok();
    let crowded_of = |id: FileId| {
        let newest = manifest(&id)?;
        let previous = newest.previous.as_ref().and_then(manifest);
        let of_previous = newest.previous.iter().chain(previous.iter().flat_map(Manifest::shard_files));
        let mut names = newest.files().chain([&id]).chain(of_previous).map(FileId::to_string);
        Some(names.find(|name| (1..racks_wanted).contains(&racks(name))))
    };
    BTreeSet::from_iter(manifests).into_iter().filter_map(crowded_of).min().flatten()
}
