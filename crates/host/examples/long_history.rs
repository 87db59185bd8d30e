//! Extends a paused job's history on the disks of a stopped pool, through the code that saves real steps.
//!
//! `bench/pool/history.py` runs it as `long_history JOB LAST_STEP STEPS_PER_FILE DISK DISK`. The disks hold the job's
//! manifest, and `STEPS_PER_FILE` is 0 for sealed files of the usual size.
//! The records are made up, for 4 million tokens a step on 128 hosts. The state stays that of the newest real step.

use std::{path::PathBuf, sync::Arc, time::Instant};

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{BlobStore, File, FileClient, FileId, Kind, LocalDisk, Peer};
use trimtab_checkpoint::saved::drop_log::StepDrops;
use trimtab_checkpoint::saved::{Manifest, Shard, history};
use trimtab_host::Machine;
use trimtab_host::ManifestWriter;
use trimtab_job::{Job, LayerRecord, StepRecord};
use trimtab_net::{Endpoint, InMemory, Secret};
use trimtab_protocol::{GenerationId, Head};

const TOKENS: u64 = 1 << 22;
const HOSTS: usize = 128;
const STEPS_PER_SAVE: u64 = 20;
/// Standard deviations. Sampling alone would give an expert's demand 0.8%.
const DEMAND_NOISE: f64 = 0.02;
const LOAD_NOISE: f64 = 0.01;
const BIAS_SPREAD_E4: f64 = 1000.0;
const BIAS_STEP_E4: f64 = 50.0;

/// Nearly normal numbers, which no compressor can foresee.
struct Noise(blake3::OutputReader);

impl Noise {
    fn take(&mut self, count: usize) -> Vec<f64> {
        let mut bytes = vec![0; 4 * count];
        self.0.fill(&mut bytes);
        bytes
            .chunks(4)
            .map(|four| (four.iter().map(|&it| f64::from(it)).sum::<f64>() - 510.0) / 147.8)
            .collect()
    }

    /// `count` numbers that add up to `total`.
    fn shares(&mut self, total: u64, count: usize, deviation: f64) -> Vec<u64> {
        let weights = Vec::from_iter(self.take(count).into_iter().map(|it| 1.0 + deviation * it));
        let scale = total as f64 / weights.iter().sum::<f64>();
        let mut shares = Vec::from_iter(weights.iter().map(|weight| (weight * scale) as u64));
        let rest = total - shares.iter().sum::<u64>();
        shares.iter_mut().take(rest as usize).for_each(|share| *share += 1);
        shares
    }
}

/// Turns `record` into that of the next step.
fn advance(record: &mut StepRecord, job: &Job, noise: &mut Noise) {
    let hosts = || (0..HOSTS).map(|host| format!("h{host}"));
    let (routed, draws) = (TOKENS * job.spec.model.top_k as u64, noise.take(8));
    (record.step, record.tokens) = (record.step + 1, TOKENS);
    record.saved_at += 1.1 + 0.05 * draws[0];
    record.loss = 2.0 + 20.0 / (record.step as f64 + 25.0).sqrt() + 0.01 * draws[1];
    record.heldout_loss = record.step.is_multiple_of(100).then_some(record.loss + 0.02);
    (record.gradient_norm, record.bytes_sent) = (0.3 + 0.03 * draws[2], (5.6e9 + 1e6 * draws[3]) as u64);
    let seconds = &mut record.seconds;
    for (part, draw) in
        [&mut seconds.dense, &mut seconds.experts, &mut seconds.exchange, &mut seconds.waiting]
            .into_iter()
            .zip(&draws[4..])
    {
        *part = (250_000.0 + 10_000.0 * draw).round() / 1e6;
    }
    record.host_speed = hosts()
        .zip(noise.take(HOSTS))
        .map(|(host, it)| (host, ((100.0 + 4.0 * it).round() / 100.0) as f32))
        .collect();
    for layer in &mut record.layers {
        let experts = layer.demand.len();
        let kept = 1.0 - (BIAS_STEP_E4 / BIAS_SPREAD_E4).powi(2) / 2.0;
        let walk = |(&bias, draw): (&i32, f64)| (f64::from(bias) * kept + BIAS_STEP_E4 * draw).round() as i32;
        *layer = LayerRecord {
            demand: noise.shares(routed, experts, DEMAND_NOISE),
            host_load: hosts().zip(noise.shares(routed, HOSTS, LOAD_NOISE)).collect(),
            bias_e4: layer.bias_e4.iter().zip(noise.take(experts)).map(walk).collect(),
            overridden: noise.shares(routed, 3, DEMAND_NOISE)[0],
            spilled: noise.shares(routed, 100, 0.2)[0],
            ..LayerRecord::default()
        };
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (id, last_step): (JobId, u64) = (arguments[0].parse()?, arguments[1].parse()?);
    let (steps_per_save, machine) = match arguments[2].parse()? {
        0 => (STEPS_PER_SAVE, Machine::REAL),
        steps_per_file => (steps_per_file, Machine { seal_bytes: 0, ..Machine::REAL }),
    };
    let own = Peer { id: "own".parse()?, address: "".into() };
    let open = |folder| BlobStore::new(own.id.clone(), Arc::new(LocalDisk::new(PathBuf::from(folder))));
    let disks = Vec::from_iter(arguments[3..].iter().map(open));
    let endpoint = Endpoint::new(Arc::new(InMemory::default()), Secret::generate(), false);
    let (client, copyset) = (FileClient::new(endpoint, Some(disks[0].clone())), [own.clone()]);
    let put = async |file: &File| {
        futures::future::try_join_all(disks.iter().map(|disk| disk.put(file, None))).await
    };

    let listed = Vec::from_iter(disks[0].listing(Some(&id)).await?.files.into_iter().map(|held| held.id));
    let newest = |kind| listed.iter().rfind(|file| file.kind == kind).ok_or("the disk lacks the job");
    let submission: serde_json::Value =
        serde_json::from_slice(client.fetch(newest(Kind::Submission)?, &copyset).await?.bytes())?;
    let job = Arc::new(serde_json::from_value::<Job>(submission["job"].clone())?);
    let manifest = Manifest::from_file(&client.fetch(newest(Kind::Manifest)?, &copyset).await?)?;
    let segment = client.fetch(&manifest.records.last().ok_or("no step is saved")?.file, &copyset).await?;
    let mut record: StepRecord =
        serde_json::from_slice(&history::entries(segment.bytes().clone()).last().ok_or("no record")?)?;
    let shards = manifest.shards.clone();
    let hashes =
        Vec::from_iter(shards.iter().flat_map(|shard| &shard.chunks).map(|chunk| (chunk.index, chunk.hash)));

    // A pause has raised the job's generation too.
    let generation = GenerationId { job: id, number: newest(Kind::Manifest)?.generation + 10 };
    let (mut saved_step, started) = (manifest.step, Instant::now());
    let head =
        Head { id: newest(Kind::Manifest)?.clone(), manifest, is_kept: false, open_segments: Vec::new() };
    let mut writer = ManifestWriter::new(&job, &generation, Some(&head), &copyset, &client, machine).await;
    let (mut noise, mut manifests) = (Noise(blake3::Hasher::new().finalize_xof()), Vec::<FileId>::new());
    let (mut json_bytes, mut json_records, mut slowest_seconds) = (0, 0, 0.0_f64);
    // Only a later save shows a leader that a step was committed, so one more is written.
    while saved_step <= last_step {
        let step = last_step.min(saved_step + steps_per_save).max(saved_step + 1);
        while record.step < step {
            advance(&mut record, &job, &mut noise);
            let no_drops = StepDrops { inline: vec![0].into(), parts: Vec::new() };
            writer.add_step(record.clone(), no_drops, hashes.clone())?;
        }
        let mut renamed = Vec::new();
        for Shard { file, chunks } in &shards {
            let mut name = file.clone();
            (name.step, name.generation) = (step, generation.number);
            renamed.push(Shard { file: name.after(saved_step), chunks: chunks.clone() });
            for disk in disks.iter().filter(|_| step + 2 * steps_per_save > last_step) {
                disk.link(file, &renamed[renamed.len() - 1].file).await?;
            }
        }
        let writing_since = Instant::now();
        let mut entry = writer.write(renamed, Vec::new()).await;
        slowest_seconds = slowest_seconds.max(writing_since.elapsed().as_secs_f64());
        for file in [&entry.records, &entry.drops, &entry.manifest] {
            put(file).await?;
        }
        if step > last_step {
            break;
        }
        json_bytes += entry.records_json.iter().map(|json| json.len()).sum::<usize>();
        json_records += entry.records_json.len();
        manifests.push(entry.manifest.id().clone());
        entry.absorbed.extend(manifests.drain(..manifests.len().saturating_sub(2)));
        for (disk, file) in disks.iter().flat_map(|disk| entry.absorbed.iter().map(move |file| (disk, file)))
        {
            disk.remove(file).await?;
        }
        saved_step = step;
    }
    let figures = serde_json::json!({
        "json_bytes_per_step": json_bytes / json_records.max(1),
        "manifest_bytes": manifests.last().map(|file| file.bytes),
        "slowest_seal_seconds": slowest_seconds,
        "writing_seconds": started.elapsed().as_secs_f64(),
    });
    println!("{figures}");
    Ok(())
}
