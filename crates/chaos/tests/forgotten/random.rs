//! Random histories inside the fault model, aimed at the moment after a step is shown.

use std::collections::BTreeMap;

use rayon::prelude::*;
use trimtab_chaos::rng::Rng;

use super::*;

/// What is wrong with the statuses and records of the job, given the orders that were `begun` and `confirmed` at those times.
fn first_lie(cluster: &Scripted<'_>, orders: &[(f64, Option<f64>, DesiredState)]) -> Option<String> {
    let (mut newest, mut records) = (0, BTreeMap::new());
    for answer in cluster.recorder().history() {
        for record in answer.seen.records() {
            if records.entry(record.step).or_insert_with(|| record.clone()) != record {
                return Some(format!("step {} has another record", record.step));
            }
        }
        let Some(status) = answer.seen.status() else { continue };
        if status.saved_step < std::mem::replace(&mut newest, status.saved_step) {
            return Some(format!("at {}, an earlier step: {status:?}", answer.asked_at));
        }
        if let Some((_, Some(confirmed), wish)) =
            orders.iter().rfind(|(begun, ..)| *begun <= answer.answered_at)
            && *confirmed < answer.asked_at
            && (status.state == "paused") != (*wish == DesiredState::Pause)
        {
            return Some(format!("at {}, the order {wish:?} is lost: {status:?}", answer.asked_at));
        }
    }
    None
}

/// Three times: at any moment the store goes back to any earlier one, so does one disk, and one host stays away for a while.
fn forget_at_random(seed: u64) -> Option<String> {
    let rng = &mut Rng::new(seed, "forgotten");
    let host_count = 4 + rng.index(3);
    let mut scenario = Scenario { hosts_wanted: 2 + rng.index(host_count - 1), ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, server_count: 2, racks: host_count, copies: 2, ..scenario.layout };
    (scenario.weather.phase_ms_max, scenario.weather.disk_ms_max) = (450, rng.pick(&[1, 10, 100]));
    (scenario.save_every, scenario.snapshot_every) = (rng.pick(&[1, 1, 2, 3]), rng.pick(&[None, Some(3)]));
    let mut lie = None;
    SIMULATOR.run_script(seed, &scenario, &[], |cluster| {
        let mut orders = Vec::new();
        let mut live = |cluster: &mut Scripted<'_>, rng: &mut Rng| {
            if rng.one_in(3) {
                cluster.wait(rng.any_scale(5000));
            } else {
                // Just after a step is shown, no file of the next proves it.
                let newest = |it: &Scripted<'_>| it.recorder().newest().map(|it| it.step);
                let (before, until_s) = (newest(cluster), cluster.now_s() + 15.0);
                cluster.poll_until("a step is shown", 5, |it| newest(it) > before || it.now_s() > until_s);
            }
            if rng.one_in(3) {
                let wish = if rng.one_in(3) { DesiredState::Pause } else { DesiredState::Run };
                let begun = cluster.now_s();
                let confirmed = order(cluster, "job", wish.clone()).then(|| cluster.now_s());
                orders.push((begun, confirmed, wish));
            }
        };
        await_shown(cluster, 1);
        for _ in 0..3 {
            let holders = manifest_holders(cluster, cluster.committed_step().unwrap());
            let pair =
                if rng.one_in(3) || holders.len() < 2 { Vec::from_iter(0..host_count) } else { holders };
            let [old, away, ..] = rng.shuffled(pair)[..] else { unreachable!() };
            let (mut stores, mut disks) = (vec![Files::new()], vec![Files::new()]);
            for _ in 0..3 {
                stores.push(store(cluster));
                disks.push(cluster.files(old));
                live(cluster, rng);
            }
            crash(cluster, stores.swap_remove(rng.pick(&[0, 1, 2, 3, 3])));
            cluster.replace_files(old, disks.swap_remove(rng.pick(&[0, 1, 2, 3, 3])));
            start_all_but(cluster, &[away]);
            cluster.wait(rng.within(0..=25_000));
            live(cluster, rng);
            start_all_but(cluster, &[]);
            cluster.wait(15_000);
            let mut found = vec![String::new()];
            for _ in 0..10 {
                found = problems(cluster, "job");
                if found.is_empty() {
                    break;
                }
                cluster.wait(3000);
            }
            if let Some(problem) = found.pop() {
                lie = Some(format!("with every host back, verify says: {problem}"));
                break;
            }
        }
        lie = first_lie(cluster, &orders).or(lie.take());
    });
    lie.map(|lie| format!("seed {seed}: {lie}"))
}

/// Set `TRIMTAB_FORGOTTEN_SEEDS` to `FIRST..END` for others.
#[test]
fn the_store_and_any_one_disk_may_go_back_while_any_one_host_is_away() {
    LazyLock::force(&SIMULATOR);
    let seeds = std::env::var("TRIMTAB_FORGOTTEN_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let lies: Vec<String> = seeds.into_par_iter().filter_map(forget_at_random).collect();
    assert!(lies.is_empty(), "{} seeds failed:\n{}", lies.len(), lies.join("\n"));
}
