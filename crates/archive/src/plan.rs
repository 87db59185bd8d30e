//! Works out the job that a restore gives, from the union of its indices. Nothing is written.
//!
//! Invariants:
//! - The state and the history come from one index, the *base*, so the restored hash chain is true.
//! - Other indices add their marks, the steps that only they keep, and the history that the base has lost.
//! - A step of another index is added only if the base's record of that step has its digest.
//! - If another branch has other weights at a step that the plan has, only the user chooses between them.
//! - Unless it is asked to salvage, a plan never falls back from a damaged index or manifest to an earlier step.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::FutureExt;
use serde_json::Value;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::drop_log::StepDrops;
use trimtab_checkpoint::saved::fork::{Names, Share, inherit};
use trimtab_checkpoint::saved::history::{CHAIN_START, extend_chain, join};
use trimtab_checkpoint::saved::pieces::{self, Earlier};
use trimtab_checkpoint::saved::{Manifest, Segment};
use trimtab_coordinator::{LeaderError, Submission};

use crate::catalog::{Catalog, Entry};
use crate::index::{Index, IndexName, is_state};
use crate::lineage::Lineage;
use crate::{Archive, ArchiveError, Restore, history};

/// A job to import, still under the names that its files have in the archive.
pub(crate) struct Plan {
    pub catalog: Catalog,
    /// The base, with the step to restore and with what other indices have added.
    pub index: Index,
    /// What that step will consist of.
    pub manifest: Manifest,
    /// The files that the plan has made, which the archive does not have.
    pub made: BTreeMap<FileId, File>,
    /// For the job's log.
    pub warnings: Vec<String>,
    /// The newest index of its own branch and an index that contradicts it, unless the user has named one.
    rivals: Option<[IndexName; 2]>,
}

/// The index that a restore begins from, with its manifest.
type Base = (Index, Manifest);

/// What the other indices have.
#[derive(Default)]
struct Others {
    kept: BTreeMap<u64, BTreeSet<FileId>>,
    history: Earlier,
    /// The newest index on the base's branch.
    own: Option<IndexName>,
    /// By step, the digests that other branches have, each with its index.
    digests: BTreeMap<u64, Vec<(blake3::Hash, IndexName)>>,
    /// What could not be read, and may have kept steps or marks of its own.
    damaged: Vec<String>,
}

impl Archive {
    /// If it `salvages`, it begins from the newest step whose manifest is intact.
    pub(crate) async fn plan(&self, asked: &Restore, salvages: bool) -> Result<Plan, ArchiveError> {
        self.plan_beside_prunes(asked, salvages, self.catalog(&asked.archived).await?).boxed().await
    }

    /// What looks like damage is believed only if no prune has removed an index since the `catalog` was listed.
    async fn plan_beside_prunes(
        &self,
        asked: &Restore,
        salvages: bool,
        mut catalog: Catalog,
    ) -> Result<Plan, ArchiveError> {
        loop {
            let listed = Vec::from_iter(catalog.indices.keys().copied());
            let plan = self.plan_from(asked, salvages, catalog).boxed().await;
            if plan.as_ref().is_ok_and(|plan| plan.warnings.is_empty()) {
                return plan;
            }
            catalog = self.catalog(&asked.archived).await?;
            if listed.iter().all(|name| catalog.indices.contains_key(name)) {
                return plan;
            }
        }
    }

    async fn plan_from(
        &self,
        asked: &Restore,
        salvages: bool,
        catalog: Catalog,
    ) -> Result<Plan, ArchiveError> {
        let is_marked = self.is_marked().await?;
        if catalog.indices.is_empty() && catalog.files.is_empty() {
            let doubt = if is_marked { String::new() } else { format!(". {}", self.unmarked()) };
            return Err(LeaderError::NotFound(format!(
                "the archive has no job with the id {}{doubt}",
                asked.archived
            ))
            .into());
        }
        let (lineage, only) = choose_job(asked, &catalog)?;
        let mut warnings = Vec::new();
        let (index, manifest) = match self.base(asked, &catalog, lineage, only).boxed().await? {
            Ok(base) => base,
            Err(damage) => {
                let base = self.salvaged_base(asked, &catalog, lineage, salvages, &damage).boxed().await?;
                warnings
                    .push(format!("restored at step {}, although {damage} is damaged or gone", base.1.step));
                base
            }
        };
        let mut plan = Plan { catalog, index, manifest, made: BTreeMap::new(), warnings, rivals: None };
        let others = plan.read_others(self, lineage, asked.step).boxed().await?;
        for damage in &others.damaged {
            if !salvages && asked.submission.is_none() {
                return Err(ArchiveError::conflict(format!(
                    "in the archive, {damage} is damaged or gone, so kept steps or marks may be missing; {SKIP_ADVICE}"
                )));
            }
            plan.warnings
                .push(format!("kept steps or marks may be missing, since {damage} is damaged or gone"));
        }
        plan.recover_history(self).boxed().await?;
        plan.fill_history(self, &others.history, asked.skips_damaged).boxed().await?;
        if let Some(step) = asked.step.filter(|&step| step != plan.manifest.step) {
            plan.go_back(self, step, asked.skips_damaged).boxed().await?;
        }
        if asked.index.is_none() {
            plan.rivals =
                others.own.zip(plan.find_rival(self, others.digests).boxed().await?).map(Into::into);
        }
        plan.add_kept_steps(self, others.kept).boxed().await?;
        Ok(plan)
    }

    /// The inner error names the damaged thing that keeps the asked step out of reach.
    async fn base(
        &self,
        asked: &Restore,
        catalog: &Catalog,
        lineage: Option<Lineage>,
        only: Option<IndexName>,
    ) -> Result<Result<Base, String>, ArchiveError> {
        let Some(lineage) = lineage else { return Ok(Err("every index".into())) };
        let mut steps = only.map_or_else(|| catalog.steps(lineage), |name| vec![name.step]);
        let Some(wanted) = asked.step else {
            let newest = only.unwrap_or(catalog.names(lineage)[0]);
            let mut entries = self.entries(catalog, lineage, newest.step).await?;
            entries.retain(|entry| only.is_none_or(|name| entry.name == name));
            let later = catalog.damaged_unnumbered_step.filter(|&step| step > newest.step && only.is_none());
            if later.is_some() || entries.iter().all(|entry| entry.name.serial < newest.serial) {
                return Ok(Err(format!("the index of step {}", later.unwrap_or(newest.step))));
            }
            let Entry { index, manifest, .. } = entries.swap_remove(0);
            return Ok(manifest.map(|it| (index, it)).ok_or(format!("the manifest of step {}", newest.step)));
        };
        // A step's own index also has the step before, from which `verify` computes it again.
        steps.sort_by_key(|&step| step != wanted);
        let (mut offered, mut damage) = (BTreeSet::new(), None);
        for step in steps {
            let entries = self.entries(catalog, lineage, step).await?;
            if step >= wanted && entries.iter().all(|entry| entry.manifest.is_none()) {
                damage.get_or_insert(format!("the index or the manifest of step {step}"));
            }
            for Entry { name, index, manifest } in entries {
                let Some(manifest) = manifest.filter(|_| only.is_none_or(|only| name == only)) else {
                    continue;
                };
                let earlier = manifest.earlier().map(|it| it.step).filter(|&step| !index.lacks_step(step));
                offered.extend(earlier.chain([step]));
                if offered.contains(&wanted) {
                    return Ok(Ok((index, manifest)));
                }
            }
        }
        damage.map(Err).ok_or_else(|| {
            let nearest =
                offered.range(..wanted).next_back().into_iter().chain(offered.range(wanted..).next());
            let nearest = Vec::from_iter(nearest.map(|step| format!("step {step}"))).join(" and ");
            LeaderError::NotFound(format!(
                "the archive lacks step {wanted} of job {}, but has {nearest}",
                asked.archived
            ))
            .into()
        })
    }

    /// Begins from the newest intact manifest of the job file, which any index gives, or else the user.
    async fn salvaged_base(
        &self,
        asked: &Restore,
        catalog: &Catalog,
        lineage: Option<Lineage>,
        salvages: bool,
        damage: &str,
    ) -> Result<Base, ArchiveError> {
        let id = &asked.archived;
        let refusal = |advice: &str| {
            ArchiveError::conflict(format!(
                "in the archive, {damage} of job {id} is damaged or gone; {advice}"
            ))
        };
        let intact = match lineage {
            Some(lineage) => self.newest_index(catalog, lineage).await?,
            None => None,
        };
        let (submission, pool, lost) = match (intact, &asked.submission) {
            (Some(_), _) if !salvages => return Err(refusal(SKIP_ADVICE)),
            (Some(index), _) => (index.submission, index.pool, index.lost),
            (None, Some(given)) => (given.clone(), None, BTreeSet::new()),
            (None, None) => return Err(refusal("`trimtab restore --job-file JOB.toml` needs none")),
        };
        // Another job with this id may have the same job file.
        let mut foreign = BTreeSet::new();
        for other in catalog.lineages().into_iter().filter(|&other| Some(other) != lineage) {
            for step in catalog.steps(other) {
                for Entry { index, manifest, .. } in self.entries(catalog, other, step).await? {
                    foreign
                        .extend(manifest.iter().flat_map(Manifest::earlier).cloned().chain([index.manifest]));
                }
            }
        }
        let mut jobs = vec![submission.job.clone()];
        jobs.extend(asked.earlier_bindings.iter().cloned());
        let job_of =
            |manifest: &Manifest| jobs.iter().find(|job| job.fingerprint() == manifest.fingerprint).cloned();
        let is_wanted = |name: &FileId, manifest: &Manifest| {
            asked.step.is_none_or(|step| step == name.step)
                && !foreign.contains(name)
                && job_of(manifest).is_some()
        };
        let Some((name, mut manifest)) = self.newest_manifest(catalog, is_wanted).await? else {
            return Err(refusal(
                "no intact manifest that could take its place is of that job file and its data",
            ));
        };
        // The step before it was archived only if this one was ever the newest.
        manifest.previous.take_if(|previous| !catalog.has(previous) && !manifest.kept.contains(previous));
        let submission = Submission { job: job_of(&manifest).expect("it was wanted"), ..submission };
        Ok((Index { submission, pool, manifest: name, lost }, manifest))
    }

    /// Gives `None` for a file that is skipped.
    pub(crate) async fn read_to_restore(
        &self,
        file: &FileId,
        skips_damaged: bool,
    ) -> Result<Option<File>, ArchiveError> {
        if skips_damaged {
            return self.read_unless_lost(file).await;
        }
        match self.read(file).await {
            Err(error) if error.is_missing_or_damaged() => {
                Err(ArchiveError::conflict(format!("{error}; {SKIP_ADVICE}")))
            }
            outcome => outcome.map(Some),
        }
    }
}

const SKIP_ADVICE: &str = "`trimtab restore --skip-damaged` brings back the rest";

/// The lineage to restore, unless no index is left, and the index that the user has named.
fn choose_job(
    asked: &Restore,
    catalog: &Catalog,
) -> Result<(Option<Lineage>, Option<IndexName>), ArchiveError> {
    let (id, lineages) = (&asked.archived, catalog.lineages());
    if let Some(text) = &asked.index {
        let name = IndexName::parse(text).filter(|name| catalog.indices.contains_key(name));
        let name = name.ok_or_else(|| {
            LeaderError::NotFound(format!("job {id} has no such file under `indices` in the archive"))
        })?;
        return Ok((Some(name.lineage), Some(name)));
    }
    if lineages.len() > 1 {
        let newest =
            Vec::from_iter(lineages.iter().map(|&it| format!("--index {}.json", catalog.names(it)[0])));
        return Err(ArchiveError::conflict(format!(
            "different jobs were archived under the id {id} at the same time; choose one, with {}",
            newest.join(" or ")
        )));
    }
    Ok((lineages.first().copied(), None))
}

impl Plan {
    pub fn check_has_no_rival(&self) -> Result<(), ArchiveError> {
        let Some([own, other]) = self.rivals else { return Ok(()) };
        Err(ArchiveError::conflict(format!(
            "two runs of job {} have computed different weights; choose one, with --index {own}.json or --index {other}.json",
            self.index.manifest.job
        )))
    }

    /// The newest of these indices whose digest of a step is not the plan's.
    async fn find_rival(
        &self,
        archive: &Archive,
        mut digests: BTreeMap<u64, Vec<(blake3::Hash, IndexName)>>,
    ) -> Result<Option<IndexName>, ArchiveError> {
        // A fork may have cut the chunks of its first step anew, which changes their digest.
        let forked_at = self.index.submission.job.spec.fork.as_ref().map_or(0, |it| it.step);
        digests.retain(|&step, _| forked_at < step && step <= self.manifest.step);
        let (mut walk, mut rival) = (Walk::new(&self.manifest), None);
        for (step, theirs) in digests {
            let ours = match step == self.manifest.step {
                true => Some(self.manifest.digest().to_string()),
                false => walk.advance_to(step, &self.made, archive).await?,
            };
            let others =
                theirs.iter().filter(|it| ours.as_ref().is_some_and(|ours| **ours != *it.0.to_hex()));
            rival = rival.max(others.map(|it| it.1).max());
        }
        Ok(rival)
    }

    /// Gives `None` for a file that is lost or skipped.
    pub async fn read(
        &self,
        archive: &Archive,
        file: &FileId,
        skips_damaged: bool,
    ) -> Result<Option<File>, ArchiveError> {
        match self.made.get(file) {
            Some(made) => Ok(Some(made.clone())),
            None if self.index.lost.contains(file) => Ok(None),
            None => archive.read_to_restore(file, skips_damaged).boxed().await,
        }
    }

    fn add(&mut self, file: File) -> FileId {
        self.made.entry(file.id().clone()).or_insert(file).id().clone()
    }

    async fn read_others(
        &mut self,
        archive: &Archive,
        lineage: Option<Lineage>,
        wanted: Option<u64>,
    ) -> Result<Others, ArchiveError> {
        let mut others = Others::default();
        let Some(lineage) = lineage else { return Ok(others) };
        let (mut unread, mut whole) = (BTreeSet::from_iter(self.catalog.names(lineage)), BTreeSet::new());
        let (base, mut origins, mut histories) = (self.index.origin(), Vec::new(), Vec::new());
        for step in self.catalog.steps(lineage) {
            for entry in archive.entries(&self.catalog, lineage, step).await? {
                unread.remove(&entry.name);
                origins.push(entry.index.origin());
                // A later index of the same run in the same pool has all its kept steps, unless it has lost files.
                let run = (entry.index.pool.clone(), entry.index.submission.submitted_at.to_bits());
                if entry.manifest.is_none() && !whole.contains(&run) {
                    others.damaged.push(format!("the manifest of the index {}", entry.name));
                } else if !entry.index.lost.iter().any(is_state) {
                    whole.insert(run);
                }
                self.index.submission.marks.merge(&entry.index.submission.marks);
                for kept in entry.kept() {
                    others.kept.entry(kept.step).or_default().insert(kept.clone());
                }
                let Some(manifest) = entry.manifest else { continue };
                if !entry.index.origin().is_beside(&base) {
                    others.own.get_or_insert(entry.name);
                    let mut pieces = pieces::pieces(&manifest);
                    pieces.retain(|it| self.catalog.has(&it.file));
                    histories.push((entry.index.origin(), pieces));
                } else {
                    let theirs = match manifest.earlier().find(|it| Some(it.step) == wanted).cloned() {
                        Some(name) => archive.whole_manifest(&name).await?,
                        None => None,
                    };
                    let theirs = theirs.unwrap_or(manifest);
                    others.digests.entry(theirs.step).or_default().push((theirs.digest(), entry.name));
                }
            }
        }
        histories.retain(|(origin, _)| origin.shares_history(&base, &origins));
        histories.into_iter().flat_map(|(_, pieces)| pieces).for_each(|it| others.history.add(it));
        others.damaged.extend(unread.iter().map(|name| format!("the index {name}")));
        Ok(others)
    }

    /// An earlier manifest names files that were merged before they could be archived. They are cut from the merged ones.
    async fn recover_history(&mut self, archive: &Archive) -> Result<(), ArchiveError> {
        let pieces = pieces::pieces(&self.manifest);
        let mut absent = Vec::from_iter(pieces.iter().filter(|it| !self.catalog.has(&it.file)));
        for later in self.catalog.readable_files() {
            if later.step > self.manifest.step
                && absent.iter().any(|it| it.file.kind == later.kind)
                && let Some(merged) = archive.read_unless_lost(later).await?
            {
                let unsealed =
                    history::entries(later, merged.bytes().clone(), later.kind == Kind::Records).await;
                for file in pieces::cut_out(&merged, unsealed.ok(), &absent, &pieces) {
                    absent.retain(|it| it.file != *file.id());
                    self.index.lost.remove(file.id());
                    self.made.insert(file.id().clone(), file);
                }
            }
        }
        Ok(())
    }

    async fn fill_history(
        &mut self,
        archive: &Archive,
        earlier: &Earlier,
        skips_damaged: bool,
    ) -> Result<(), ArchiveError> {
        let mut pieces = Vec::new();
        for piece in pieces::pieces(&self.manifest) {
            let inside = earlier.inside(&piece);
            let may_be_replaced = skips_damaged && inside.iter().any(|it| it.file != piece.file);
            if !(self.index.lost.contains(&piece.file)
                || may_be_replaced && archive.read_unless_lost(&piece.file).await?.is_none())
            {
                pieces.push(piece);
                continue;
            }
            let mut readable = Vec::new();
            for part in inside {
                readable.extend(archive.read_unless_lost(&part.file).await?.map(|_| part));
            }
            for (part, is_a_gap) in pieces::fill(&piece, &readable) {
                match is_a_gap {
                    true => self.index.lost.insert(part.file.clone()),
                    false => self.index.lost.remove(&part.file),
                };
                pieces.push(part);
            }
        }
        pieces::set_pieces(&mut self.manifest, pieces);
        Ok(())
    }

    /// The manifest `name`, if the archive has all of that step's state.
    async fn whole_step(&self, archive: &Archive, name: &FileId) -> Result<Option<Manifest>, ArchiveError> {
        let manifest = if self.catalog.has(name) { archive.whole_manifest(name).await? } else { None };
        let is_there = |file| self.catalog.has(file) && !self.index.lost.contains(file);
        let is_whole = is_there(name) && manifest.as_ref().is_some_and(|it| it.shard_files().all(is_there));
        Ok(manifest.filter(|_| is_whole))
    }

    /// Goes back to one of the base's earlier steps. Its history has been merged since, so it is cut from the base's.
    async fn go_back(
        &mut self,
        archive: &Archive,
        step: u64,
        skips_damaged: bool,
    ) -> Result<(), ArchiveError> {
        let name = self.manifest.earlier().find(|it| it.step == step).expect("the base has the step").clone();
        let then =
            archive.whole_manifest(&name).await?.ok_or_else(|| ArchiveError::Damaged(name.to_string()))?;
        let (mut manifest, shares) = inherit(&then, &self.manifest);
        let names = Names { job: &name.job, step };
        for (file, share) in Vec::from_iter(manifest.history_files_mut()).into_iter().zip(shares) {
            let (Share::Bytes(count) | Share::Entries(count) | Share::SealedRecords(count)) = share else {
                continue;
            };
            let Some(whole) = self.read(archive, file, skips_damaged).await? else {
                *file = names.lost(file, share);
                self.index.lost.insert(file.clone());
                continue;
            };
            let mut content = whole.bytes().clone();
            if let Share::Bytes(_) = share {
                content.truncate(count as usize);
            } else {
                let mut entries =
                    history::entries(file, content, matches!(share, Share::SealedRecords(_))).await?;
                entries.truncate(count as usize);
                content = join(&[], &entries);
            }
            *file = self.add(names.file(file.kind, content));
        }
        manifest.kept = self.manifest.kept.iter().filter(|kept| kept.step < step).cloned().collect();
        // No index leads to any other step before it, so a prune may be deleting that.
        let previous =
            manifest.kept.last().filter(|kept| then.previous.iter().any(|it| it.step == kept.step));
        if let Some(previous) = previous.cloned() {
            manifest.previous = self.whole_step(archive, &previous).await?.map(|_| previous);
        }
        self.index.submission.kept_step =
            self.manifest.kept.iter().map(|it| it.step).rfind(|&kept| kept <= step);
        (self.index.manifest, self.manifest) = (name, manifest);
        Ok(())
    }

    /// Adds the earlier steps that other indices keep, and that the base does not keep or has lost.
    async fn add_kept_steps(
        &mut self,
        archive: &Archive,
        mut offered: BTreeMap<u64, BTreeSet<FileId>>,
    ) -> Result<(), ArchiveError> {
        let last = self.manifest.step;
        if offered.split_off(&last).contains_key(&last) && !self.index.submission.keeps(last) {
            self.index.submission.kept_step = Some(last);
        }
        let mut kept = BTreeMap::from_iter(self.manifest.kept.iter().map(|name| (name.step, name.clone())));
        offered.retain(|step, _| !kept.contains_key(step) || self.index.lacks_step(*step));
        let mut walk = Walk::new(&self.manifest);
        for (step, names) in offered {
            let mut added = None;
            if let Some(digest) = walk.advance_to(step, &self.made, archive).await? {
                for name in &names {
                    let theirs =
                        self.whole_step(archive, name).await?.filter(|it| digest == *it.digest().to_hex());
                    added = added.or(theirs.map(|theirs| walk.adopt(name, theirs, &self.manifest)));
                }
            }
            let Some(file) = added else {
                self.warnings.push(format!(
                    "another index keeps step {step}, which only `trimtab restore --step {step}` gives"
                ));
                continue;
            };
            let name = self.add(file);
            self.manifest
                .previous
                .iter_mut()
                .filter(|it| it.step == step)
                .for_each(|it| it.clone_from(&name));
            kept.insert(step, name);
        }
        self.manifest.kept = kept.into_values().collect();
        Ok(())
    }
}

impl Archive {
    /// Whether the history of `later` can be read up to the step `earlier`, and is that step's own.
    pub(crate) async fn has_history_of(
        &self,
        later: &Manifest,
        earlier: &Manifest,
    ) -> Result<bool, ArchiveError> {
        let mut walk = Walk::new(later);
        walk.advance_to(earlier.step, &BTreeMap::new(), self).await?;
        Ok((walk.step, walk.chain) == (earlier.step, earlier.chain))
    }
}

/// Reads a history once, from its first step, to learn what its own manifest of a step would have said.
struct Walk {
    /// Of the records and of the drops: the segments to come, and the rest of the current one.
    lists: [(std::vec::IntoIter<Segment>, std::vec::IntoIter<Bytes>); 2],
    step: u64,
    chain: blake3::Hash,
    /// By rank.
    drop_log_bytes: Vec<u64>,
}

impl Walk {
    fn new(manifest: &Manifest) -> Self {
        let lists =
            [&manifest.records, &manifest.drops].map(|it| (it.clone().into_iter(), Default::default()));
        Self { lists, step: 0, chain: CHAIN_START, drop_log_bytes: vec![0; manifest.drop_logs.len()] }
    }

    /// Gives the digest in the record of a later `step`, or `None` from the first gap on.
    async fn advance_to(
        &mut self,
        step: u64,
        made: &BTreeMap<FileId, File>,
        archive: &Archive,
    ) -> Result<Option<String>, ArchiveError> {
        let mut record = Bytes::new();
        while self.step < step {
            for (segments, entries) in &mut self.lists {
                if entries.as_slice().is_empty()
                    && let Some(Segment { file, index, .. }) = segments.next()
                    && let Some(read) = match made.get(&file) {
                        Some(made) => Some(made.clone()),
                        None => archive.read_unless_lost(&file).boxed().await?,
                    }
                {
                    *entries =
                        history::entries(&file, read.bytes().clone(), index.is_some()).await?.into_iter();
                }
            }
            let [Some(next), Some(drops)] = self.lists.each_mut().map(|(_, entries)| entries.next()) else {
                self.lists = Default::default();
                return Ok(None);
            };
            (self.step, self.chain, record) = (self.step + 1, extend_chain(self.chain, &next, &drops), next);
            for part in StepDrops::decode(drops).into_iter().flat_map(|drops| drops.parts) {
                self.drop_log_bytes
                    .get_mut(part.rank as usize)
                    .into_iter()
                    .for_each(|end| *end = part.range.end);
            }
        }
        let record: Value = serde_json::from_slice(&record).unwrap_or_default();
        Ok(record["digest"].as_str().map(String::from))
    }

    /// Another pool's manifest of the step that has been reached, as part of the history of `base`. A fork takes no more
    /// from an earlier step's history than its chain and the lengths of its drop logs.
    fn adopt(&self, name: &FileId, theirs: Manifest, base: &Manifest) -> File {
        let names = Names { job: &name.job, step: self.step };
        let beginning = |(log, &bytes): (&Vec<FileId>, _)| {
            Vec::from_iter(log.first().map(|it| names.lost(it, Share::Bytes(bytes))))
        };
        let drop_logs = base.drop_logs.iter().zip(&self.drop_log_bytes).map(beginning).collect();
        let mut contributors = base.contributors.clone();
        contributors.retain(|_, contribution| contribution.after_step < self.step);
        Manifest { chain: self.chain, drop_logs, contributors, ..theirs }
            .to_file(name.job.clone(), name.generation)
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use trimtab_checkpoint::JobId;

    use super::*;

    #[tokio::test]
    async fn an_index_that_was_removed_after_the_listing_is_not_called_damaged() {
        let (archive, id) = (Archive::on("memory", InMemory::new()), "j".parse::<JobId>().unwrap());
        let asked = Restore {
            archived: id.clone(),
            id,
            step: None,
            index: None,
            skips_damaged: false,
            submission: None,
            earlier_bindings: Vec::new(),
        };
        let stale = || Catalog {
            indices: [(IndexName::first_of(1), vec!["j/gone".into()])].into(),
            ..Catalog::default()
        };
        let refusal = |plan: Result<Plan, ArchiveError>| plan.err().unwrap().to_string();
        assert!(refusal(archive.plan_from(&asked, false, stale()).await).contains("damaged"));
        assert!(refusal(archive.plan_beside_prunes(&asked, false, stale()).await).contains("has no job"));
    }
}
