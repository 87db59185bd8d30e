//! A folder that somebody has restored is not durable until it is synced, and a host must not rely on them for that.

use trimtab_chaos::nemesis::{Disruption, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};

const HOSTS: [usize; 2] = [0, 1];

fn save_more_steps(cluster: &mut Scripted<'_>, count: u64) {
    let step = cluster.committed_step().unwrap_or(0) + count;
    cluster.poll_until("more steps are saved", 10, |it| it.committed_step() >= Some(step));
}

#[test]
fn steps_saved_on_restored_folders_survive_a_loss_of_power() {
    let simulator = Simulator::new().unwrap();
    for (seed, snapshot_every) in [(0, None), (1, Some(8))] {
        let mut scenario = Scenario { hosts_wanted: 2, snapshot_every, ..Scenario::clean(0) };
        (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) = (2, 2, 100);
        simulator.run_script(seed, &scenario, &["save.keep_every=5"], |cluster| {
            save_more_steps(cluster, 6);
            cluster.disrupt(&HOSTS, Disruption::Kill);
            cluster.wait(5000);
            for host in HOSTS {
                cluster.restore_without_sync(host);
                cluster.revive(host);
            }
            save_more_steps(cluster, 1);
            cluster.disrupt(&HOSTS, Disruption::CutPower);
            HOSTS.into_iter().for_each(|host| cluster.revive(host));
            save_more_steps(cluster, 2);
            cluster.verify("job");
        });
    }
}
