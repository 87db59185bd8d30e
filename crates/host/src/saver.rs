//! Saving one step, on every host at once:
//!
//! 1. Each host makes its chunks durable on its whole copyset.
//! 2. Their acknowledgements travel up a tree to rank 0.
//! 3. Rank 0 checks the books, and makes the record, the ledger and the manifest durable.
//! 4. The coordinator swaps the job's record. That, and nothing else, makes the step exist.
//! 5. The commit ack travels down the tree.
//!
//! Invariant: no file of a step is written before the commit ack for the step before it has come. Every
//! file therefore proves a commit, which is how a lost store is rebuilt.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use trimtab_checkpoint::files::{BlobStoreError, File, FileError, FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::{ChangedChunk, HashedChunk, Shard, pack_shards};
use trimtab_collectives::Communicator;

use super::{
    Host,
    generation::{Line, blame, link_fault, train_fault},
    manifest_writer::ManifestWriter,
    retention::Retention,
};
use trimtab_protocol::{Assignment, CommitAck, Fault, Report};
use trimtab_train as train;
use trimtab_train::{Chunks, HostReport, StepOutput, StepSummary};

/// Buffers of ever new sizes, such as history's, pile up in an allocator that keeps freed memory. Counted in steps,
/// since a step pays to get its own back.
const RELEASE_MEMORY_EVERY_STEPS: u64 = 256;
/// Enough to keep the disks and the link busy while the next shard is packed. This times a shard's size is all the
/// extra memory that saving takes, here and on each partner.
const SHARDS_IN_FLIGHT: usize = 4;

/// One host's word that its part of a step is durable.
#[derive(Serialize, Deserialize)]
struct Acknowledgement {
    step: u64,
    shards: Vec<Shard>,
    report: HostReport,
}

pub(super) struct Saver<'a> {
    host: &'a Host,
    assignment: &'a Assignment,
    communicator: Communicator,
    retention: Retention,
    /// On rank 0 alone.
    manifest_writer: Option<ManifestWriter>,
}

impl<'a> Saver<'a> {
    pub async fn start(host: &'a Host, assignment: &'a Assignment, communicator: Communicator) -> Self {
        let manifest_writer = match assignment.rank {
            0 => Some(ManifestWriter::resume(assignment, &host.files).await),
            _ => None,
        };
        Self { host, assignment, communicator, retention: Retention::default(), manifest_writer }
    }

    /// Returns once the step is committed.
    pub async fn save(&mut self, output: StepOutput, line: &mut Line) -> Result<CommitAck, Fault> {
        let Assignment { members, .. } = self.assignment;
        let StepOutput { step, chunks, summary, report } = output;
        tracing::debug!(target: "phase", step, phase = "write");
        let shards = self.write_shards(step, chunks).await?;
        shards.iter().for_each(|shard| self.retire_state(&shard.file));

        let acknowledgement = encode(&Acknowledgement { step, shards, report });
        let gathered =
            self.communicator.gather(acknowledgement).await.map_err(|error| link_fault(members, &error))?;
        let commit_ack = match gathered {
            Some(acknowledgements) => encode(&self.commit(step, summary, &acknowledgements, line).await?),
            None => Bytes::new(),
        };
        let commit_ack: CommitAck = decode(
            &self.communicator.broadcast(commit_ack).await.map_err(|error| link_fault(members, &error))?,
        )?;
        if commit_ack.step != step {
            return Err(Fault::Refused(format!(
                "step {step} got the commit ack of step {}",
                commit_ack.step
            )));
        }
        Ok(commit_ack)
    }

    /// Removes what no saved or pinned step needs any more. The repairer clears whatever this misses.
    pub async fn collect(&mut self, commit_ack: &CommitAck) {
        if commit_ack.step.is_multiple_of(RELEASE_MEMORY_EVERY_STEPS) {
            (self.host.config.platform.release_memory)();
        }
        let expired = self.retention.expire(commit_ack.step, &commit_ack.pinned);
        if !expired.is_empty() {
            join_all(
                self.assignment.copyset.iter().map(|peer| self.host.files.remove(peer, expired.clone())),
            )
            .await;
        }
    }

    async fn commit(
        &mut self,
        step: u64,
        summary: StepSummary,
        acknowledgements: &[Bytes],
        line: &mut Line,
    ) -> Result<CommitAck, Fault> {
        let Assignment { job, members, .. } = self.assignment;
        let (mut shards, mut reports) = (Vec::new(), Vec::new());
        for bytes in acknowledgements {
            let acknowledgement: Acknowledgement = decode(bytes)?;
            if acknowledgement.step != step {
                return Err(Fault::Refused(format!(
                    "a host acknowledged step {}, not {step}",
                    acknowledgement.step
                )));
            }
            shards.extend(acknowledgement.shards);
            reports.push(acknowledgement.report);
        }
        let ids: Vec<String> = members.iter().map(|member| member.id.to_string()).collect();
        // This sorts every drop of the whole job, which may be millions, and heartbeats must go on meanwhile.
        let job = job.clone();
        let closing = async move { train::close_books(&job, summary, &ids, reports) };
        let closed = self.host.config.platform.compute(closing).await;
        let closed = closed.map_err(|crash| blame(self.host, crash))?;
        let (mut record, ledger) = closed.map_err(|error| train_fault(members, error))?;
        record.saved_at = (self.host.config.platform.unix_time_s)();
        let entry =
            self.manifest_writer.as_mut().expect("only rank 0 gathers").write(record, &ledger, shards)?;

        // The manifest comes last: beside one whose history is missing, a new leader cannot tell an unfinished step
        // from a committed one that absent hosts hold, and must wait for hosts that may be gone for good.
        try_join_all([&entry.records, &entry.ledgers].map(|file| self.put(file))).await?;
        self.put(&entry.manifest).await?;
        self.retire_state(entry.manifest.id());
        for file in entry.absorbed {
            self.retention.retire(file, step - 1);
        }

        tracing::debug!(target: "phase", step, phase = "commit");
        line.report(Report::Prepared {
            manifest: entry.manifest.id().clone(),
            record_json: entry.record_json,
        })
        .await;
        // The coordinator answers or ends the generation, and a silent coordinator ends it too.
        line.commit_acks.recv().await.ok_or_else(|| Fault::Refused("the generation has ended".into()))
    }

    async fn write_shards(&self, step: u64, chunks: Vec<HashedChunk>) -> Result<Vec<Shard>, Fault> {
        let Assignment { generation, job, .. } = self.assignment;
        let to_file =
            |content| File::new(generation.job.clone(), step, generation.number, Kind::Shard, content);
        let write = |packed: Result<(Shard, File), ChangedChunk>| async move {
            let (shard, file) = packed.map_err(|ChangedChunk(index)| {
                let chunk = Chunks::of(job).describe(index);
                self.corrupt(format!("the snapshot of {chunk}"))
            })?;
            // The benchmark's build, which shows what saving costs, keeps only records and manifests.
            if !cfg!(feature = "no-save") {
                self.put(&file).await?;
            }
            Ok(shard)
        };
        stream::iter(pack_shards(chunks, to_file)).map(write).buffered(SHARDS_IN_FLIGHT).try_collect().await
    }

    fn corrupt(&self, what: String) -> Fault {
        Fault::Corrupt(self.host.config.info.peer.id.clone(), what)
    }

    /// Shared access, so that several files can be in flight.
    fn put<'b>(&self, file: &'b File) -> impl Future<Output = Result<(), Fault>> + use<'a, 'b> {
        let (files, copyset) = (&self.host.files, &self.assignment.copyset);
        let copyset = if planted(Bug::CommitBeforeSecondCopy) { &copyset[..1] } else { &copyset[..] };
        let damaged = self.corrupt("a file on its way to another host".into());
        async move {
            try_join_all(copyset.iter().map(|peer| files.put(peer, file))).await.map(drop).map_err(|error| {
                match error {
                    FileError::Unreachable(host, _) => Fault::Cut(host),
                    FileError::Refused(host, error @ BlobStoreError::Disk(_)) => {
                        Fault::Disk(host, error.to_string())
                    }
                    FileError::Refused(_, BlobStoreError::Damaged) => damaged,
                    other => Fault::Refused(other.to_string()),
                }
            })
        }
    }

    /// A step's state outlives it by one step, so that `verify` can recompute the next from it.
    fn retire_state(&mut self, file: &FileId) {
        let step = file.step;
        if !self.assignment.job.spec.save.keeps(step) {
            self.retention.retire(file.clone(), step + 1);
        }
    }
}

fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("plain data always encodes").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Fault> {
    postcard::from_bytes(bytes)
        .map_err(|error| Fault::Refused(format!("a message about saving is garbled: {error}")))
}
