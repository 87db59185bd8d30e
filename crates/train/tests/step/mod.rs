//! Whole steps on meshes inside this process. A run on one host is the oracle for every other.

mod accounting;
mod bounds;
mod causality;
mod corruption;
mod cross_check;
mod dealing;
mod flipped_weight;
mod frozen;
mod golden;
mod hand_over;
mod heldout;
mod later_rules;
mod level_hosts;
mod lots;
mod lull;
mod overlap;
mod pipelines;
mod range;
mod replay;
mod rerouting;
mod rounding;
mod same_result;
mod whole_layers;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tempfile::TempDir;
use trimtab_balance::{DropReason, DropRecord, LogRecord, RerouteRecord};
use trimtab_data::{Dataset, DatasetWriter, write_synthetic};
use trimtab_engine_native::NativeEngine;
use trimtab_job::export::{ExportError, named_tensors};
use trimtab_job::placement::{Chunks, HostShape, MemoryPlan, Parallelism, Placement, footprint};
use trimtab_job::{Breakdown, Job, JobSpec, LayerRecord, StepRecord};
use trimtab_net::collectives::Communicator;

use super::*;

/// For data that is one endless conversation.
const WRAPPED: &str = "data.packing=wrapped";
/// Sizes that divide nothing evenly: 7 experts, 150 sequences in chunks of 2, two microbatches of 38 and 37 chunks, and a shared expert.
const JOB: &str = r#"
steps = 4
tokens_per_step = 1800
model = { layers = 2, hidden = 20, heads = 2, seq_len = 12, experts = 7, top_k = 2, expert_width = 24, shared_experts = 1 }
optimizer = { warmup_steps = 2, lr = 1e-2 }
balance = { capacity_factor = 1.0, overflow = "drop" }
parallelism = { microbatch_tokens = 900 }
data = { path = "set by the test" }
eval = { every = 2, tokens = 600 }
"#;

/// Four partitions of three microbatches each.
const PARTITIONS: [&str; 2] = ["parallelism.partition_tokens=450", "parallelism.microbatch_tokens=150"];

const LORA: &str = "lora.rank=3";

const REROUTE: &str = "balance.overflow='reroute'";

/// A lazy bias on the logits, with so little room that some assignments are rerouted.
const LAZY: [&str; 6] = [
    "model.family='mixtral'",
    "model.shared_experts=0",
    "balance.steer.logits=true",
    "balance.steer.slack=0.015",
    "balance.capacity_factor=1.02",
    REROUTE,
];

struct Fixture {
    job: Arc<Job>,
    /// The job that the groups are chosen for.
    planned: Arc<Job>,
    data: Arc<Dataset>,
    _folder: TempDir,
}

/// A step as the saver would see it.
struct Saved {
    record: StepRecord,
    drop_log: Bytes,
    chunks: BTreeMap<u32, Bytes>,
}

struct Cluster {
    job: Arc<Job>,
    trainers: Vec<Trainer>,
}

impl Fixture {
    /// The job above, with `--set` overrides.
    fn new(overrides: &[&str]) -> Self {
        let folder = TempDir::new().unwrap();
        let data = write_synthetic(folder.path(), 300, &[("prose", 240_000), ("code", 160_000)]).unwrap();
        Self::on(folder, data, overrides)
    }

    /// The same on data in which one token of every `period` has a loss.
    fn masked(period: usize, overrides: &[&str]) -> Self {
        let folder = TempDir::new().unwrap();
        let mut writer = DatasetWriter::create(folder.path(), 300, b"{}").unwrap();
        let token = |index| (trimtab_numerics::Random::new(0, "chat").bits(index as u64) % 300) as u32;
        let tokens = (0..400_000).map(|index| (token(index), index % period == 0));
        writer.add_conversations("chat", [Ok(tokens.collect())]).unwrap();
        Self::on(folder, writer.finish().unwrap(), &[overrides, &[WRAPPED]].concat())
    }

    /// The same on data that repeats one token.
    fn repetitive(overrides: &[&str]) -> Self {
        let folder = TempDir::new().unwrap();
        let mut writer = DatasetWriter::create(folder.path(), 300, b"{}").unwrap();
        writer.add_conversations("one", [Ok(vec![(7, true); 400_000])]).unwrap();
        Self::on(folder, writer.finish().unwrap(), &[overrides, &[WRAPPED]].concat())
    }

    fn on(folder: TempDir, data: Dataset, overrides: &[&str]) -> Self {
        let overrides: Vec<String> = overrides.iter().map(|&text| text.to_owned()).collect();
        let job = Arc::new(Job::bind(JobSpec::parse(JOB, &overrides).unwrap(), &data).unwrap());
        // The planner avoids small groups for a job that drops much. The step must be right in them all the same.
        let mut planned = Job::clone(&job);
        planned.spec.balance.capacity_factor = f64::INFINITY;
        Self { job, planned: Arc::new(planned), data: Arc::new(data), _folder: folder }
    }

    /// Has the groups chosen as in a pool, with regard to the job's drops.
    fn planned_for_drops(self) -> Self {
        Self { planned: self.job.clone(), ..self }
    }

    /// With no `threads`, each host computes inside its own future.
    async fn start(&self, hosts: usize, threads: usize, from: Option<&Saved>) -> Cluster {
        self.start_on(HostShape::uniform(hosts, 3, threads.max(1) as u32), threads, from).await
    }

    async fn start_on(&self, hosts: Vec<HostShape>, threads: usize, from: Option<&Saved>) -> Cluster {
        let mut placement = Placement::fresh(&self.planned, hosts);
        // The planner would give most of these tiny models fewer stages, to keep their hosts level.
        if let Some(stages) = self.job.spec.parallelism.pipeline_stages {
            (placement.parallelism.pipeline_stages, placement.parallelism.stage_load_max) =
                (stages, f64::INFINITY);
        }
        if self.job.spec.parallelism.whole_layers == Some(true) {
            let mut plans =
                Parallelism::candidates(&self.planned, &placement.hosts).into_iter().map(|it| it.parallelism);
            placement.parallelism =
                plans.find(Parallelism::has_whole_layers).unwrap_or(placement.parallelism);
        }
        self.start_with(placement, threads, from).await
    }

    async fn start_with(&self, placement: Placement, threads: usize, from: Option<&Saved>) -> Cluster {
        let communicators = Communicator::in_process(placement.hosts.len()).await;
        let placement = Arc::new(placement);
        let start = |communicator| {
            let saved = from.map(|saved| Checkpoint::unguarded(saved.record.step, saved.chunks.clone()));
            let compute = Compute { threads, shared_macs_min: 0, ..Compute::default() };
            Trainer::start(
                Arc::new(NativeEngine::new(self.job.native())),
                self.job.clone(),
                self.data.clone(),
                communicator,
                placement.clone(),
                compute,
                saved.into(),
            )
        };
        let trainers = try_join_all(communicators.into_iter().map(start)).await.unwrap();
        Cluster { job: self.job.clone(), trainers }
    }

    /// The state after the job's last step.
    async fn last_step(&self, hosts: usize) -> Saved {
        let mut cluster = self.start(hosts, 0, None).await;
        for _ in 1..self.job.spec.steps {
            cluster.step().await.unwrap();
        }
        cluster.step().await.unwrap()
    }

    /// The digest of every step of a run on `hosts` hosts.
    async fn digests(&self, hosts: usize) -> Vec<String> {
        self.start(hosts, 0, None).await.finish().await
    }
}

impl Cluster {
    async fn step(&mut self) -> Result<Saved, TrainError> {
        let outputs = try_join_all(self.trainers.iter_mut().map(Trainer::step)).await?;
        self.save(outputs)
    }

    /// `outputs` is by rank.
    fn save(&self, outputs: Vec<StepOutput>) -> Result<Saved, TrainError> {
        assert!(outputs.iter().all(|output| output.summary == outputs[0].summary));
        let ids: Vec<String> = (0..outputs.len()).map(|rank| format!("h{rank}")).collect();
        let reports = outputs.iter().map(|output| output.report.clone()).collect();
        let (record, drop_log) = check_step(&self.job, outputs[0].summary.clone(), &ids, reports)?;
        let chunks: BTreeMap<u32, Bytes> = (outputs.iter())
            .flat_map(|output| output.chunks.iter().map(|(index, bytes, _)| (*index, bytes.clone())))
            .collect();
        assert!(chunks.keys().copied().eq(0..Chunks::of(&self.job).count()));
        Ok(Saved { record, drop_log, chunks })
    }

    /// Every host's accounts of the next step's pass, which changes no state. `change` may alter a sequence's inputs.
    async fn rehearse(
        &mut self,
        change: impl Fn(usize, &mut [u32]) + Sync,
    ) -> Vec<crate::accounting::Accounts> {
        let rehearse = async |trainer: &mut Trainer| {
            let (peers, step) = (trainer.peers.next_pass(), trainer.last_step() + 1);
            let read = |index| {
                let mut sequence = trainer.batches.read(step, index)?;
                change(index, &mut sequence.tokens[..trainer.layout.seq_len]);
                Ok(sequence)
            };
            let training = Some(trainer.pass_key(0, trainer.expert_capacity()));
            trainer
                .pass(peers, trainer.layout, &read, pass::Purpose { training, ..Default::default() })
                .await
                .unwrap()
                .0
        };
        join_all(self.trainers.iter_mut().map(rehearse)).await
    }

    /// Takes the job's remaining steps, and returns their digests.
    async fn finish(mut self) -> Vec<String> {
        let mut digests = Vec::new();
        while self.trainers[0].last_step() < self.job.spec.steps {
            digests.push(self.step().await.unwrap().digest());
        }
        digests
    }
}

impl Saved {
    /// Covers the state, the drop log, and every figure of the record that must not depend on the hosts.
    fn digest(&self) -> String {
        let mut record = StepRecord { host_speed: BTreeMap::new(), bytes_sent: 0, ..self.record.clone() };
        record.seconds = Breakdown::default();
        for layer in &mut record.layers {
            (layer.host_load, layer.spilled) = Default::default();
        }
        let everything = postcard::to_stdvec(&(record, &self.drop_log, &self.chunks)).unwrap();
        blake3::hash(&everything).to_hex()[..16].to_owned()
    }

    fn state_digest(&self) -> String {
        blake3::hash(&self.chunks.values().flatten().copied().collect::<Vec<u8>>()).to_hex()[..16].to_owned()
    }
}

/// The batch's tokens in canonical order.
fn canonical_order(job: &Job) -> Vec<usize> {
    let layout = job.batch_layout();
    let round = |token: usize| {
        (0..layout.rounds).position(|round| {
            layout.round_positions(token / layout.seq_len, round).contains(&(token % layout.seq_len))
        })
    };
    let mut tokens: Vec<usize> = (0..layout.tokens()).collect();
    tokens.sort_by_key(|&token| (layout.microbatch_of(token / layout.seq_len), round(token).unwrap()));
    tokens
}

#[tokio::test]
async fn loss_falls_and_the_record_adds_up() {
    let fixture = Fixture::new(&["steps=30", "eval.every=15", "balance.capacity_factor=1.25"]);
    let mut cluster = fixture.start(3, 0, None).await;
    let mut records = Vec::new();
    for _ in 0..30 {
        records.push(cluster.step().await.unwrap().record);
    }
    assert!(records[29].loss < records[0].loss - 0.5, "{} to {}", records[0].loss, records[29].loss);
    assert!((records[29].heldout_loss.unwrap() - records[29].loss).abs() < 0.5);
    for record in &records {
        assert_eq!(record.heldout_loss.is_some(), record.step % 15 == 0);
        assert_eq!(record.sources.values().map(|source| source.tokens).sum::<u64>(), record.tokens);
        assert_eq!(record.sources.values().map(|source| source.dropped).sum::<u64>(), record.dropped());
        for layer in &record.layers {
            assert_eq!(layer.host_load.values().sum::<u64>() + layer.dropped, 2 * record.tokens);
        }
        assert!(record.busiest_host_in_a_layer() < 1.05);
    }
}

#[tokio::test]
async fn every_rank_names_the_same_diverged_tensor_on_any_number_of_hosts() {
    let fixture = Fixture::new(&["optimizer.lr=1e12", "eval.every=100", "steps=20"]);
    let mut messages = Vec::new();
    for hosts in [1, 3, 9] {
        let mut cluster = fixture.start(hosts, 0, None).await;
        let until_error = async |trainer: &mut Trainer| loop {
            if let Err(error) = trainer.step().await {
                assert!(matches!(error, TrainError::Diverged { step: 2..20, .. }), "{error}");
                break error.to_string();
            }
        };
        messages.extend(join_all(cluster.trainers.iter_mut().map(until_error)).await);
    }
    assert!(messages.iter().all(|message| *message == messages[0]), "{messages:#?}");
}

#[tokio::test]
async fn saved_chunks_decode_to_named_tensors_unless_one_is_missing_or_short() {
    let fixture = Fixture::new(&[]);
    let saved = fixture.start(2, 0, None).await.step().await.unwrap();
    let chunks = saved.chunks;
    let tensors = named_tensors(&fixture.job, &chunks).unwrap();
    let trained = tensors.iter().filter(|tensor| !tensor.name.ends_with("bias"));
    assert_eq!(
        trained.map(|tensor| tensor.values.len() as u64).sum::<u64>(),
        footprint(&fixture.job, 2).parameters
    );
    assert!(tensors.iter().any(|tensor| tensor.name == "model.layers.1.mlp.experts.6.down_proj.weight"));
    for victim in 0..chunks.len() as u32 {
        let (mut without, mut short) = (chunks.clone(), chunks.clone());
        without.remove(&victim);
        short.insert(victim, chunks[&victim].slice(4..));
        for damaged in [without, short] {
            assert!(matches!(named_tensors(&fixture.job, &damaged), Err(ExportError::BadChunk(_))));
        }
    }
}

#[tokio::test]
async fn a_step_can_move_to_another_thread() {
    let mut trainer = Fixture::new(&[]).start(1, 0, None).await.trainers.remove(0);
    assert_eq!(tokio::spawn(async move { trainer.step().await }).await.unwrap().unwrap().step, 1);
}
