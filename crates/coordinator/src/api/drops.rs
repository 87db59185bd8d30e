//! Reading the drop log, whose records lie on many hosts.
//!
//! Dropped and rerouted assignments share the log, and are listed apart.
//!
//! Invariants:
//! - Pages never overlap and leave nothing out, whatever their size.
//! - A step's drops are sorted by layer, token and expert. A step with too many to sort on every request is listed
//!   host by host, so that a page reads only the parts that it shows.

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use trimtab_balance::{DropRecord, LogRecord, RerouteRecord, decode_log};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::saved::drop_log::{Part, StepDrops};

use crate::api::leader::Leader;
use crate::api::reading::{SavedStep, garbled};
use crate::error::LeaderError;

const SORTED_DROPS_MAX: u64 = 1 << 20;
const READS_AT_ONCE: usize = 16;
/// Keeps a page quick when many hosts have each dropped a little.
const READS_PER_PAGE: usize = 4096;

/// A place in a job's drop log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DropPosition {
    /// The step.
    pub step: u64,
    /// How many of that step's listed records come before it.
    pub skip: u64,
}

/// A kind of record that can be listed.
pub trait Listed: Ord + Send + Sized {
    /// The record, if it is of this kind.
    fn pick(record: LogRecord) -> Option<Self>;
    /// How many of this kind a part holds.
    fn count(part: &Part) -> u64;
}

impl Listed for DropRecord {
    fn pick(record: LogRecord) -> Option<Self> {
        record.dropped()
    }

    fn count(part: &Part) -> u64 {
        part.drops
    }
}

impl Listed for RerouteRecord {
    fn pick(record: LogRecord) -> Option<Self> {
        record.rerouted()
    }

    fn count(part: &Part) -> u64 {
        part.rerouted
    }
}

impl Leader {
    /// A page of one kind of record of saved steps, from `from` to the end of step `last`: `drops_max` of them, or fewer.
    /// Also returns where the next page begins, if there is one.
    pub async fn drops<Record: Listed>(
        &self,
        id: &JobId,
        from: DropPosition,
        last: u64,
        drops_max: usize,
    ) -> Result<(Vec<Record>, Option<DropPosition>), LeaderError> {
        let read = |saved: SavedStep| async move { saved.drops(from, last, drops_max).await };
        self.read_history(id, last, read).await
    }
}

impl SavedStep {
    async fn drops<Record: Listed>(
        &self,
        from: DropPosition,
        last: u64,
        drops_max: usize,
    ) -> Result<(Vec<Record>, Option<DropPosition>), LeaderError> {
        let (mut page, mut next, mut reads) = (Vec::new(), from, 0);
        for entry in self.entries(&self.manifest().drops, from.step).await? {
            let DropPosition { step, skip } = next;
            let entry = StepDrops::decode(entry).map_err(|error| garbled(step, error))?;
            reads += entry.parts.len();
            let (drops, total) = self.drops_of_step::<Record>(next, entry, drops_max - page.len()).await?;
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
    async fn drops_of_step<Record: Listed>(
        &self,
        DropPosition { step, mut skip }: DropPosition,
        StepDrops { inline, mut parts }: StepDrops,
        drops_max: usize,
    ) -> Result<(Vec<Record>, u64), LeaderError> {
        let mut drops: Vec<Record> = decode(step, &inline)?.into_iter().filter_map(Record::pick).collect();
        parts.retain(|part| Record::count(part) > 0);
        let total = drops.len() as u64 + parts.iter().map(Record::count).sum::<u64>();
        let (is_sorted, mut wanted) = (total <= SORTED_DROPS_MAX, &parts[..]);
        if !is_sorted {
            if let Some(past_inline) = skip.checked_sub(drops.len() as u64) {
                (drops, skip) = (Vec::new(), past_inline);
                while let Some((first, rest)) =
                    wanted.split_first().filter(|(first, _)| Record::count(first) <= skip)
                {
                    (wanted, skip) = (rest, skip - Record::count(first));
                }
            }
            let mut held = drops.len() as u64;
            let is_needed = |part: &&Part| {
                held += Record::count(part);
                held - Record::count(part) < skip.saturating_add(drops_max as u64)
            };
            wanted = &wanted[..wanted.iter().take_while(is_needed).count()];
        }
        let mut read = std::pin::pin!(self.read_parts(step, wanted));
        while let Some(part) = read.try_next().await? {
            drops.extend(part.into_iter().filter_map(Record::pick));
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
    ) -> impl Stream<Item = Result<Vec<LogRecord>, LeaderError>> {
        let reads: Vec<_> = parts.iter().map(|part| self.read_part(step, part)).collect();
        stream::iter(reads).buffered(READS_AT_ONCE).map(move |bytes| decode(step, &bytes?))
    }

    async fn read_part(&self, step: u64, part: &Part) -> Result<Bytes, LeaderError> {
        let (file, range) = part
            .locate(&self.manifest().drop_logs)
            .ok_or_else(|| garbled(step, "a part of its drops is in no file"))?;
        let read = self.inventory.fetch_part(file, range, part.hash).await;
        read.map_err(|_| self.missing(file, &format!("some drops of step {step}")))
    }
}

pub(super) fn decode(step: u64, bytes: &[u8]) -> Result<Vec<LogRecord>, LeaderError> {
    decode_log(step, bytes).map_err(|error| garbled(step, error))
}
