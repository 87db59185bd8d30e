//! Removing from the archive what a new index has replaced.
//!
//! Invariants:
//! - An index is replaced only by one that gives all that it gives. Any other stays, with its files.
//! - Nothing is removed once another writer's index is the newest.
//! - A writer posts a notice of its removals before it looks whether its index is the newest. Another looks for notices after
//!   it has written its own index, waits for those that name its files, and then copies what is missing. So one of the two
//!   always sees the other.
//! - A removal cannot be revoked, so only its writer takes such a notice down. Whoever has given up waiting for it keeps spares.
//!   A removal that S3 has not confirmed at the first attempt may still arrive, so its notice stays for good.
//! - A file that no index leads to may be part of another pool's copy in progress, so it stays for a day unless a
//!   client has asked for the update. Such a writer finds it missing before it writes its index, and copies it again.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{LeaderError, SavedStep};

use super::publish::announced_manifest;
use super::{Archive, ArchiveError, FILES, Files, file_path, index_path, keeps};

pub(super) const LEFTOVERS_STAY: Duration = Duration::from_secs(24 * 3600);
/// Nobody waits for an older notice, whose writer has died or is stopped. One that runs posts it again well before that.
const NOTICE_LASTS: Duration = Duration::from_secs(600);
const NOTICE_RENEWAL: Duration = Duration::from_secs(60);
const NOTICE_POLL: Duration = Duration::from_millis(500);
/// The last line of a notice whose writer is done, and whose removals may be on their way. Nobody waits for it.
const UNCONFIRMED: &str = "unconfirmed";

impl Archive {
    /// What may be removed once `saved`, whose files are `named` and lack those that are `lost`, has its index. The
    /// indices come first. Fails if that index would overwrite one that must stay.
    pub(super) async fn replaced_by(
        &self,
        saved: &SavedStep,
        named: &Files,
        lost: &BTreeSet<FileId>,
        leftovers_stay: Duration,
    ) -> Result<Vec<Path>, ArchiveError> {
        let (id, ours) = (&saved.manifest_id().job, saved.manifest());
        let (mut paths, mut replaced, mut staying) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for step in self.steps(id).await? {
            let is_replaced = match self.index(id, step).await {
                Err(error) if error.is_missing_or_damaged() => true,
                index => {
                    let index = index?;
                    let (files, kept) = self.led_to(&index.manifest_id()?, named).await?;
                    let own = Some(step).filter(|&step| index.submission.keeps(step));
                    // A lost file may have taken in the history of files that the archive still has.
                    let has_more_history = index.manifest_id()? != *saved.manifest_id()
                        && lost.iter().any(|file| !index.lacks(file) && first_step(ours, file) <= step);
                    let is_replaced = step <= ours.step
                        && !has_more_history
                        && kept.into_iter().chain(own).all(|step| keeps(ours, step));
                    if step == ours.step && !is_replaced {
                        let why = format!(
                            "the archive has step {step} of job {id} already, with more than this pool has"
                        );
                        return Err(LeaderError::Conflict(why).into());
                    }
                    if is_replaced { &mut replaced } else { &mut staying }.extend(files);
                    is_replaced
                }
            };
            paths.extend((is_replaced && step < ours.step).then(|| index_path(id, step)));
        }
        for (file, object) in self.listing(id, FILES).await? {
            let age = SystemTime::from(object.last_modified).elapsed().unwrap_or_default();
            let is_spent = replaced.contains(&file) || file.step < ours.step && age >= leftovers_stay;
            if is_spent && !named.contains_key(&file) && !staying.contains(&file) {
                paths.push(file_path(&file));
            }
        }
        Ok(paths)
    }

    /// The files that the manifest `name` leads to, and the steps that it keeps. It leaves out the state of the earlier
    /// steps that are `named` too.
    async fn led_to(&self, name: &FileId, named: &Files) -> Result<(Vec<FileId>, Vec<u64>), ArchiveError> {
        let mut files = vec![name.clone()];
        let Some(newest) = self.manifest_if_intact(name).await? else { return Ok((files, Vec::new())) };
        for earlier in Vec::from_iter(newest.earlier().filter(|earlier| !named.contains_key(earlier))) {
            files.push(earlier.clone());
            if let Some(manifest) = self.manifest_if_intact(earlier).await? {
                files.extend(manifest.with_whole_forms(earlier, |_| true).shard_files().cloned());
            }
        }
        let kept = newest.kept.iter().map(|kept| kept.step).collect();
        files.extend(newest.with_whole_forms(name, |_| true).files().cloned());
        Ok((files, kept))
    }

    /// Removes the `replaced` paths, provided that the newest index still leads to `manifest`.
    pub(super) async fn retire(&self, manifest: &FileId, replaced: Vec<Path>) -> Result<(), ArchiveError> {
        if replaced.is_empty() {
            return Ok(());
        }
        let (notice, mut unconfirmed) = (fresh_notice(&manifest.job), Vec::new());
        let removal = async {
            let mut posted_at = SystemTime::UNIX_EPOCH;
            for (done, path) in replaced.iter().enumerate() {
                if !posted_at.elapsed().is_ok_and(|age| age < NOTICE_RENEWAL) {
                    posted_at = SystemTime::now();
                    let lines = lines_of(unconfirmed.iter().chain(&replaced[done..]));
                    self.objects.put(&notice, lines.into()).await?;
                    let newest = self.newest_index(&manifest.job).await?;
                    if newest.map(|index| index.manifest_id()).transpose()?.as_ref() != Some(manifest) {
                        break;
                    }
                }
                self.remove_announced(path, &mut unconfirmed).await?;
            }
            Ok(())
        };
        let outcome: Result<(), ArchiveError> = removal.await;
        outcome.and(self.end_removals(&notice, &unconfirmed).await)
    }

    /// Removes a `path` that a notice names, and adds it to the `unconfirmed` if an attempt may yet arrive.
    pub(super) async fn remove_announced(
        &self,
        path: &Path,
        unconfirmed: &mut Vec<Path>,
    ) -> Result<(), ArchiveError> {
        if let Some(objects) = &self.without_retries {
            match objects.delete(path).await {
                Ok(()) | Err(object_store::Error::NotFound { .. }) => return Ok(()),
                Err(_) => unconfirmed.push(path.clone()),
            }
        }
        self.remove(path).await
    }

    /// Takes a `notice` down, except for the removals that are `unconfirmed`.
    pub(super) async fn end_removals(&self, notice: &Path, unconfirmed: &[Path]) -> Result<(), ArchiveError> {
        if unconfirmed.is_empty() {
            return self.remove(notice).await;
        }
        let text = format!("{}{UNCONFIRMED}\n", lines_of(unconfirmed));
        Ok(self.objects.put(notice, text.into()).await.map(drop)?)
    }

    /// Waits for the writers that are about to remove any of the files that are `named`. Returns those that may still go.
    pub(super) async fn await_removals(
        &self,
        id: &JobId,
        named: &Files,
    ) -> Result<BTreeSet<FileId>, ArchiveError> {
        let needed = |line: &str| {
            line.rsplit('/').next().and_then(FileId::parse).filter(|file| named.contains_key(file))
        };
        let pending = self.await_notices(id, |line| needed(line).is_some()).await?;
        Ok(pending.iter().filter_map(|(_, line)| needed(line)).collect())
    }

    /// Waits until none of the notices that are posted now has a line that `matters`, or until those are old. An old notice
    /// of an index is then revoked. Returns the lines that matter of the others, each with its notice.
    pub(super) async fn await_notices(
        &self,
        id: &JobId,
        matters: impl Fn(&str) -> bool,
    ) -> Result<Vec<(Path, String)>, ArchiveError> {
        let notices: Vec<_> =
            self.objects.list(Some(&Path::from(format!("{id}/removals")))).try_collect().await?;
        let mut pending = Vec::new();
        // Whoever posts a later one sees the index that has been written.
        for notice in notices.into_iter().map(|notice| notice.location) {
            loop {
                let object = match self.objects.get(&notice).await {
                    Err(object_store::Error::NotFound { .. }) => break,
                    object => object?,
                };
                let is_old =
                    SystemTime::from(object.meta.last_modified).elapsed().is_ok_and(|age| age > NOTICE_LASTS);
                let text = String::from_utf8_lossy(&object.bytes().await?).into_owned();
                let lines = Vec::from_iter(text.lines().filter(|line| matters(line)));
                if is_old && announced_manifest(text.trim_end()).is_some() {
                    self.withdraw_index(id, &notice).await?;
                } else if is_old || text.lines().last() == Some(UNCONFIRMED) {
                    pending.extend(lines.into_iter().map(|line| (notice.clone(), line.to_owned())));
                } else if !lines.is_empty() {
                    tokio::time::sleep(NOTICE_POLL).await;
                    continue;
                }
                break;
            }
        }
        Ok(pending)
    }

    pub(super) async fn remove(&self, path: &Path) -> Result<(), ArchiveError> {
        match self.objects.delete(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            outcome => Ok(outcome?),
        }
    }
}

fn lines_of<'a>(paths: impl IntoIterator<Item = &'a Path>) -> String {
    paths.into_iter().flat_map(|path| [path.as_ref(), "\n"]).collect()
}

pub(super) fn fresh_notice(id: &JobId) -> Path {
    Path::from(format!("{id}/removals/{:016x}", getrandom::u64().expect("the system has randomness")))
}

/// The first step whose history may be in `file`.
fn first_step(manifest: &Manifest, file: &FileId) -> u64 {
    let segment = manifest.records.iter().chain(&manifest.drops).find(|segment| segment.file == *file);
    segment.map_or(1, |segment| segment.first_step)
}
