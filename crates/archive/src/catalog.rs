//! What one job's folder holds, and the reading and writing of its indices.
//!
//! A job may have thousands of indices, each with its code. So they are known by their names, and read one step at a time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::Marks;

use crate::findings::Findings;
use crate::index::{Index, IndexName, check_is_readable};
use crate::lineage::Lineage;
use crate::objects::{CONTRIBUTORS, FILES, INDICES, LEASES, PENDING, PRUNED, file_in, folder_of};
use crate::{Archive, ArchiveError, legacy};

/// One listing of a job's folder.
#[derive(Default)]
pub(crate) struct Catalog {
    /// The files that are in their places, and when each was written.
    pub files: BTreeMap<FileId, SystemTime>,
    /// Copies elsewhere. A reader may use them, but a writer must not count on them.
    pub set_aside: BTreeMap<FileId, Vec<Path>>,
    /// The marks of those copies whose originals a prune may yet delete.
    pub pending: BTreeSet<Path>,
    /// Each index, with the copies that it has.
    pub indices: BTreeMap<IndexName, Vec<Path>>,
    /// When the first of those copies was written.
    pub written_at: BTreeMap<IndexName, SystemTime>,
    /// Those of them that [earlier releases](legacy) wrote, which had to be read to be named.
    pub unnumbered: BTreeMap<IndexName, Index>,
    /// The latest step of such an index that could not be read.
    pub damaged_unnumbered_step: Option<u64>,
    /// Whether a server of those releases has announced a change.
    pub has_removals: bool,
    /// The [leases](crate::lease) of restores, and when each was renewed.
    pub leases: BTreeMap<Path, SystemTime>,
    /// The lists of [contributors](crate::contributors) that prunes have kept.
    pub contributors: Vec<Path>,
    /// The marks that follow from those, once they have been read.
    pub marks_of_pruned: Mutex<BTreeMap<Lineage, Marks>>,
    /// The [findings](crate::findings) of each pool, once they have been read.
    pub findings: Mutex<BTreeMap<String, Findings>>,
}

/// An intact index, with the manifest that it names if that is intact too.
pub(crate) struct Entry {
    pub name: IndexName,
    pub index: Index,
    pub manifest: Option<Manifest>,
}

impl Entry {
    /// The manifests of the steps that it keeps for good, and of which it has lost nothing.
    pub fn kept(&self) -> impl Iterator<Item = &FileId> {
        let own = Some(&self.index.manifest).filter(|own| self.index.submission.keeps(own.step));
        self.manifest
            .iter()
            .flat_map(|it| &it.kept)
            .chain(own)
            .filter(|kept| !self.index.lacks_step(kept.step))
    }
}

impl Catalog {
    pub fn add_copy(&mut self, name: IndexName, path: Path, written_at: SystemTime) {
        self.indices.entry(name).or_default().push(path);
        self.written_at.entry(name).and_modify(|at| *at = written_at.min(*at)).or_insert(written_at);
    }

    pub fn has(&self, file: &FileId) -> bool {
        self.files.contains_key(file) || self.set_aside.contains_key(file)
    }

    pub fn readable_files(&self) -> BTreeSet<&FileId> {
        self.files.keys().chain(self.set_aside.keys()).collect()
    }

    pub fn lineages(&self) -> Vec<Lineage> {
        Vec::from_iter(BTreeSet::from_iter(self.indices.keys().map(|name| name.lineage)))
    }

    /// The newest comes first.
    pub fn names(&self, lineage: Lineage) -> Vec<IndexName> {
        self.indices.keys().rev().filter(|name| name.lineage == lineage).copied().collect()
    }

    /// The steps that have an index. The newest comes first.
    pub fn steps(&self, lineage: Lineage) -> Vec<u64> {
        let mut steps = Vec::from_iter(self.names(lineage).iter().map(|name| name.step));
        steps.dedup();
        steps
    }

    fn names_at(&self, lineage: Lineage, step: u64) -> Vec<IndexName> {
        let of_step = self.indices.range(IndexName::first_of(step)..).map(|(name, _)| *name);
        let mut names =
            Vec::from_iter(of_step.take_while(|it| it.step == step).filter(|it| it.lineage == lineage));
        names.reverse();
        names
    }
}

impl Archive {
    pub(crate) async fn catalog(&self, id: &JobId) -> Result<Catalog, ArchiveError> {
        let mut catalog = Catalog::default();
        for object in self.list(&folder_of(id)).await? {
            let (path, file) = (object.location.clone(), file_in(&object));
            let file = file.filter(|file| folder_of(&file.job) == folder_of(id));
            match (&object.location.as_ref().split('/').collect::<Vec<_>>()[1..], file) {
                ([FILES, _], Some(file)) => drop(catalog.files.insert(file, object.last_modified.into())),
                ([PRUNED, _, name], _) if name.ends_with(PENDING) => drop(catalog.pending.insert(path)),
                ([PRUNED, _, _] | [legacy::SPARES, _], Some(file)) => {
                    catalog.set_aside.entry(file).or_default().push(path);
                }
                ([INDICES, name], _) => {
                    if let Some(name) = IndexName::parse(name) {
                        catalog.add_copy(name, path, object.last_modified.into());
                    }
                }
                ([CONTRIBUTORS, _], _) => catalog.contributors.push(path),
                ([LEASES, _], _) => drop(catalog.leases.insert(path, object.last_modified.into())),
                ([legacy::REMOVALS, _], _) => catalog.has_removals = true,
                ([_], _) => legacy::enter(self, path, object.last_modified.into(), &mut catalog).await?,
                _ => {}
            }
        }
        Ok(catalog)
    }

    /// Gives `None` if it is gone, or if a folder gives an error for it alone.
    pub(crate) async fn index_bytes(&self, path: &Path) -> Result<Option<Bytes>, ArchiveError> {
        match async { Ok(self.objects.get(path).await?.bytes().await?) }.await {
            Err(ArchiveError::Missing(_)) => Ok(None),
            Err(error) if self.folder.is_some() && self.is_fault_of(path, &error).await => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// The content of a copy that is intact.
    async fn intact_copy(&self, catalog: &Catalog, name: IndexName) -> Result<Option<Bytes>, ArchiveError> {
        if let Some(index) = catalog.unnumbered.get(&name) {
            return Ok(Some(index.encode()));
        }
        for path in &catalog.indices[&name] {
            if let Some(bytes) = self.index_bytes(path).await?.filter(|bytes| name.matches(bytes)) {
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    pub(crate) async fn index(
        &self,
        catalog: &Catalog,
        name: IndexName,
    ) -> Result<Option<Index>, ArchiveError> {
        let index = self.intact_copy(catalog, name).await?.map(|bytes| serde_json::from_slice(&bytes));
        index.transpose().map_err(|error| {
            ArchiveError::conflict(format!(
                "the index {name} is intact, but needs the version of trimtab that wrote it: {error}"
            ))
        })
    }

    /// The newest one that is intact.
    pub(crate) async fn newest_index(
        &self,
        catalog: &Catalog,
        lineage: Lineage,
    ) -> Result<Option<Index>, ArchiveError> {
        for name in catalog.names(lineage) {
            if let Some(index) = self.index(catalog, name).await? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// The intact indices of `step`. The one that gives most comes first.
    pub(crate) async fn entries(
        &self,
        catalog: &Catalog,
        lineage: Lineage,
        step: u64,
    ) -> Result<Vec<Entry>, ArchiveError> {
        let (mut ranked, mut seen) = (Vec::new(), BTreeSet::new());
        for name in catalog.names_at(lineage, step) {
            let Some(index) = self.index(catalog, name).await? else { continue };
            // Of the indices of one manifest, the last knows best what is lost.
            let is_current = seen.insert(index.manifest.clone());
            let mut entry = Entry { name, manifest: self.whole_manifest(&index.manifest).await?, index };
            self.add_later_marks(catalog, &mut entry).await?;
            let rank =
                (entry.manifest.is_some(), is_current, entry.index.lost.is_empty(), entry.kept().count());
            ranked.push((Reverse(rank), entry));
        }
        ranked.sort_by_key(|(rank, _)| *rank);
        Ok(ranked.into_iter().map(|(_, entry)| entry).collect())
    }

    /// The newest intact manifest that `is_wanted`, whether or not an index leads to it.
    pub(crate) async fn newest_manifest(
        &self,
        catalog: &Catalog,
        is_wanted: impl Fn(&FileId, &Manifest) -> bool,
    ) -> Result<Option<(FileId, Manifest)>, ArchiveError> {
        let mut names =
            Vec::from_iter(catalog.readable_files().into_iter().filter(|it| it.kind == Kind::Manifest));
        names.sort_by_key(|name| Reverse((name.step, name.generation)));
        for name in names {
            if let Some(manifest) = self.whole_manifest(name).await?.filter(|it| is_wanted(name, it)) {
                return Ok(Some((name.clone(), manifest)));
            }
        }
        Ok(None)
    }

    /// Adds `index`, unless it is the last that its pool has written of that step. Damaged copies of that step's indices are
    /// mended on the way.
    pub(crate) async fn add_index(
        &self,
        catalog: &Catalog,
        lineage: Lineage,
        index: &Index,
    ) -> Result<IndexName, ArchiveError> {
        check_is_readable(&index.submission)?;
        let (id, content) = (&index.manifest.job, index.encode());
        let (mut same, mut is_outdated) = (None, false);
        for name in catalog.names_at(lineage, index.manifest.step) {
            if name.matches(&content) && !is_outdated {
                same.get_or_insert(name);
            } else if let Some(other) = self.intact_copy(catalog, name).await? {
                is_outdated |=
                    serde_json::from_slice(&other).is_ok_and(|other: Index| other.pool == index.pool);
                // A copy that is gone may have been pruned, and then so have its files.
                self.write_copies(id, name, other, Option::is_some).await?;
            } else {
                is_outdated = true;
            }
        }
        let serial = catalog.indices.keys().map(|name| name.serial).max().unwrap_or(0).saturating_add(1);
        let name = same.unwrap_or_else(|| IndexName::new(index, serial, lineage));
        self.write_index(id, name, content).await?;
        Ok(name)
    }

    /// Writes the copies that are missing or damaged.
    pub(crate) async fn write_index(
        &self,
        id: &JobId,
        name: IndexName,
        content: Bytes,
    ) -> Result<(), ArchiveError> {
        self.write_copies(id, name, content, |_| true).await
    }

    async fn write_copies(
        &self,
        id: &JobId,
        name: IndexName,
        content: Bytes,
        may_replace: fn(&Option<Bytes>) -> bool,
    ) -> Result<(), ArchiveError> {
        for path in name.paths(id) {
            self.write_unless_intact(path, content.clone(), may_replace).await?;
        }
        Ok(())
    }

    pub(crate) async fn write_unless_intact(
        &self,
        path: Path,
        content: Bytes,
        may_replace: fn(&Option<Bytes>) -> bool,
    ) -> Result<(), ArchiveError> {
        self.evict(&path).await;
        let found = self.index_bytes(&path).await?;
        if found.as_ref() == Some(&content) || !may_replace(&found) {
            return Ok(());
        }
        self.check_marker().await?;
        let objects = self.objects.clone();
        self.to_its_end(async move { Ok(objects.put(&path, content.into()).await.map(drop)?) }).await
    }
}
