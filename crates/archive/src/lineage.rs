//! Tells apart the jobs that have one id in different pools.
//!
//! Invariants:
//! - A job is refused if the archive is seen to have only other jobs under its id.
//! - Two different jobs whose first copies overlap may both be archived. Their indices then have different lineages, and
//!   nothing mixes those.

use std::fmt;

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{JobView, Leader, LeaderError, Submission};
use trimtab_job::Job;

use crate::catalog::Catalog;
use crate::{Archive, ArchiveError};

/// What the names of all indices of one job have in common, whichever pools wrote them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lineage(u64);

impl Lineage {
    /// That of a job which continues no other in the archive.
    pub fn of(submission: &Submission) -> Self {
        let Submission { user, job, submitted_at, .. } = submission;
        let time = if is_reproducible(job) { 0 } else { submitted_at.to_bits() };
        let hash = blake3::hash(format!("{user} {} {time}", job.fingerprint()).as_bytes());
        Self(u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }

    pub fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self)
    }
}

impl fmt::Display for Lineage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl Archive {
    /// The lineage under which to archive `job`.
    pub(crate) async fn lineage_of(
        &self,
        leader: &Leader,
        job: &JobView,
        catalog: &Catalog,
    ) -> Result<Lineage, ArchiveError> {
        let (id, own) = (&job.id, Lineage::of(&job.submission));
        let mut refusal =
            ArchiveError::conflict(format!("the archive holds a different job with the id {id}"));
        let mut lineages = catalog.lineages();
        if lineages.is_empty() {
            // The indices may be lost, or a first copy may have been cut short.
            let Some((_, archived)) = self.newest_manifest(catalog, |_, _| true).await? else {
                return Ok(own);
            };
            let is_ours =
                has_computed(leader, id, &archived).await?.unwrap_or(job.submission.job.spec.fork.is_none());
            return if is_ours { Ok(own) } else { Err(refusal) };
        }
        lineages.sort_by_key(|&lineage| lineage != own);
        let is_the_only_one = lineages.len() == 1;
        for lineage in lineages {
            let index = match self.newest_index(catalog, lineage).await? {
                Some(index) if has_job_file(job, &index.submission) => index,
                None if lineage == own => return Ok(own),
                // A job that was restored from its job file has another time of submission, and perhaps another owner.
                None => {
                    let is_of_its_file =
                        |_: &_, it: &Manifest| it.fingerprint == job.submission.job.fingerprint();
                    match self.newest_manifest(catalog, is_of_its_file).await?.filter(|_| is_the_only_one) {
                        Some((_, it)) if has_computed(leader, id, &it).await? == Some(true) => {
                            return Ok(lineage);
                        }
                        _ => continue,
                    }
                }
                Some(_) => continue,
            };
            // Refusing here would prevent the repair of that manifest.
            let Some(archived) = self.manifest_if_intact(&index.manifest).await? else {
                let is_its_own = index.submission.submitted_at == job.submission.submitted_at;
                return Ok(if is_its_own { lineage } else { own });
            };
            match is_same_job(leader, job, &index.submission, &archived).await? {
                Some(true) => return Ok(lineage),
                Some(false) => {}
                None if lineage == own => return Ok(own),
                None => {
                    refusal =
                        ArchiveError::Ahead { id: id.clone(), archived: archived.step, saved: job.saved_step }
                }
            }
        }
        Err(refusal)
    }
}

/// Whether `job` has the same owner as the `archived` one, and no other key that changes the result.
pub(crate) fn has_job_file(job: &JobView, archived: &Submission) -> bool {
    job.submission.user == archived.user && job.submission.job.fingerprint() == archived.job.fingerprint()
}

/// Whether `job`, which has the job file of `submission`, is the one that saved the `archived` step. `None` means that this
/// cannot be told before it has reached that step.
pub(crate) async fn is_same_job(
    leader: &Leader,
    job: &JobView,
    submission: &Submission,
    archived: &Manifest,
) -> Result<Option<bool>, ArchiveError> {
    // This needs none of its history, which may be lost.
    if submission.submitted_at == job.submission.submitted_at {
        return Ok(Some(archived.numerics == leader.open(&job.id, None).await?.manifest().numerics));
    }
    has_computed(leader, &job.id, archived).await
}

/// Whether the job file fixes the weights. That of a fork says nothing of what its parent computed, and none names a PyTorch.
fn is_reproducible(job: &Job) -> bool {
    job.spec.fork.is_none() && !job.runs_code()
}

async fn has_computed(
    leader: &Leader,
    id: &JobId,
    archived: &Manifest,
) -> Result<Option<bool>, ArchiveError> {
    let saved = leader.open(id, None).await?;
    let ours = saved.manifest();
    if (archived.fingerprint, archived.numerics) != (ours.fingerprint, ours.numerics) {
        return Ok(Some(false));
    }
    if archived.step == ours.step {
        return Ok(Some(archived.digest() == ours.digest()));
    }
    let record = match leader.steps(id, archived.step, 1).await {
        Err(LeaderError::Lost(_)) if is_reproducible(saved.job()) => {
            return Ok(Some(true));
        }
        records => records?.pop(),
    };
    Ok(record.map(|record| record.digest == archived.digest().to_string()))
}
