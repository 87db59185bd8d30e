//! A job never shows as having gone back without saying that data was lost.

use trimtab_coordinator::Account;

use super::*;

impl Cluster {
    /// Stops everything the moment that a client has been told of a view that `is_seen`, and destroys every step.
    async fn lose_steps_once_seen(&mut self, job: Job, is_seen: impl Fn(&JobView) -> bool) {
        let leader = self.start_without_store(&[0, 1]).await;
        let mut changes = leader.changes();
        leader.submit(&id(), "ada", job).await.unwrap();
        while !is_seen(&leader.status(&id()).unwrap()) {
            changes.changed().await.unwrap();
        }
        leader.confirm().await.unwrap();
        self.stop().await;
        // A write that was under way may still end, under its final name.
        until(async || {
            let mut files = [self.files(0), self.files(1)].concat();
            files.retain(|path| path.extension().is_some_and(|kind| kind != "card"));
            files.iter().for_each(|path| drop(std::fs::remove_file(path)));
            files.is_empty()
        })
        .await;
    }

    /// Brings the disks back, with hosts that train nothing. Returns the reason of the first view that shows step 0.
    async fn reason_once_rebuilt(&mut self, leader: &Leader) -> String {
        let mut changes = leader.changes();
        for host in [0, 1] {
            self.start_odd_host(host, |config| config.info.threads = 0).await;
        }
        loop {
            match leader.status(&id()) {
                Ok(view) => return view.reason.filter(|_| view.saved_step == 0).unwrap_or_default(),
                Err(_) => tokio::time::timeout(TIMEOUT, changes.changed()).await.unwrap().unwrap(),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_was_seen_to_be_done_names_its_last_step() {
    let mut cluster = Cluster::new();
    cluster.lose_steps_once_seen(cluster.job(0), |view| view.state == JobState::Done).await;
    let leader = cluster.start_without_store(&[]).await;
    let reason = cluster.reason_once_rebuilt(&leader).await;
    assert!(reason.contains("data was lost: it had saved step 12"), "{reason}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_job_says_so_too_even_if_the_revisions_have_been_numbered_anew() {
    let mut cluster = Cluster::new();
    let mut job = cluster.job(0);
    job.spec.steps = 1_000_000;
    cluster.lose_steps_once_seen(job, |view| view.saved_step > 0).await;
    let leader = cluster.start_without_store(&[]).await;
    for user in (0..40).map(|number| format!("user{number}")) {
        leader.add_account(blake3::hash(user.as_bytes()), &Account { user, is_admin: false }).await.unwrap();
    }
    let reason = cluster.reason_once_rebuilt(&leader).await;
    assert!(reason.contains("data was lost: it had saved step"), "{reason}");
}
