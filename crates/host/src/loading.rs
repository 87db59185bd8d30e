//! Reading the chunks that a host owns from the saved step.
//!
//! Invariant: a file that repair is bringing to this host's disk is not fetched a second time, unless such files stop arriving.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use trimtab_checkpoint::files::{FileError, FileId, Source};
use trimtab_job::Job;
use trimtab_protocol::{Assignment, Fault};
use trimtab_train::{LateChunks, Resident};

use crate::Host;
use crate::chunk_reader::{ChunkReader, ReadError};
use crate::faults::crash_fault;

/// A host with more threads reads a chunk on each.
const READS_AT_ONCE_MIN: usize = 4;
/// Less than this is fetched in about the time that it would be waited for.
const AWAITED_BYTES_MIN: u64 = 16 << 20;
const ARRIVALS_POLL: Duration = Duration::from_millis(100);
/// The wait for one more file, beside the time that the longest takes on a slow link.
const ARRIVAL_WAIT_MAX: Duration = Duration::from_secs(1);
const SLOW_BYTES_PER_MICROSECOND: u64 = 25;
/// A host that only waits shows no progress, and after a minute of that the leader would see a deadlock.
const CHUNK_WAIT_MAX: Duration = Duration::from_secs(30);

/// Reads the chunks of `sources` into `resident`, apart from those that it has as they were saved. If the generation ends
/// meanwhile, the next one finds them there.
pub(super) async fn load(
    host: &Host,
    job: &Arc<Job>,
    sources: impl Stream<Item = Source>,
    resident: &Resident,
) -> Result<(), Fault> {
    let reader = &ChunkReader::new(host.files.clone(), host.config.machine.platform, job.clone());
    let read = |source @ Source { index, .. }| async move {
        reader.read(source, resident.get(index)).await.map(|chunk| resident.insert(index, chunk))
    };
    read_all(host, sources.map(read)).await
}

/// Reads the chunks of which a successor has inherited only the working copies, beside its first step.
pub(super) async fn deliver(
    host: &Host,
    assignment: &Assignment,
    late: Arc<LateChunks>,
) -> Result<(), Fault> {
    let platform = host.config.machine.platform;
    let (reader, late) = (&ChunkReader::new(host.files.clone(), platform, assignment.job.clone()), &late);
    let read = |source @ Source { index, hash, .. }| async move {
        let (chunk, late) = (reader.read(source, None).await?, late.clone());
        tracing::debug!(target: "hand_over", stage = "has read");
        Ok(platform.compute(async move { late.deliver(index, &chunk, hash) }).await?)
    };
    read_all(host, as_they_arrive(host, assignment, |chunk| late.contains(chunk)).map(read)).await
}

async fn read_all(
    host: &Host,
    reads: impl Stream<Item = impl Future<Output = Result<(), ReadError>>>,
) -> Result<(), Fault> {
    let chunks = reads.buffer_unordered(host.config.info.threads.max(READS_AT_ONCE_MIN));
    chunks.try_collect().await.map_err(|error| match error {
        ReadError::File(_, FileError::Unreachable(host, _)) => Fault::Cut(host),
        ReadError::Crashed(crash) => crash_fault(crash),
        other => Fault::Unreadable(other.to_string()),
    })
}

/// Yields the source of each `wanted` chunk once none of its files is on its way here.
pub(super) fn as_they_arrive<'a>(
    host: &'a Host,
    assignment: &'a Assignment,
    wanted: impl Fn(u32) -> bool,
) -> stream::BoxStream<'a, Source> {
    let own = &host.config.info.peer;
    let with_awaited_files = |source: &Source| {
        let (mut source, mut files) = (source.clone(), Vec::new());
        let will_hold = assignment.log_holders.get(&source.index).is_some_and(|it| it.contains(own));
        for extent in source.extents_mut().filter(|it| will_hold && !it.holders.contains(own)) {
            extent.holders.insert(0, own.clone());
            files.push(extent.file.clone());
        }
        (source, files)
    };
    let waiting = assignment.sources.iter().filter(|it| wanted(it.index)).map(with_awaited_files).collect();
    let list = || host.files.names(own, Some(&assignment.generation.job)).map(Result::unwrap_or_default);
    let next =
        move |mut waiting: Waiting| async move { Some((stream::iter(waiting.next(list).await?), waiting)) };
    stream::unfold(Waiting(waiting), next).flatten().boxed()
}

/// Sources, each with the files that it waits for.
struct Waiting(Vec<(Source, Vec<FileId>)>);

impl Waiting {
    /// `list` names the files that are here.
    async fn next<Names: Future<Output = Vec<FileId>>>(
        &mut self,
        list: impl Fn() -> Names,
    ) -> Option<Vec<Source>> {
        let (began, mut arrived_at) = (Instant::now(), Instant::now());
        while !self.0.is_empty() {
            let awaited = BTreeSet::from_iter(self.0.iter().flat_map(|(_, files)| files));
            let (bytes, longest) =
                awaited.iter().fold((0, 0), |(sum, max), it| (sum + it.bytes, it.bytes.max(max)));
            let patience = ARRIVAL_WAIT_MAX + Duration::from_micros(longest / SLOW_BYTES_PER_MICROSECOND);
            let waits = bytes >= AWAITED_BYTES_MIN
                && arrived_at.elapsed() < patience
                && began.elapsed() < CHUNK_WAIT_MAX;
            let ready = self.0.extract_if(.., |(_, files)| files.is_empty() || !waits);
            let ready = Vec::from_iter(ready.map(|(source, _)| source));
            if !ready.is_empty() {
                tracing::debug!(chunks = ready.len(), awaited_bytes = bytes, waits, "reading");
                return Some(ready);
            }
            sleep(ARRIVALS_POLL).await;
            let here = BTreeSet::from_iter(timeout(patience, list()).await.unwrap_or_default());
            for (_, files) in &mut self.0 {
                if files.extract_if(.., |file| here.contains(file)).count() > 0 {
                    arrived_at = Instant::now();
                }
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::files::Kind;

    use super::*;

    /// The file of chunk n comes after n times 500 ms, except for the last of four. Returns when which chunks are read.
    async fn reads(file_bytes: u64) -> Vec<(u128, Vec<u32>)> {
        let source = |chunk| Source::initial(&"j".parse().unwrap(), chunk, Vec::new());
        let file =
            |chunk| source(0).snapshot.file.sibling(Kind::Shard, file_bytes, blake3::hash(&[chunk as u8]));
        let mut waiting = Waiting((1..=4).map(|chunk| (source(chunk), vec![file(chunk)])).collect());
        let (began, mut reads) = (Instant::now(), Vec::new());
        let list = || async {
            (1..=3).filter(|it| began.elapsed().as_millis() as u32 >= 500 * it).map(file).collect()
        };
        while let Some(ready) = waiting.next(list).await {
            reads.push((began.elapsed().as_millis(), ready.iter().map(|it| it.index).collect()));
        }
        reads
    }

    #[tokio::test(start_paused = true)]
    async fn large_files_are_awaited_for_as_long_as_they_keep_coming() {
        assert_eq!(
            reads(25_000_000).await,
            [(500, vec![1]), (1000, vec![2]), (1500, vec![3]), (3500, vec![4])]
        );
        assert_eq!(reads(4 << 30).await[3], (31_500, vec![4]));
        assert_eq!(reads(1000).await, [(0, vec![1, 2, 3, 4])]);
    }
}
