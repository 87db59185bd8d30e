//! A fixed share of the seeds of `trimtab-chaos sim --notices`, and the proof that they can fail.

use std::sync::LazyLock;

use rayon::prelude::*;
use tracing_subscriber::filter::Targets;
use trimtab_chaos::history::Violation;
use trimtab_chaos::sim::{Scenario, Simulator};
use trimtab_checkpoint::sabotage::{Bug, plant};

const SEEDS: u64 = 60;
/// A planted bug must show within this many seeds.
const SEEDS_TO_CATCH: u64 = 1000;
const SEEDS_AT_ONCE: u64 = 40;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn run(seed: u64, bug: Option<Bug>) -> Vec<Violation> {
    plant(bug);
    let outcome = SIMULATOR.run_notices(seed, &Scenario::for_notices(seed), &Targets::new());
    plant(None);
    outcome.violations
}

#[test]
fn nothing_is_lost_that_the_links_could_have_carried() {
    LazyLock::force(&SIMULATOR);
    let outcomes = (0..SEEDS).into_par_iter().map(|seed| (seed, run(seed, None)));
    assert_eq!(outcomes.filter(|(_, broken)| !broken.is_empty()).collect::<Vec<_>>(), []);
}

fn is_a_loss(violation: &Violation) -> bool {
    violation.detail.contains("no host that stays has")
}

fn assert_loses_a_file(bug: Bug) {
    LazyLock::force(&SIMULATOR);
    let catch = |seed| Some((seed, run(seed, Some(bug)).into_iter().find(is_a_loss)?));
    let among = |first: u64| (first..first + SEEDS_AT_ONCE).into_par_iter().find_map_first(catch);
    let mut firsts = (0..SEEDS_TO_CATCH).step_by(SEEDS_AT_ONCE as usize);
    let (seed, violation) = firsts.find_map(among).expect("the bug went unnoticed");
    println!("{bug:?} is caught by seed {seed}: {violation}");
    assert_eq!(run(seed, None), [], "the seed fails without the bug too");
}

#[test]
fn a_release_while_no_receiver_is_connected_is_caught() {
    assert_loses_a_file(Bug::CountsOnlyConnectedReceivers);
}

#[test]
fn a_spot_host_that_trusts_an_unread_copy_is_caught() {
    assert_loses_a_file(Bug::TrustsASpotHostsPartner);
}

#[test]
fn history_that_goes_before_the_state_is_caught() {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts: 0, ..Scenario::for_notices(0) };
    (scenario.layout.host_count, scenario.layout.racks, scenario.snapshot_every) = (3, 1, None);
    LazyLock::force(&SIMULATOR);
    let [sound, broken] = [None, Some(Bug::HandsHistoryOverFirst)].map(|bug| {
        plant(bug);
        SIMULATOR.run_notices_after_a_long_history(0, &scenario, &Targets::new()).violations
    });
    plant(None);
    assert_eq!(sound, []);
    assert!(broken.iter().any(is_a_loss), "the bug went unnoticed");
}
