//! Deletes what later indices have superseded. Servers may go on writing meanwhile.
//!
//! Invariants:
//! - An index goes only if those that stay give its kept steps, its last step if its job had ended, its history and its marks,
//!   and only once all of their files have been read back intact. It gives way only to indices that rank before it, so two
//!   prunes never remove each other's reasons.
//! - Equal weights never make one run stand for another. The last index of a branch stays, unless another has its history.
//! - Indices go before their files, so a prune can be killed at any point.
//! - A file is first set aside, where readers find it and writers do not. It is deleted only if no index leads to it after that.
//!   A writer looks for its files after it has written its index, so either it sees that a file has left and copies it again, or
//!   the prune sees its index and puts the file back.
//! - On S3 a file is set aside by a copy and a deletion. No other prune clears the copy while that deletion may yet be sent.
//! - That copy takes room. So the smallest files go first, and what has been set aside is deleted as soon as a copy fails.
//! - A file that no index has led to may be part of a copy in progress, so it stays for a day.
//! - A manifest of a later step than any index has may be all that is left of its job, so it stays with all files since that index.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::Manifest;
use trimtab_checkpoint::saved::pieces::pieces;
use trimtab_coordinator::{DesiredState, Marks};
use utoipa::ToSchema;

use crate::catalog::{Catalog, Entry};
use crate::check::ReadRate;
use crate::contributors::Contributors;
use crate::index::{IndexName, Origin};
use crate::lease::LEASE_LASTS;
use crate::lineage::Lineage;
use crate::objects::{FILES, INDICES, PENDING, PRUNED, file_path, folder_of};
use crate::{Archive, ArchiveError, folder, if_intact, legacy};

const LEFTOVERS_STAY: Duration = Duration::from_secs(24 * 3600);
/// Far less than that, since another prune's clock may differ.
const COPY_IS_RELIED_ON: Duration = Duration::from_secs(6 * 3600);

/// What a prune has removed, or would remove.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Pruned {
    /// If so, nothing was changed.
    pub dry_run: bool,
    /// The jobs that had something to remove, or that could not be pruned.
    pub jobs: Vec<PrunedJob>,
    /// The size of the files that no remaining index leads to, and that stay since a restore or a copy may need them.
    #[serde(default)]
    pub spared_bytes: u64,
}

/// What a prune has removed of one job, or would remove.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PrunedJob {
    /// The job's id in the archive.
    pub id: String,
    /// The steps that can then no longer be restored. The job neither kept them nor ended with them.
    pub steps: Vec<u64>,
    /// How many indices.
    pub indices: usize,
    /// How many other files.
    pub files: usize,
    /// The size of those files.
    pub bytes: u64,
    /// Why the job could not be pruned.
    pub problem: Option<String>,
}

/// What a manifest says of its step's state.
struct State {
    digest: [u8; 32],
    shards: Vec<FileId>,
}

/// The pruning of one job.
struct Pruner<'a> {
    archive: &'a Archive,
    id: &'a JobId,
    now: SystemTime,
    /// By manifest, since every index names all the kept ones again.
    states: BTreeMap<FileId, State>,
}

/// What some indices lead to.
#[derive(Default)]
struct Reach {
    indices: BTreeSet<IndexName>,
    files: BTreeSet<FileId>,
    steps: BTreeSet<u64>,
    /// The manifests whose shards are all among the `files`.
    whole: BTreeSet<FileId>,
    /// Those of each index that is the last of a pool's own.
    contributors: Vec<(Lineage, Contributors)>,
}

impl Archive {
    /// Removes the steps that were the newest when they were archived, and that their jobs did not keep. A job with any damage
    /// is left alone, since an earlier step may then be the best that is left.
    pub async fn prune(&self, dry_run: bool) -> Result<Pruned, ArchiveError> {
        self.prune_at(SystemTime::now(), dry_run).boxed().await
    }

    pub(crate) async fn prune_at(&self, now: SystemTime, dry_run: bool) -> Result<Pruned, ArchiveError> {
        self.check_marker().await?;
        let (mut jobs, mut spared_bytes) = (Vec::new(), 0);
        for id in self.jobs().await? {
            let outcome = Pruner { archive: self, id: &id, now, states: BTreeMap::new() }
                .run(dry_run, &mut spared_bytes)
                .await;
            let job = outcome.unwrap_or_else(|error| PrunedJob {
                problem: Some(error.to_string()),
                ..PrunedJob::default()
            });
            if job != PrunedJob::default() {
                jobs.push(PrunedJob { id: id.to_string(), ..job });
            }
        }
        Ok(Pruned { dry_run, jobs, spared_bytes })
    }

    async fn remove(&self, path: &Path) -> Result<(), ArchiveError> {
        if_intact(self.objects.delete(path).await.map_err(Into::into)).map(drop)
    }

    /// Moves `file` to a path that is `dated` so. Returns false if it was not there, has stayed, or if a request to delete it may
    /// yet arrive.
    async fn set_aside(&self, file: &FileId, to: &Path, dated: SystemTime) -> Result<bool, ArchiveError> {
        let from = &file_path(file);
        let moving = async {
            if let Some(root) = &self.folder {
                let aside = root.join(to.as_ref());
                let _ = tokio::task::spawn_blocking(move || folder::create_parents(&aside)).await;
                return Ok(self.objects.rename(from, to).await.map(|()| true)?);
            }
            // Nobody can tell a prune that was killed from one that is stopped, and will send its deletion whenever it goes on.
            self.objects.put(&pending_path(to), "".into()).await?;
            let copying = self.transfer(file, async { Ok(self.unhurried.copy(from, to).await?) });
            let outcome = match copying.await {
                Ok(()) if self.without_retries.delete(from).await.is_ok() => Ok(true),
                Ok(()) => self.remove(from).await.map(|()| false),
                Err(error) => Err(error),
            };
            // A deletion that was sent can be on its way for hours, for which the copy's date protects it.
            if matches!(outcome, Ok(true)) || !dated.elapsed().is_ok_and(|age| age > COPY_IS_RELIED_ON) {
                self.remove(&pending_path(to)).await?;
            }
            outcome
        };
        Ok(if_intact(moving.await)?.unwrap_or(false))
    }
}

impl Pruner<'_> {
    async fn run(mut self, dry_run: bool, spared_bytes: &mut u64) -> Result<PrunedJob, ArchiveError> {
        let catalog = self.archive.catalog(self.id).await?;
        let (staying, mut going) = self.sort_indices(&catalog).await?;
        let backlog = self.archive.index_bytes(&backlog_path(self.id)).await?;
        going.files.extend(
            String::from_utf8_lossy(backlog.as_deref().unwrap_or_default()).lines().filter_map(FileId::parse),
        );
        let last_step = staying.steps.last().copied();
        // A copy writes its manifests last, and nothing can be restored without one.
        let manifests = catalog.readable_files().into_iter().filter(|file| file.kind == Kind::Manifest);
        let last_manifest = manifests.map(|file| file.step).max();
        let is_spent = |(file, written): &(&FileId, &SystemTime)| {
            let may_be_restored = Some(file.step) > last_step && Some(file.step) <= last_manifest;
            let is_a_leftover = !may_be_restored && self.is_old(**written);
            !staying.files.contains(file) && (going.files.contains(file) || is_a_leftover)
        };
        let mut spent = Vec::from_iter(catalog.files.iter().filter(is_spent).map(|(file, _)| file));
        spent.sort_by_key(|file| file.bytes);
        let has_ended =
            |renewed: &SystemTime| self.now.duration_since(*renewed).is_ok_and(|age| age > LEASE_LASTS);
        if !catalog.leases.values().all(has_ended) {
            *spared_bytes += spent.iter().map(|it| it.bytes).sum::<u64>();
            return Ok(PrunedJob::default());
        }
        let (mut set_aside, unfinished) =
            (self.left_by_other_prunes(&catalog), self.unfinished_files().await);
        set_aside.extend(spent_spares(&catalog, &staying, &going));
        let unneeded = set_aside.iter().map(|(file, _)| file).filter(|file| !staying.files.contains(file));
        let sizes = unneeded.chain(spent.iter().copied()).map(|file| file.bytes);
        let sizes = Vec::from_iter(sizes.chain(unfinished.iter().map(|(_, bytes)| *bytes)));
        let report = PrunedJob {
            steps: going.steps.difference(&staying.steps).copied().collect(),
            indices: going.indices.len(),
            files: sizes.len(),
            bytes: sizes.iter().sum(),
            ..PrunedJob::default()
        };
        if report != PrunedJob::default() || !set_aside.is_empty() {
            self.check_intact(&catalog, &staying.files).await?;
        }
        let is_spared = |it: &(&FileId, &SystemTime)| !staying.files.contains(it.0) && !is_spent(it);
        *spared_bytes += catalog.files.iter().filter(is_spared).map(|(file, _)| file.bytes).sum::<u64>();
        if dry_run {
            return Ok(report);
        }
        for (lineage, contributors) in &going.contributors {
            self.archive.keep_contributors(self.id, *lineage, contributors).await?;
        }
        for name in &going.indices {
            self.remove_index(*name, &catalog.indices[name]).await?;
        }
        for path in catalog.leases.keys() {
            self.archive.remove(path).await?;
        }
        self.delete(spent, set_aside, staying).await?;
        if backlog.is_some() {
            self.archive.remove(&backlog_path(self.id)).await?;
        }
        for (path, _) in unfinished {
            tokio::fs::remove_file(path).await?;
        }
        Ok(report)
    }

    /// A damaged copy goes first, since it would pass for a damaged index if it were left alone.
    async fn remove_index(&self, name: IndexName, paths: &[Path]) -> Result<(), ArchiveError> {
        let mut copies = BTreeSet::new();
        for path in paths {
            copies.insert((self.archive.index_bytes(path).await?.is_some_and(|it| name.matches(&it)), path));
        }
        for (_, path) in copies {
            self.archive.remove(path).await?;
        }
        Ok(())
    }

    /// Deletes the `spent` files in their order, and those that are `set_aside` already.
    async fn delete(
        &mut self,
        spent: Vec<&FileId>,
        mut set_aside: Vec<(FileId, Path)>,
        mut needed: Reach,
    ) -> Result<(), ArchiveError> {
        let mut run = getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))?;
        let mut spent = &spent[..];
        while let [file, rest @ ..] = spent {
            let now = SystemTime::now();
            let aside = path_aside(file, now, run);
            match self.archive.set_aside(file, &aside, now).await {
                Ok(is_settled) => {
                    // Otherwise the copy stays for a later prune, by when no request is on its way any more.
                    set_aside.extend(is_settled.then(|| ((*file).clone(), aside)));
                    spent = rest;
                }
                Err(error) if set_aside.is_empty() => {
                    let names = Vec::from_iter(spent.iter().map(ToString::to_string)).join("\n");
                    let _ = self.archive.objects.put(&backlog_path(self.id), names.into()).await;
                    return Err(error);
                }
                Err(_) => {
                    self.delete_unless_needed(std::mem::take(&mut set_aside), &mut needed).await?;
                    // What the failed attempt has left must stay, for the same reason.
                    run = run.wrapping_add(1);
                }
            }
        }
        self.delete_unless_needed(set_aside, &mut needed).await
    }

    /// Gives what stays and what goes.
    async fn sort_indices(&mut self, catalog: &Catalog) -> Result<(Reach, Reach), ArchiveError> {
        let (mut staying, mut going) = (Reach::default(), Reach::default());
        for lineage in catalog.lineages() {
            let (mut given, mut branches) = (Given::default(), BTreeSet::new());
            for step in catalog.steps(lineage) {
                for entry in self.archive.entries(catalog, lineage, step).await? {
                    self.read_states(&entry).await?;
                    // A frozen shard is named after the step that wrote it, so only the manifest shows who lacks it.
                    let is_whole = |name: &&FileId| {
                        !self.states[*name].shards.iter().any(|it| entry.index.lost.contains(it))
                    };
                    let lasting = BTreeSet::from_iter(
                        lasting_steps(&entry)
                            .filter(is_whole)
                            .map(|name| (name.step, self.states[name].digest)),
                    );
                    let ends_a_branch = given.ends_a_branch(self.archive, &entry).await?;
                    let is_needed = given.add(&entry, ends_a_branch, lasting);
                    let reach = if is_needed { &mut staying } else { &mut going };
                    self.extend(reach, &entry, catalog);
                    let came_with =
                        entry.index.submission.initial_step.as_ref().map(|it| it.manifest.clone());
                    let is_last = |it: &Contributors| branches.insert((it.pool.clone(), came_with));
                    reach
                        .contributors
                        .extend(Contributors::of(&entry).filter(is_last).map(|it| (lineage, it)));
                }
            }
        }
        let is_damaged = |name: &&IndexName| !staying.indices.contains(name) && !going.indices.contains(name);
        let damaged = catalog.indices.keys().find(is_damaged).map(|name| name.step);
        match damaged.or(catalog.damaged_unnumbered_step) {
            None => Ok((staying, going)),
            Some(step) => Err(ArchiveError::conflict(format!(
                "an index of step {step} is damaged, so what it needs is unknown; remove it by hand to give that up"
            ))),
        }
    }

    /// Fails if a manifest that `entry` leads to is damaged.
    async fn read_states(&mut self, entry: &Entry) -> Result<(), ArchiveError> {
        let earlier = entry.manifest.iter().flat_map(|it| it.earlier());
        for name in Vec::from_iter(earlier.chain([&entry.index.manifest])) {
            if entry.manifest.is_none() || !self.states.contains_key(name) && !entry.index.lost.contains(name)
            {
                let manifest = self.archive.whole_manifest(name).await?.filter(|_| entry.manifest.is_some());
                let manifest = manifest.ok_or_else(|| ArchiveError::Damaged(name.to_string()))?;
                let shards = manifest.shard_files().cloned().collect();
                self.states.insert(name.clone(), State { digest: manifest.digest().into(), shards });
            }
        }
        Ok(())
    }

    fn extend(&self, reach: &mut Reach, Entry { name, index, manifest }: &Entry, catalog: &Catalog) {
        let is_there = |file: &&FileId| !index.lost.contains(file);
        reach.indices.insert(*name);
        reach.files.extend(manifest.iter().flat_map(|it| it.history_files()).filter(is_there).cloned());
        for name in manifest.iter().flat_map(|it| it.earlier()).chain([&index.manifest]) {
            if !is_there(&name) {
                // A disk may return with the manifest alone.
                let may_be_frozen =
                    |file: &FileId| file.kind == Kind::Shard && index.submission.job.spec.freezes_weights();
                let of_its_step = catalog
                    .files
                    .keys()
                    .filter(|file| file.step == name.step || file.step < name.step && may_be_frozen(file));
                reach.files.extend(of_its_step.filter(is_there).cloned());
            } else if !reach.whole.contains(name) {
                reach.files.extend(self.states[name].shards.iter().chain([name]).filter(is_there).cloned());
                reach.steps.insert(name.step);
                reach.whole.extend(index.lost.is_empty().then(|| name.clone()));
            }
        }
    }

    async fn check_intact(&self, catalog: &Catalog, files: &BTreeSet<FileId>) -> Result<(), ArchiveError> {
        let (in_place, elsewhere): (Vec<_>, Vec<_>) =
            files.iter().cloned().partition(|it| catalog.files.contains_key(it));
        for file in elsewhere {
            self.archive.read(&file).await?;
        }
        let damaged = self.archive.damaged_files(in_place, ReadRate::Unlimited).await?;
        damaged.first().map_or(Ok(()), |file| Err(ArchiveError::Damaged(file.to_string())))
    }

    /// Deletes the files that are `set_aside`, and puts back those that any index leads to now.
    async fn delete_unless_needed(
        &mut self,
        set_aside: Vec<(FileId, Path)>,
        needed: &mut Reach,
    ) -> Result<(), ArchiveError> {
        if set_aside.is_empty() {
            return Ok(());
        }
        let (archive, catalog) = (self.archive, self.archive.catalog(self.id).await?);
        for name in catalog.indices.keys() {
            if !needed.indices.contains(name) {
                for entry in archive.entries(&catalog, name.lineage, name.step).await? {
                    self.read_states(&entry).await?;
                    self.extend(needed, &entry, &catalog);
                }
            }
            if !needed.indices.contains(name) {
                return Err(ArchiveError::Damaged(format!("the index {name}")));
            }
        }
        for (file, path) in set_aside {
            if needed.files.contains(&file)
                && let Some(read) = if_intact(archive.read_at(&path, &file).await)?
            {
                archive.write(&file, read.bytes().clone()).await?;
            }
            archive.remove(&path).await?;
            if let Some((root, run)) = archive.folder.as_ref().zip(path.parent()) {
                // This succeeds after the last file.
                let _ = tokio::fs::remove_dir(root.join(run.as_ref())).await;
            }
        }
        Ok(())
    }

    fn is_old(&self, time: SystemTime) -> bool {
        self.now.duration_since(time).is_ok_and(|age| age >= LEFTOVERS_STAY)
    }

    fn left_by_other_prunes(&self, catalog: &Catalog) -> Vec<(FileId, Path)> {
        let set_aside_at = |path: &Path| {
            let run = path.prefix_match(&folder_of(self.id).join(PRUNED))?.next()?;
            SystemTime::UNIX_EPOCH
                .checked_add(Duration::from_secs(run.as_ref().split_once('-')?.0.parse().ok()?))
        };
        let copies = catalog
            .set_aside
            .iter()
            .flat_map(|(file, paths)| paths.iter().map(|it| (file.clone(), it.clone())));
        let is_left = |path: &Path| {
            set_aside_at(path).is_some_and(|time| self.is_old(time))
                && !catalog.pending.contains(&pending_path(path))
        };
        copies.filter(|(_, path)| is_left(path)).collect()
    }

    /// Each comes with its size.
    async fn unfinished_files(&self) -> Vec<(PathBuf, u64)> {
        let Some(job) = self.archive.folder.as_ref().map(|root| root.join(folder_of(self.id).as_ref()))
        else {
            return Vec::new();
        };
        let list = move || [FILES, INDICES].map(|part| folder::unfinished_files(&job.join(part))).concat();
        let files = tokio::task::spawn_blocking(list).await.unwrap_or_default().into_iter();
        let old = files.filter(|(_, found)| found.modified().is_ok_and(|time| self.is_old(time)));
        old.map(|(path, found)| (path, found.len())).collect()
    }
}

/// The [spares](legacy) of the files that go, and the others too once they protect from nothing.
fn spent_spares(catalog: &Catalog, staying: &Reach, going: &Reach) -> Vec<(FileId, Path)> {
    let is_spent = |file: &&FileId| {
        let is_safe = catalog.files.contains_key(file) && !catalog.may_be_swept();
        catalog.has_spare(file)
            && if staying.files.contains(file) { is_safe } else { going.files.contains(file) }
    };
    catalog.set_aside.keys().filter(is_spent).map(|file| (file.clone(), legacy::spare_path(file))).collect()
}

/// Its folder's name has the time, since a file that is renamed keeps its own.
fn path_aside(file: &FileId, now: SystemTime, run: u64) -> Path {
    let seconds = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    let folder = folder_of(&file.job).join(PRUNED).join(format!("{seconds}-{run:016x}"));
    folder.join(file_path(file).parts().next_back().expect("it has a name"))
}

/// Lists the files that a prune has failed to delete. Their indices are gone, so they would pass for a copy in progress.
fn backlog_path(id: &JobId) -> Path {
    folder_of(id).join(PRUNED).join("backlog")
}

/// The object which says that the original of a copy may yet be deleted.
fn pending_path(copy: &Path) -> Path {
    Path::parse(format!("{copy}{PENDING}")).expect("the copy's path is valid")
}

/// The manifests of the steps that `entry` keeps, and of its own if its job had ended there.
fn lasting_steps(entry: &Entry) -> impl Iterator<Item = &FileId> {
    let (submission, own) = (&entry.index.submission, &entry.index.manifest);
    let goes_on = matches!(submission.desired_state, DesiredState::Run | DesiredState::Pause)
        && own.step < submission.job.spec.steps;
    entry.kept().chain((!goes_on).then_some(own))
}

/// What the indices that stay give, of those of one job that have been seen so far.
#[derive(Default)]
struct Given {
    /// Each lasting step, with its digest, by the time at which its run was submitted.
    steps: BTreeMap<u64, BTreeSet<(u64, [u8; 32])>>,
    /// For each index, the history that it lacks, with the first step of each file.
    gaps: Vec<(Origin, Vec<(u64, FileId)>)>,
    /// The last index of each branch.
    branches: Vec<Origin>,
    /// Those of them that no other branch has gone on from.
    ends: Vec<(Origin, Manifest)>,
    marks: Marks,
}

impl Given {
    /// Whether no index that stays has gone on from `entry`. Between branches, only the hash chain shows that.
    async fn ends_a_branch(&mut self, archive: &Archive, entry: &Entry) -> Result<bool, ArchiveError> {
        let (origin, manifest) = (entry.index.origin(), entry.manifest.as_ref().expect("its state was read"));
        if self.branches.iter().any(|last| origin.is_on_branch(last)) {
            return Ok(false);
        }
        self.branches.push(entry.index.origin());
        for (end, later) in &self.ends {
            if end.is_of_run(&origin) && archive.has_history_of(later, manifest).await? {
                return Ok(false);
            }
        }
        self.ends.push((origin, manifest.clone()));
        Ok(true)
    }

    /// Returns whether `entry` gives more. No earlier call may have been for an earlier step.
    fn add(&mut self, entry: &Entry, ends_a_branch: bool, lasting: BTreeSet<(u64, [u8; 32])>) -> bool {
        let (index, origin) = (&entry.index, entry.index.origin());
        let has_some_of = |(first_step, file): &(u64, FileId)| {
            *first_step <= index.manifest.step && !index.lost.contains(file)
        };
        let fills_a_gap = self.gaps.iter().any(|(base, gaps)| {
            let mut sources =
                self.gaps.iter().filter(|(other, _)| other.shares_history(base, &self.branches));
            origin.shares_history(base, &self.branches)
                && gaps.iter().any(has_some_of)
                && sources.all(|(_, gaps)| gaps.iter().any(has_some_of))
        });
        let marks = self.marks.clone();
        self.marks.merge(&index.submission.marks);
        let steps = self.steps.entry(index.submission.submitted_at.to_bits()).or_default();
        let gives_more = ends_a_branch || fills_a_gap || self.marks != marks || !lasting.is_subset(steps);
        if gives_more {
            let pieces = entry.manifest.iter().flat_map(pieces);
            let gaps = pieces.filter(|piece| index.lost.contains(&piece.file));
            self.gaps.push((index.origin(), gaps.map(|piece| (piece.first_step(), piece.file)).collect()));
            steps.extend(lasting);
        }
        gives_more
    }
}

#[cfg(test)]
#[path = "prune_tests.rs"]
mod tests;
