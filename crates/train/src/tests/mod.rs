//! Whole steps on meshes inside this process. A run on one host is the oracle for every other.

mod causality;
mod ledger;
mod same_result;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
pub(super) use ledger::Tamper;
use tempfile::TempDir;
use trimtab_collectives::Lane;
use trimtab_data::{Dataset, write_synthetic};
use trimtab_job::{Job, JobSpec};

use super::*;

/// Sizes that divide nothing evenly: 7 experts, 150 sequences in packs of 2, two waves of 38 and 37 packs, and a shared expert.
const JOB: &str = r#"
steps = 4
tokens_per_step = 1800
model = { layers = 2, hidden = 20, heads = 2, seq_len = 12, experts = 7, top_k = 2, expert_width = 24, shared_experts = 1 }
optimizer = { warmup_steps = 2, lr = 1e-2 }
balance = { capacity_factor = 1.0 }
exchange = { waves = 2 }
data = { path = "set by the test" }
eval = { every = 2, tokens = 600 }
"#;

struct Fixture {
    job: Arc<Job>,
    data: Arc<Dataset>,
    _folder: TempDir,
}

/// A step as the saver would see it.
struct Saved {
    record: StepRecord,
    ledger: Bytes,
    pieces: BTreeMap<u32, Bytes>,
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
        let overrides: Vec<String> = overrides.iter().map(|&text| text.to_owned()).collect();
        let job = Job::bind(JobSpec::parse(JOB, &overrides).unwrap(), &data).unwrap();
        Self { job: Arc::new(job), data: Arc::new(data), _folder: folder }
    }

    async fn start(&self, hosts: usize, threads: usize, from: Option<&Saved>) -> Cluster {
        let start = |lane: Lane| {
            // Any rank may read any piece.
            let read_here = |saved: &Saved| {
                let mine =
                    saved.pieces.iter().filter(|&(&piece, _)| piece as usize / 2 % hosts == lane.rank());
                (saved.record.step, mine.map(|(&piece, bytes)| (piece, bytes.clone())).collect())
            };
            let saved = from.map(read_here);
            Trainer::start(self.job.clone(), self.data.clone(), lane, threads, saved)
        };
        let trainers = try_join_all(Lane::in_process(hosts).await.into_iter().map(start)).await.unwrap();
        Cluster { job: self.job.clone(), trainers }
    }

    /// The digest of every step of a run on `hosts` one-thread hosts.
    async fn digests(&self, hosts: usize) -> Vec<String> {
        self.start(hosts, 1, None).await.finish().await
    }
}

impl Cluster {
    async fn step(&mut self) -> Result<Saved, TrainError> {
        let outputs = try_join_all(self.trainers.iter_mut().map(Trainer::step)).await?;
        assert!(outputs.iter().all(|output| output.summary == outputs[0].summary));
        let ids: Vec<String> = (0..outputs.len()).map(|rank| format!("h{rank}")).collect();
        let reports = outputs.iter().map(|output| output.report.clone()).collect();
        let (record, ledger) = close_books(&self.job, outputs[0].summary.clone(), &ids, reports)?;
        let pieces: BTreeMap<u32, Bytes> = (outputs.iter())
            .flat_map(|output| output.chunks.iter().map(|(index, bytes, _)| (*index, bytes.clone())))
            .collect();
        assert!(pieces.keys().copied().eq(0..Pieces::of(&self.job).count()));
        Ok(Saved { record, ledger, pieces })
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
    /// Covers the state, the ledger, and every figure of the record that must not depend on the hosts.
    fn digest(&self) -> String {
        let mut record = StepRecord { host_speed: BTreeMap::new(), bytes_sent: 0, ..self.record.clone() };
        record.seconds = Breakdown::default();
        for layer in &mut record.layers {
            (layer.host_load, layer.spilled) = Default::default();
        }
        let everything = postcard::to_stdvec(&(record, &self.ledger, &self.pieces)).unwrap();
        blake3::hash(&everything).to_hex()[..16].to_owned()
    }

    fn state_digest(&self) -> String {
        blake3::hash(&self.pieces.values().flatten().copied().collect::<Vec<u8>>()).to_hex()[..16].to_owned()
    }
}

#[tokio::test]
async fn loss_falls_and_the_record_adds_up() {
    let fixture = Fixture::new(&["steps=30", "eval.every=15", "balance.capacity_factor=1.25"]);
    let mut cluster = fixture.start(3, 1, None).await;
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
        assert!(record.busiest_host() < 1.05);
    }
}

#[tokio::test]
async fn every_rank_names_the_same_diverged_tensor_on_any_number_of_hosts() {
    let fixture = Fixture::new(&["optimizer.lr=1e12", "eval.every=100", "steps=20"]);
    let mut messages = Vec::new();
    for hosts in [1, 3, 9] {
        let mut cluster = fixture.start(hosts, 1, None).await;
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
async fn saved_pieces_decode_to_named_tensors_unless_one_is_missing_or_short() {
    let fixture = Fixture::new(&[]);
    let saved = fixture.start(2, 1, None).await.step().await.unwrap();
    let pieces: Vec<(u32, Bytes)> = saved.pieces.into_iter().collect();
    let tensors = named_tensors(&fixture.job, pieces.clone()).unwrap();
    let trained = tensors.iter().filter(|tensor| !tensor.name.ends_with("bias"));
    assert_eq!(
        trained.map(|tensor| tensor.values.len() as u64).sum::<u64>(),
        footprint(&fixture.job, 2).parameters
    );
    assert!(tensors.iter().any(|tensor| tensor.name == "model.layers.1.mlp.experts.6.down_proj.weight"));
    for victim in 0..pieces.len() {
        let (mut without, mut short) = (pieces.clone(), pieces.clone());
        without.remove(victim);
        short[victim].1 = short[victim].1.slice(4..);
        for damaged in [without, short] {
            assert!(matches!(named_tensors(&fixture.job, damaged), Err(TrainError::BadPiece(_))));
        }
    }
}

#[tokio::test]
async fn a_step_can_move_to_another_thread() {
    let mut trainer = Fixture::new(&[]).start(1, 1, None).await.trainers.remove(0);
    assert_eq!(tokio::spawn(async move { trainer.step().await }).await.unwrap().unwrap().step, 1);
}
