//! Stands in for a generation's steps. Rank 0 sleeps, and then puts every rank's files on the disks. A chunk has a few bytes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::sleep;
use trimtab_checkpoint::files::{File, FileClient, Kind, Peer};
use trimtab_checkpoint::saved::drop_log::StepDrops;
use trimtab_checkpoint::saved::pack_shards;
use trimtab_host::{Machine, ManifestWriter};
use trimtab_job::{LayerRecord, StepRecord};
use trimtab_protocol::vitals::FromHost;
use trimtab_protocol::{Assignment, Report, Role};

use crate::Crowd;

pub async fn take_part(
    crowd: Arc<Crowd>,
    assignment: Box<Assignment>,
    outbox: mpsc::UnboundedSender<FromHost>,
) {
    let Assignment { generation: id, role: Role { members, placement, rank, .. }, copyset, .. } =
        &*assignment;
    crowd.copysets.lock().insert(members[*rank].id.clone(), copyset.clone());
    if *rank > 0 {
        return;
    }
    crowd.generation.store(id.number, Relaxed);
    let files = FileClient::new(crowd.pipes.clone(), None);
    let mut writer = ManifestWriter::resume(&assignment, &files, Machine::REAL).await;
    let put = |owner: &Peer, file: &File| {
        for holder in crowd.copysets.lock().get(&owner.id).into_iter().flatten() {
            if let Some(disk) = crowd.disks.lock()[&holder.id].upgrade() {
                disk.0.lock().insert(file.id().to_string(), file.bytes().clone());
            }
        }
    };
    for step in assignment.saved_step + 1.. {
        sleep(crowd.step_time).await;
        let is_last = crowd.ending_generation.load(Relaxed) == id.number;
        if is_last {
            let _ = outbox.send(FromHost::Report(id.clone(), Report::LastStep(step)));
        }
        let (mut by_owner, mut hashes, mut shards) = (BTreeMap::<u32, Vec<_>>::new(), Vec::new(), Vec::new());
        for (index, &owner) in (0..).zip(&placement.owners) {
            let content = Bytes::from(format!("{step} {index}"));
            let hash = blake3::hash(&content);
            by_owner.entry(owner).or_default().push((index, content, hash));
            hashes.push((index, hash));
        }
        for (owner, chunks) in by_owner {
            let to_file =
                |content| File::new(id.job.clone(), step, id.number, Kind::Shard, content).after(step - 1);
            for (shard, file) in pack_shards(chunks, to_file).flatten() {
                put(&members[owner as usize], &file);
                shards.push(shard);
            }
        }
        let no_drops = StepDrops { inline: vec![0].into(), parts: Vec::new() };
        writer.add_step(record(&assignment, step), no_drops, hashes).expect("every chunk has an owner");
        let entry = writer.write(shards, Vec::new()).await;
        [&entry.records, &entry.drops, &entry.manifest].iter().for_each(|file| put(&members[0], file));
        let prepared =
            Report::Prepared { manifest: entry.manifest.id().clone(), records_json: entry.records_json };
        let _ = outbox.send(FromHost::Report(id.clone(), prepared));
        let _ = crowd.saved_step.subscribe().wait_for(|saved| *saved >= step).await;
        if is_last {
            return;
        }
    }
}

/// It has the size of a real one.
fn record(Role { job, members, .. }: &Role, step: u64) -> StepRecord {
    let hosts = || members.iter().map(|peer| peer.id.to_string());
    let layer = LayerRecord {
        demand: vec![100_000; job.spec.model.experts],
        host_load: hosts().map(|host| (host, 65_536)).collect(),
        ..LayerRecord::default()
    };
    StepRecord {
        step,
        saved_at: (crate::INLINE.unix_time_s)(),
        host_speed: hosts().map(|host| (host, 1.0)).collect(),
        layers: vec![layer; job.spec.model.layers],
        ..StepRecord::default()
    }
}
