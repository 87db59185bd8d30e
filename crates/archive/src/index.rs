//! A job's index, which is the only archived file whose name does not contain its hash.
//!
//! Invariants:
//! - An index that does not match its checksum is never used. Indexes from older versions have no checksum,
//!   and only have to parse.
//! - A damaged index is replaced only if no intact manifest beside it belongs to another job.

use std::collections::BTreeSet;

use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{JobView, Leader, Submission};

use super::retire::fresh_notice;
use super::{Archive, ArchiveError, another_writer, has_computed, index_path, spare_index_path};

const CHECKSUM_KEY: &str = "checksum";

/// Unknown fields are refused, so that an index with a damaged checksum key is not read as one without a
/// checksum.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Index {
    #[serde(rename = "card")]
    pub submission: Submission,
    manifest: String,
    /// The files of the history and of earlier steps that the pool had lost.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    lost: BTreeSet<String>,
}

impl Index {
    pub fn new(submission: Submission, manifest: &FileId, lost: &BTreeSet<FileId>) -> Self {
        Self {
            submission,
            manifest: manifest.to_string(),
            lost: lost.iter().map(ToString::to_string).collect(),
        }
    }

    pub fn manifest_id(&self) -> Result<FileId, ArchiveError> {
        FileId::parse(&self.manifest).ok_or_else(|| ArchiveError::Damaged(self.manifest.clone()))
    }

    /// Whether `job` has the same owner, and no other key that changes the result.
    pub fn has_job_file_of(&self, job: &JobView) -> bool {
        job.submission.user == self.submission.user
            && job.submission.job.fingerprint() == self.submission.job.fingerprint()
    }

    pub fn lacks(&self, file: &FileId) -> bool {
        !self.lost.is_empty() && self.lost.contains(&file.to_string())
    }

    pub fn lost_files(&self) -> impl Iterator<Item = FileId> {
        self.lost.iter().filter_map(|name| FileId::parse(name))
    }

    /// What it lacks of the state of earlier steps.
    pub fn lost_state(&self) -> impl Iterator<Item = FileId> {
        self.lost_files().filter(|it| matches!(it.kind, Kind::Manifest | Kind::Shard))
    }

    pub fn has_gaps(&self) -> bool {
        !self.lost.is_empty()
    }

    pub fn encode(&self) -> Vec<u8> {
        // The value goes through JSON text, so that numbers are hashed as a reader will parse them.
        let text = serde_json::to_vec(self).expect("plain data always encodes");
        let mut fields: Value = serde_json::from_slice(&text).expect("it was just encoded");
        fields[CHECKSUM_KEY] = checksum(&fields);
        serde_json::to_vec_pretty(&fields).expect("plain data always encodes")
    }

    fn decode(bytes: &[u8]) -> Result<Self, String> {
        let mut fields: Value = serde_json::from_slice(bytes).map_err(|error| error.to_string())?;
        let stored = fields.as_object_mut().and_then(|fields| fields.remove(CHECKSUM_KEY));
        if stored.is_some_and(|stored| stored != checksum(&fields)) {
            return Err("it does not match its checksum".into());
        }
        serde_json::from_value(fields).map_err(|error| error.to_string())
    }
}

fn checksum(fields: &Value) -> Value {
    blake3::hash(fields.to_string().as_bytes()).to_string().into()
}

impl Archive {
    pub(super) async fn newest_index(&self, id: &JobId) -> Result<Option<Index>, ArchiveError> {
        let mut step = self.steps(id).await?.pop_last();
        // A listing may miss both an index that is being written and the one that it replaces.
        if step.is_none() {
            step = self.steps(id).await?.pop_last();
        }
        while let Some(listed) = step {
            let index = self.index(id, listed).await;
            if matches!(index, Err(ArchiveError::Store(object_store::Error::NotFound { .. }))) {
                step = self.steps(id).await?.pop_last();
            }
            if step == Some(listed) {
                return index.map(Some);
            }
        }
        Ok(None)
    }

    pub(super) async fn index(&self, id: &JobId, step: u64) -> Result<Index, ArchiveError> {
        self.index_at(&index_path(id, step)).await
    }

    async fn index_at(&self, path: &Path) -> Result<Index, ArchiveError> {
        let index = Index::decode(&self.objects.get(path).await?.bytes().await?);
        index.map_err(|why| ArchiveError::Damaged(format!("{path} ({why})")))
    }

    /// Gives each job in the archive the second copy of its index, and the archive its marker, which earlier versions did not
    /// write. No pool need have the job.
    pub(super) async fn add_spare_indices(&self) -> Result<(), ArchiveError> {
        let folders = self.objects.list_with_delimiter(None).await?.common_prefixes;
        let ids = Vec::from_iter(folders.iter().filter_map(|it| it.filename()?.parse::<JobId>().ok()));
        if !ids.is_empty() {
            self.mark().await;
        }
        let mut first_failure = None;
        for id in ids {
            // The folder may be another account's, and the other jobs do not depend on it.
            if let Err(error) = self.add_spare_index(&id).await {
                first_failure.get_or_insert((id, error));
            }
        }
        if let Some((id, error)) = first_failure {
            tracing::warn!("some archived jobs may have only one copy of their index, such as {id}: {error}");
        }
        Ok(())
    }

    async fn add_spare_index(&self, id: &JobId) -> Result<(), ArchiveError> {
        let path = spare_index_path(id);
        match self.objects.head(&path).await {
            Err(object_store::Error::NotFound { .. }) => {}
            found => return Ok(found.map(drop)?),
        }
        let Some(index) = self.newest_index(id).await? else { return Ok(()) };
        // The spare of a writer that has come between is the newer one.
        match self.objects.put_opts(&path, index.encode().into(), PutMode::Create.into()).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            // Some file systems have no hard links, and some S3 servers no conditional writes.
            Err(_) => Ok(self.objects.put(&path, index.encode().into()).await.map(drop)?),
        }
    }

    /// The newest index, or if that or its manifest has no good copy, one that leads to the newest manifest which has.
    /// It comes with the step that was archived. Nothing is changed in the archive.
    pub(super) async fn salvaged_index(&self, id: &JobId) -> Result<Option<(Index, u64)>, ArchiveError> {
        let (mut index, listed) = match self.newest_index(id).await {
            Ok(Some(index)) => (index, None),
            failed => match self.index_at(&spare_index_path(id)).await {
                Ok(spare) => (spare, self.steps(id).await?.pop_last()),
                Err(error) if error.is_missing_or_damaged() => return failed.map(|_| None),
                Err(error) => return Err(error),
            },
        };
        let named = index.manifest_id()?;
        // The spare is behind if its writer was stopped, or if an earlier version has archived the job since.
        let step = named.step.max(listed.unwrap_or(0));
        let mut names = Vec::from_iter(self.readable_files(id).await?);
        names.retain(|name| name.kind == Kind::Manifest && name.step <= step);
        names.sort_by_key(|name| (name.step, *name == named));
        for name in names.into_iter().rev() {
            let Some(file) = self.read_unless_lost(&name).await? else { continue };
            let manifest = Manifest::from_file(&file)?;
            if name == named || manifest.fingerprint == index.submission.job.fingerprint() {
                index.manifest = name.to_string();
                break;
            }
        }
        Ok(Some((index, step)))
    }

    /// Writes the newest index again from the pool's record of `job` and the archived manifest, or removes it if
    /// that manifest is damaged too. Returns false, and changes nothing, if the archived files are another job's.
    pub(super) async fn repair_index(&self, leader: &Leader, job: &JobView) -> Result<bool, ArchiveError> {
        let Some(step) = self.steps(&job.id).await?.pop_last() else { return Ok(true) };
        let mut newest_intact = None;
        for name in self.readable_files(&job.id).await?.into_iter().rev() {
            if name.kind == Kind::Manifest && name.step <= step && newest_intact.is_none() {
                newest_intact = match self.read(&name).await {
                    Err(ArchiveError::Damaged(_)) => None,
                    file => Some((Manifest::from_file(&file?)?, name)),
                };
            }
        }
        if let Some((manifest, _)) = &newest_intact
            && !has_computed(leader, &job.id, manifest)
                .await?
                .unwrap_or(job.submission.job.spec.fork.is_none())
        {
            return Ok(false);
        }
        // Another writer may have replaced it meanwhile. Any later one sees the notice.
        let is_still_damaged = async {
            match self.index(&job.id, step).await {
                Err(error) if error.is_missing_or_damaged() => Ok(()),
                index => index.and(Err(another_writer(&job.id))),
            }
        };
        match newest_intact {
            Some((_, name)) if name.step == step => {
                let index = Index::new(job.submission.clone(), &name, &BTreeSet::new());
                self.write_index(&index, is_still_damaged).await?;
            }
            _ => {
                let (path, notice) = (index_path(&job.id, step), fresh_notice(&job.id));
                let mut unconfirmed = Vec::new();
                let removal = async {
                    self.objects.put(&notice, format!("{path}\n").into()).await?;
                    is_still_damaged.await?;
                    self.remove_announced(&path, &mut unconfirmed).await
                };
                let outcome = removal.await;
                outcome.and(self.end_removals(&notice, &unconfirmed).await)?;
            }
        }
        tracing::warn!(job = %job.id, "the archive's index of step {step} was damaged, and is replaced");
        Ok(true)
    }
}
