//! A job whose estimate is wrong must fail alone.

use trimtab_chaos::nemesis::Testbed;
use trimtab_chaos::sim::{Scenario, Simulator};
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_coordinator::JobState;

const DISK_BYTES: u64 = 2 << 20;

#[test]
fn a_job_that_outgrows_its_disks_fails_and_leaves_room_for_another() {
    let simulator = Simulator::new().unwrap();
    plant(Some(Bug::DiskNotEstimated));
    for seed in 0..4 {
        let mut scenario = Scenario { hosts_wanted: 2, save_every: 1 + seed % 2, ..Scenario::clean(0) };
        (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (4, 2, 100);
        simulator.run_script(seed, &scenario, &["save.keep_every=0"], |cluster| {
            cluster.submit("greedy", "bob", &["save.keep_every=2", "balance.capacity_factor=0.01"]);
            let has_saved =
                |job: Option<trimtab_coordinator::JobView>| job.is_some_and(|job| job.saved_step > 0);
            cluster.wait_until("both jobs run", |it| has_saved(it.job("job")) && has_saved(it.job("greedy")));
            cluster.set_disk_capacity(DISK_BYTES);
            cluster
                .wait_until("the greedy job fails", |it| it.job("greedy").unwrap().state == JobState::Failed);
            assert!(cluster.job("greedy").unwrap().reason.unwrap().contains("disk limit"));
            assert_eq!(cluster.job("job").unwrap().recoveries, []);

            for host in 0..4 {
                let used: usize = cluster.files(host).values().map(|bytes| bytes.len()).sum();
                assert!(used as u64 <= DISK_BYTES * 4 / 5, "host {host} holds {used} bytes");
            }
        });
    }
}
