//! What a disk or an archive holds is refused or harmless, even if its hash had been made to match.
#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, history};
use trimtab_fuzz::{DATA, SavedChunks, train};
use trimtab_job::{Job, JobSpec};
use trimtab_train::read_drop_log;

/// A job for each controller, and the chunks of its first step.
static SAVED: LazyLock<[(Job, SavedChunks); 4]> = LazyLock::new(|| {
    ["steer", "pid", "quantile", "sign"].map(|controller| {
        let sets = [format!("balance.controller={controller}")];
        let spec = JobSpec::parse(include_str!("../seeds/job_file/small.toml"), &sets).unwrap();
        let job = Job::bind(spec, &DATA).unwrap();
        let output = train(&job, None, 1).unwrap();
        (job, output.chunks.into_iter().map(|(index, bytes, _)| (index, bytes)).collect())
    })
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, bytes @ ..] => manifest(bytes),
    [1, bytes @ ..] => history::entries(Bytes::copy_from_slice(bytes)).for_each(|entry| {
        drop(
            trimtab_checkpoint::saved::drop_log::StepDrops::decode(entry)
                .map(|step| read_drop_log(1, &step.inline)),
        )
    }),
    [2, bytes @ ..] => drop(FileId::parse(&String::from_utf8_lossy(bytes))),
    [3, job, chunk, low, high, bytes @ ..] =>
        shard(*job, *chunk, u16::from_le_bytes([*low, *high]).into(), bytes),
    _ => {}
});

fn manifest(bytes: &[u8]) {
    let file = File::new("j".parse().unwrap(), 1, 1, Kind::Manifest, Bytes::copy_from_slice(bytes));
    if let Ok(manifest) = Manifest::from_file(&file) {
        let _ = (manifest.digest(), manifest.earlier().count(), history::find(&manifest.records, 1));
        let _ = (history::to_merge(&manifest.records, &[Bytes::new()]), history::still_open(&manifest.drops));
    }
}

/// Writes `bytes` over one chunk, or with none cuts it short, and trains on.
fn shard(job: u8, chunk: u8, offset: usize, bytes: &[u8]) {
    let (job, mut chunks) = SAVED[usize::from(job) % SAVED.len()].clone();
    let chunk = usize::from(chunk) % chunks.len();
    let old = &chunks[chunk].1;
    let offset = offset % old.len();
    let rest = old.get(offset + bytes.len()..).filter(|_| !bytes.is_empty()).unwrap_or_default();
    chunks[chunk].1 = [&old[..offset], bytes, rest].concat().into();
    let _refused = train(&job, Some((1, chunks)), 2);
}
