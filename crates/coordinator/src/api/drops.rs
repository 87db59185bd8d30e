//! Reading the drop log, whose records lie on many hosts.
//!
//! Invariants:
//! - Pages never overlap and leave nothing out, whatever their size.
//! - A step's drops are sorted by layer, token and expert. A step with too many to sort on every request is listed
//!   host by host, so that a page reads only the parts that it shows.

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::saved::drop_log::{Part, StepDrops};
use trimtab_train::{DropRecord, read_drop_log};

use crate::api::leader::{Leader, LeaderError};
use crate::api::reading::{SavedStep, garbled};

const SORTED_DROPS_MAX: u64 = 1 << 20;
const READS_AT_ONCE: usize = 16;
/// Keeps a page quick when many hosts have each dropped a little.
const READS_PER_PAGE: usize = 4096;

/// A place in a job's drop log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DropPosition {
    /// The step.
    pub step: u64,
    /// How many of that step's drops come before it.
    pub skip: u64,
}

impl Leader {
    /// A page of the drops of saved steps, from `from` to the end of step `last`: `drops_max` of them, or fewer.
    /// Also returns where the next page begins, if there is one.
    pub async fn drops(
        &self,
        id: &JobId,
        from: DropPosition,
        last: u64,
        drops_max: usize,
    ) -> Result<(Vec<DropRecord>, Option<DropPosition>), LeaderError> {
        self.open(id, None).await?.drops(from, last, drops_max).await
    }
}

impl SavedStep {
    async fn drops(
        &self,
        from: DropPosition,
        last: u64,
        drops_max: usize,
    ) -> Result<(Vec<DropRecord>, Option<DropPosition>), LeaderError> {
        let (mut page, mut next, mut reads) = (Vec::new(), from, 0);
        for entry in self.entries(&self.manifest().drops, from.step).await? {
            let DropPosition { step, skip } = next;
            let entry = StepDrops::decode(entry).map_err(|error| garbled(step, error))?;
            reads += entry.parts.len();
            let (drops, total) = self.drops_of_step(next, entry, drops_max - page.len()).await?;
            let end = skip.saturating_add(drops.len() as u64);
            page.extend(drops);
            next = if end < total {
                DropPosition { step, skip: end }
            } else {
                DropPosition { step: step + 1, skip: 0 }
            };
            if next.step > last || page.len() >= drops_max || reads >= READS_PER_PAGE {
                break;
            }
        }
        Ok((page, (next.step <= last).then_some(next)))
    }

    /// Up to `drops_max` drops of one step, and how many it has in all.
    async fn drops_of_step(
        &self,
        DropPosition { step, mut skip }: DropPosition,
        StepDrops { inline, parts }: StepDrops,
        drops_max: usize,
    ) -> Result<(Vec<DropRecord>, u64), LeaderError> {
        let mut drops = decode(step, &inline)?;
        let total = drops.len() as u64 + parts.iter().map(|part| part.drops).sum::<u64>();
        let (is_sorted, mut wanted) = (total <= SORTED_DROPS_MAX, &parts[..]);
        if !is_sorted {
            if let Some(past_inline) = skip.checked_sub(drops.len() as u64) {
                (drops, skip) = (Vec::new(), past_inline);
                while let Some((first, rest)) = wanted.split_first().filter(|(first, _)| first.drops <= skip)
                {
                    (wanted, skip) = (rest, skip - first.drops);
                }
            }
            let mut held = drops.len() as u64;
            let is_needed = |part: &&Part| {
                held += part.drops;
                held - part.drops < skip.saturating_add(drops_max as u64)
            };
            wanted = &wanted[..wanted.iter().take_while(is_needed).count()];
        }
        let mut read = std::pin::pin!(self.read_parts(step, wanted));
        while let Some(part) = read.try_next().await? {
            drops.extend(part);
        }
        if is_sorted {
            drops.sort_unstable();
        }
        let skip = skip.try_into().unwrap_or(usize::MAX);
        Ok((drops.into_iter().skip(skip).take(drops_max).collect(), total))
    }

    /// The records of each of `parts`, in turn.
    pub(super) fn read_parts(
        &self,
        step: u64,
        parts: &[Part],
    ) -> impl Stream<Item = Result<Vec<DropRecord>, LeaderError>> {
        let reads: Vec<_> = parts.iter().map(|part| self.read_part(step, part)).collect();
        stream::iter(reads).buffered(READS_AT_ONCE).map(move |bytes| decode(step, &bytes?))
    }

    async fn read_part(&self, step: u64, part: &Part) -> Result<Bytes, LeaderError> {
        let (file, range) = part
            .locate(&self.manifest().drop_logs)
            .ok_or_else(|| garbled(step, "a part of its drops is in no file"))?;
        let sources = self.inventory.sources(file);
        let read = self.leader.term.files.fetch_part(file, range, part.hash, &sources).await;
        read.map_err(|_| self.missing(file, &format!("some drops of step {step}")))
    }
}

pub(super) fn decode(step: u64, bytes: &[u8]) -> Result<Vec<DropRecord>, LeaderError> {
    read_drop_log(step, bytes).map_err(|error| garbled(step, error))
}
