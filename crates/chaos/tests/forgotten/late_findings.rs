//! A leader finds out that its records are old after it has taken a view, and before it has confirmed that view.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::time::{Instant, sleep};

use super::*;

/// Longer than a lease lasts.
const STANDSTILL: Duration = Duration::from_secs(4);

#[test]
fn a_woken_leader_that_reads_its_successors_revisions_before_it_renews_its_lease_confirms_no_old_view() {
    run(HOSTS, &[], |cluster| {
        // A driver would wait to publish a revision, and so keep the repairer from reading any.
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(LIMIT_MS);
        let has_begun = Arc::new(AtomicBool::new(false));
        let begins = has_begun.clone();
        let answer = cluster.begin_request(move |leader: Leader| {
            begins.store(true, Relaxed);
            async move {
                let mut awake_at = Instant::now();
                while std::mem::replace(&mut awake_at, Instant::now()).elapsed() < STANDSTILL {
                    sleep(Duration::from_millis(1)).await;
                }
                let view = leader.status(&id("job"))?;
                // A slow request, during which the leader could renew its lease and rebuild the store.
                sleep(Duration::from_millis(LIMIT_MS / 2)).await;
                Ok(view.state)
            }
        });
        cluster.poll_until("the request begins", 1, |_| has_begun.load(Relaxed));
        cluster.give_up_request();
        let (leader, layout) = (cluster.leader(), cluster.layout());
        cluster.disrupt(&[leader], Disruption::Freeze);
        cluster.wait(100);
        let backup = store(cluster);
        assert!(order(cluster, "job", DesiredState::Cancel));

        cluster.disrupt(&Vec::from_iter(layout.servers().filter(|it| *it != leader)), Disruption::Kill);
        cluster.wait(100);
        cluster.replace_files(layout.store().start, backup);
        cluster.revive(leader);
        // The hosts return, and their revisions are read, while the first renewal waits for its answer.
        cluster.hold_next_swap("leader")();
        cluster.wait(LIMIT_MS);
        assert_eq!(*answer.lock(), None, "a client was told that after the job was cancelled");
        assert_eq!(state(cluster, "job"), Ok(JobState::Cancelled));
    });
}

/// A leader is cut off together with its store, so its lease never lapses, and the hosts serve one with another store. The
/// simulator has a single store, so the rival's part is played first.
#[test]
fn a_view_is_not_confirmed_once_returning_hosts_have_shown_it_to_be_old() {
    run(HOSTS, &[], |cluster| {
        let hosts = Vec::from_iter(0..HOSTS);
        let disks = |cluster: &Scripted<'_>| Vec::from_iter(hosts.iter().map(|&host| cluster.files(host)));
        assert!(order(cluster, "job", DesiredState::Pause));
        cluster.wait(LIMIT_MS);
        let (before, own_store) = (disks(cluster), store(cluster));
        for wish in [DesiredState::Run, DesiredState::Pause, DesiredState::Run, DesiredState::Cancel] {
            assert!(order(cluster, "job", wish));
            restart_all_but(cluster, &[]);
        }
        let after = disks(cluster);
        crash(cluster, own_store);
        before.into_iter().enumerate().for_each(|(host, files)| cluster.replace_files(host, files));
        start_all_but(cluster, &[]);
        assert_eq!(state(cluster, "job"), Ok(JobState::Paused));
        cluster.disrupt(&hosts, Disruption::Kill);
        after.into_iter().enumerate().for_each(|(host, files)| cluster.replace_files(host, files));
        cluster.wait(100);

        let is_confirmed = cluster.begin_request(async |leader: Leader| {
            let mut is_confirmed = false;
            while leader.status(&id("job")).is_ok_and(|it| it.state == JobState::Paused) {
                is_confirmed |= leader.confirm().await.is_ok();
            }
            while leader.status(&id("job")).is_err() || leader.check_majority().is_err() {
                sleep(Duration::from_millis(1)).await;
            }
            Ok(is_confirmed)
        });
        cluster.wait(2000);
        start_all_but(cluster, &[]);
        cluster.poll_until("the leader has caught up", 1, |_| is_confirmed.lock().is_some());
        assert_eq!(*is_confirmed.lock(), Some(false), "the old view was confirmed");
        assert_eq!(state(cluster, "job"), Ok(JobState::Cancelled));
    });
}
