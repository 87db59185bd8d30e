//! What the fuzz targets share.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use trimtab_data::Dataset;
use trimtab_engine_native::NativeEngine;
use trimtab_job::Job;
use trimtab_train::{Checkpoint, Compute, StepOutput, TrainError, Trainer};

/// A saved step's checkpoint chunks, by number.
pub type SavedChunks = Vec<(u32, Bytes)>;

pub static DATA: LazyLock<Arc<Dataset>> = LazyLock::new(|| {
    let folder = format!("{}/target/data-{}", env!("CARGO_MANIFEST_DIR"), std::process::id());
    Arc::new(trimtab_data::write_synthetic(folder.as_ref(), 32, &[("a", 4000), ("b", 300)]).unwrap())
});

/// On a paused clock, so that timeouts cost nothing and only a true hang takes time.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap()
        .block_on(work)
}

/// The last of `steps` steps on one host.
pub fn train(job: &Job, saved: Option<(u64, SavedChunks)>, steps: u64) -> Result<StepOutput, TrainError> {
    block_on(async {
        let saved = saved.map(|(step, chunks)| Checkpoint::unguarded(step, chunks.into_iter().collect()));
        let mut trainer = Trainer::alone(
            Arc::new(NativeEngine::new(job.native())),
            Arc::new(job.clone()),
            DATA.clone(),
            Compute::default(),
            saved,
        )
        .await?;
        for _ in 1..steps {
            trainer.step().await?;
        }
        trainer.step().await
    })
}
