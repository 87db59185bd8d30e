//! Archiving without being asked: after each kept step, and when a job ends.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use trimtab_runtime::coordinator::{JobView, Leader, Role};

use super::{Archive, ArchiveError};

const PASS_EVERY: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);

impl Archive {
    /// Keeps the archive current whenever this server leads. Training never waits for it.
    pub(crate) async fn keep_current(&self, role: watch::Receiver<Role>) {
        let mut archived_steps = BTreeMap::new();
        loop {
            let mut pause = PASS_EVERY;
            let role = role.borrow().clone();
            if let Role::Leading(leader) = role {
                for job in leader.jobs() {
                    let archived = archived_steps.entry(job.id.clone()).or_insert(0);
                    if let Err(error) = self.catch_up(&leader, &job, archived).await {
                        tracing::warn!(job = %job.id, "not archived: {error}");
                        pause = PAUSE_AFTER_FAILURE;
                    }
                }
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn catch_up(&self, leader: &Leader, job: &JobView, archived: &mut u64) -> Result<(), ArchiveError> {
        let keep_every = job.card.job.spec.save.keep_every;
        let last_kept = job.saved_step.checked_div(keep_every).map_or(0, |count| count * keep_every);
        let due = if job.state.has_ended() { job.saved_step } else { last_kept };
        if *archived < due {
            // Another server may have got further.
            *archived = self.newest_step(&job.id, &job.card).await?;
        }
        if *archived < due {
            *archived = self.store(leader, &job.id).await?.step;
            tracing::info!(job = %job.id, "archived step {archived}");
        }
        Ok(())
    }
}
