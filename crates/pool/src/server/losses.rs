//! The newest loss of each job, for the queue.
//!
//! A leader has it in memory for the steps that it committed itself. Any other must be read from the hosts, which
//! is done once, for the newest few jobs, and never holds the queue up for long.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{JobView, Leader};

/// Each read asks every host what it holds of the job.
const READ_JOBS_MAX: usize = 16;
const WAIT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(30);
const CACHED_JOBS_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Losses(Mutex<BTreeMap<JobId, Reading>>);

struct Reading {
    /// Of the step that it is about.
    digest: Option<String>,
    started_at: Instant,
    loss: Option<f64>,
}

impl Losses {
    /// The training loss of the job's newest saved step, if it is at hand.
    pub(super) fn get(&self, view: &JobView) -> Option<f64> {
        let read = || self.0.lock().get(&view.id).filter(|reading| reading.digest == view.digest)?.loss;
        view.latest.as_ref().map(|record| record.loss).or_else(read)
    }

    /// Reads those that are not at hand, of `views`, which come newest first.
    pub(super) async fn fetch(self: &Arc<Self>, leader: &Leader, views: &[&JobView]) {
        let wanted = views
            .iter()
            .copied()
            .filter(|view| view.saved_step > 0 && view.latest.is_none())
            .take(READ_JOBS_MAX);
        let read = |view: &JobView| {
            let (losses, leader, view) = (self.clone(), leader.clone(), view.clone());
            tokio::spawn(async move {
                let records = leader.steps(&view.id, view.saved_step, 1).await.unwrap_or_default();
                if let Some(reading) = losses.0.lock().get_mut(&view.id).filter(|it| it.digest == view.digest)
                {
                    reading.loss = records.first().map(|record| record.loss);
                }
            })
        };
        let reads: Vec<_> = wanted.filter(|view| self.start_reading(view)).map(read).collect();
        let _ = tokio::time::timeout(WAIT, futures::future::join_all(reads)).await;
    }

    /// False if the loss is known, or was asked for lately.
    fn start_reading(&self, view: &JobView) -> bool {
        let mut readings = self.0.lock();
        let earlier = readings.get(&view.id).filter(|reading| reading.digest == view.digest);
        if earlier
            .is_some_and(|reading| reading.loss.is_some() || reading.started_at.elapsed() < RETRY_INTERVAL)
        {
            return false;
        }
        if readings.len() >= CACHED_JOBS_MAX {
            readings.pop_first();
        }
        let reading = Reading { digest: view.digest.clone(), started_at: Instant::now(), loss: None };
        readings.insert(view.id.clone(), reading);
        true
    }
}
