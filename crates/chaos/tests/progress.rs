//! A job on whole layers advances whatever comes and goes, and runs no more again than was lost. Equal digests show neither.

use std::collections::BTreeMap;

use rayon::prelude::*;
use trimtab_chaos::history::Step;
use trimtab_chaos::nemesis::{Defect, Disruption, Node, Phase, Testbed};
use trimtab_chaos::rng::Rng;
use trimtab_chaos::sim::{LONG_LINE_VARIANT, Scenario, Scripted, Simulator, Survivals};
use trimtab_checkpoint::sabotage::TamperSite;
use trimtab_coordinator::HostState;
use trimtab_job::placement::{HostShape, Parallelism};

const HOSTS: usize = 11;
const STABLE_HOSTS: usize = 3;
const MICROBATCHES: u64 = 96;
const IN_FLIGHT: u64 = 12;
/// A pass takes about so many times `phase_ms_max`.
const PHASES_PER_PASS: u64 = 60;
/// That of the fleet guide. It is longer than any wait that the leader takes for a deadlock.
const LONG_NOTICE_MS: u64 = 280_000;
const MUON: &str = "optimizer.kind=muon";

struct Line<'a> {
    seed: u64,
    hosts: usize,
    spares: usize,
    phase_ms_max: u64,
    keys: &'a [&'a str],
    /// Whether its hosts have the least memory that gives it whole layers.
    is_tight: bool,
}

const LINE: Line<'static> =
    Line { seed: 0, hosts: HOSTS, spares: 0, phase_ms_max: 1000, keys: &[], is_tight: false };

impl Line<'_> {
    /// Returns the records of the first `steps`, which have the digests of one host. Phases are short once the `script` has ended.
    fn run(&self, steps: u64, script: impl FnOnce(&mut Scripted<'_>)) -> Vec<Step> {
        let batch = [
            format!("tokens_per_step={}", 8 * MICROBATCHES),
            format!("parallelism.microbatches_in_flight={IN_FLIGHT}"),
        ];
        let keys = [&batch.each_ref().map(String::as_str), self.keys].concat();
        let run = |scenario: &Scenario, script: Box<dyn FnOnce(&mut Scripted<'_>) + '_>| {
            let mut records = Vec::new();
            Simulator::new().unwrap().run_script(self.seed, scenario, &keys, |cluster| {
                cluster.answers_while_computing = true;
                cluster.end_random_audits();
                if self.is_tight && scenario.spot_hosts > 0 {
                    self.take_spare_memory(cluster, &keys);
                }
                script(cluster);
                cluster.weather.phase_ms_max = 10;
                cluster
                    .wait_until("clients have seen its steps", |it| seen(it, steps).len() == steps as usize);
                records = seen(cluster, steps);
            });
            records
        };
        let (clean, host_count) = (Scenario::clean(LONG_LINE_VARIANT), self.hosts + self.spares);
        let mut scenario =
            Scenario { hosts_wanted: self.hosts, spot_hosts: host_count - STABLE_HOSTS, ..clean.clone() };
        (scenario.layout.host_count, scenario.layout.copies) = (host_count, 2);
        (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (self.phase_ms_max, 4);
        let (records, oracle) = (run(&scenario, Box::new(script)), run(&clean, Box::new(|_| ())));
        let digests = |records: &[Step]| Vec::from_iter(records.iter().map(|it| it.digest.clone()));
        assert_eq!(digests(&records), digests(&oracle), "seed {}", self.seed);
        records
    }

    /// Whole layers still fit after the loss of a third of the hosts.
    fn take_spare_memory(&self, cluster: &mut Scripted<'_>, keys: &[&str]) {
        let (job, hosts) = (cluster.job_file(keys), Vec::from_iter(cluster.layout().hosts()));
        let fits = |memory_bytes, count| {
            let hosts =
                HostShape::uniform(count, 1, 1).into_iter().map(|it| HostShape { memory_bytes, ..it });
            Parallelism::choose(&job, &Vec::from_iter(hosts)).has_whole_layers()
        };
        let suffices = |&bytes: &u64| (2 * self.hosts / 3..=self.hosts).all(|count| fits(bytes, count));
        cluster.memory_bytes = (64..).map(|mib| mib << 20).find(suffices).unwrap();
        cluster.disrupt(&hosts, Disruption::Kill);
        hosts.iter().for_each(|&host| cluster.revive(host));
    }
}

fn seen(cluster: &Scripted<'_>, last: u64) -> Vec<Step> {
    let history = cluster.recorder().history();
    let records = history.iter().flat_map(|it| it.seen.records()).filter(|it| it.step <= last);
    BTreeMap::from_iter(records.map(|it| (it.step, it.clone()))).into_values().collect()
}

fn recomputed(record: &Step) -> u64 {
    record.extras["recomputed_microbatches"].as_u64().unwrap()
}

fn count(cluster: &Scripted<'_>, host: Node, phase: Phase) -> u64 {
    cluster.phases_of(host).iter().filter(|&&it| it == phase).count() as u64
}

/// The spot hosts that have routed tokens in this step, and whose layers have at least two other replicas. None is the steward.
fn replicas(cluster: &Scripted<'_>) -> Vec<Node> {
    let has_routed = |&host: &Node| !cluster.has_exited(host) && count(cluster, host, Phase::Counts) > 0;
    cluster.spot_hosts().filter(has_routed).filter(|&host| cluster.fewest_replicas(host) > 2).collect()
}

/// Waits until about that `share` of the step has been routed in both layers.
fn await_share(cluster: &mut Scripted<'_>, step: u64, share: f64) {
    cluster.poll_until("the step is under way", 100, |it| {
        let routed: u64 = it.layout().hosts().map(|host| count(it, host, Phase::Counts)).sum();
        it.newest_step_begun() == step && routed as f64 >= share * (2 * MICROBATCHES) as f64
    });
}

fn replace(cluster: &mut Scripted<'_>, host: Node) {
    cluster.disrupt(&[host], Disruption::Kill);
    cluster.replace_files(host, Default::default());
    cluster.replace_machine(host);
    cluster.revive(host);
}

/// Gives the `leavers` a long notice, so many milliseconds apart. All must be gone within a few phases, and long before the step ends.
fn send_away(cluster: &mut Scripted<'_>, leavers: &[Node], apart_ms: u64) {
    let saved = cluster.committed_step();
    for &host in leavers {
        assert!(cluster.take_back(host, LONG_NOTICE_MS));
        cluster.wait(apart_ms);
    }
    cluster.wait(12_000);
    let staying = Vec::from_iter(leavers.iter().filter(|&&host| !cluster.has_exited(host)));
    assert!(
        staying.is_empty() && cluster.committed_step() == saved,
        "{staying:?} of {leavers:?} are still there"
    );
}

#[test]
fn hosts_that_get_notices_together_go_at_once_and_cost_only_what_they_hold() {
    (0..8u64).into_par_iter().for_each(|seed| {
        let (step, mut rng) = (1 + seed % 2, Rng::new(seed, "leavers"));
        // In a later step, this notice would outlast it.
        let line = Line { seed, phase_ms_max: if step == 1 { 1000 } else { 100 }, ..LINE };
        let records = line.run(2, |cluster| {
            await_share(cluster, step, 0.4);
            cluster.weather.phase_ms_max = 1000;
            let leavers = &rng.shuffled(replicas(cluster))[..2 + seed as usize / 4];
            if step == 1 {
                send_away(cluster, leavers, rng.pick(&[0, 300]));
            } else {
                leavers.iter().for_each(|&host| assert!(cluster.take_back(host, 7000)));
                cluster.wait(5000);
                assert_eq!(cluster.take_hosts_let_go().len(), leavers.len(), "seed {seed}");
            }
            cluster.wait_until("the step is saved", |it| it.committed_step() >= Some(step));
            assert_eq!(cluster.survivals(), Survivals { finished: 1, completed: 0 }, "seed {seed}");
        });
        let again = recomputed(&records[step as usize - 1]);
        assert!(again <= IN_FLIGHT, "seed {seed}: {again}");
    });
}

#[test]
fn a_spare_that_came_within_the_step_holds_up_no_leaver_when_it_leaves_too() {
    for is_alone in [false, true] {
        Line { spares: 1, ..LINE }.run(1, |cluster| {
            await_share(cluster, 1, 0.2);
            let spare = cluster.spot_hosts().find(|&host| cluster.phases_of(host).is_empty()).unwrap();
            let [lost, leaver, ..] = replicas(cluster)[..] else { panic!("it has no replicas") };
            cluster.disrupt(&[lost], Disruption::Kill);
            cluster.poll_until("the spare loads", 100, |it| count(it, spare, Phase::Recover) > 0);
            cluster.wait(3000);
            send_away(cluster, &[spare, leaver][..2 - usize::from(is_alone)], 0);
            cluster.wait_until("the step is saved", |it| it.committed_step() >= Some(1));
            assert_eq!(cluster.survivals(), Survivals { finished: 1, completed: 0 });
        });
    }
}

/// The steward, and the head's only replica.
fn needed_hosts(cluster: &Scripted<'_>) -> [Node; 2] {
    [0, cluster.spot_hosts().find(|&host| cluster.fewest_replicas(host) == 1).unwrap()]
}

#[test]
fn a_host_that_the_pass_needs_stays_for_a_step_that_fits_its_notice() {
    (0..2).into_par_iter().for_each(|which| {
        let records = LINE.run(1, |cluster| {
            await_share(cluster, 1, 0.4);
            let leavers = [needed_hosts(cluster)[which], replicas(cluster)[0]];
            leavers.iter().for_each(|&host| assert!(cluster.take_back(host, LONG_NOTICE_MS)));
            cluster.wait_until("the step is saved", |it| it.committed_step() >= Some(1));
        });
        assert_eq!(recomputed(&records[0]), 0);
    });
}

/// Has another host go in one of several ways just `before` or after a needed one gets its notice.
#[test]
fn it_stays_although_another_host_goes_meanwhile() {
    let cases = [(0, true), (0, false), (5000, false), (LONG_NOTICE_MS, true)];
    Vec::from_iter((0..2).flat_map(|which| cases.map(|it| (which, it)))).into_par_iter().for_each(|case| {
        let (which, (notice_ms, before)) = case;
        let records = LINE.run(1, |cluster| {
            await_share(cluster, 1, 0.3);
            let (needed, other) = (needed_hosts(cluster)[which], replicas(cluster)[0]);
            let mut events = [(needed, LONG_NOTICE_MS), (other, notice_ms)];
            events.rotate_left(usize::from(before));
            for (host, notice_ms) in events {
                assert!(cluster.take_back(host, notice_ms));
                cluster.wait(if before { 50 } else { 4000 });
            }
            cluster.wait_until("the step is saved", |it| it.committed_step() >= Some(1));
            assert_eq!(cluster.survivals().finished, 1, "{case:?}");
            cluster.wait_until("it has gone", |it| it.has_exited(needed));
            assert!(cluster.take_hosts_let_go().contains(&needed), "{case:?}");
        });
        let most = if notice_ms == 0 { MICROBATCHES / 2 } else { IN_FLIGHT };
        assert!(recomputed(&records[0]) <= most, "{case:?}: {}", recomputed(&records[0]));
    });
}

#[test]
fn the_pace_of_a_first_step_shows_that_it_cannot_fit() {
    (0..2).into_par_iter().for_each(|which| {
        let records = LINE.run(1, |cluster| {
            await_share(cluster, 1, 0.2);
            let leaver = needed_hosts(cluster)[which];
            assert!(cluster.take_back(leaver, 20_000));
            cluster.wait(8000);
            assert_eq!(cluster.take_hosts_let_go(), [leaver]);
        });
        assert_eq!(recomputed(&records[0]), MICROBATCHES);
    });
}

#[test]
fn it_goes_at_once_if_the_step_cannot_fit_and_the_record_counts_that_step() {
    (0..2).into_par_iter().for_each(|which| {
        let records = LINE.run(3, |cluster| {
            await_share(cluster, 3, 0.2);
            let leaver = needed_hosts(cluster)[which];
            assert!(cluster.take_back(leaver, 20_000));
            cluster.wait(8000);
            assert_eq!(cluster.take_hosts_let_go(), [leaver]);
        });
        assert_eq!(recomputed(&records[2]), MICROBATCHES);
    });
}

#[test]
fn a_host_that_has_returned_from_a_failed_link_takes_part_in_later_hand_ins() {
    let records = Line { phase_ms_max: 500, ..LINE }.run(6, |cluster| {
        await_share(cluster, 1, 0.3);
        let returner = *replicas(cluster).last().unwrap();
        let link = [(returner, 0), (0, returner)];
        cluster.cut(&link);
        cluster.wait_until("the step is saved", |it| it.committed_step() >= Some(1));
        cluster.mend(&link);
        await_share(cluster, 6, 0.4);
        assert!(count(cluster, returner, Phase::Backward) > 0 && cluster.take_waste().restarts == 2);
        // A newcomer has the end of the line, where heirs are chosen.
        let leaver = replicas(cluster).into_iter().find(|&host| host != returner).unwrap();
        assert!(cluster.take_back(leaver, 10_000));
        cluster.wait(6000);
        assert_eq!(cluster.take_hosts_let_go(), [leaver]);
    });
    assert!(recomputed(&records[5]) <= IN_FLIGHT);
}

#[test]
fn a_pause_of_the_only_server_costs_no_work() {
    (0..3u64).into_par_iter().for_each(|seed| {
        let records = Line { seed, ..LINE }.run(2, |cluster| {
            await_share(cluster, 2, 0.4);
            let server = cluster.leader();
            cluster.disrupt(&[server], Disruption::Freeze);
            cluster.wait(4500 + 1500 * seed);
            cluster.revive(server);
            cluster.wait_until("the step is saved", |it| it.committed_step() >= Some(2));
        });
        assert_eq!(recomputed(&records[1]), 0, "seed {seed}");
    });
}

/// What the leader says of a host.
fn standing(cluster: &mut Scripted<'_>, host: Node) -> (HostState, String) {
    let name = cluster.layout().name(host);
    let hosts = cluster.ask(10_000, |leader| async move { Ok(leader.hosts()) }).unwrap();
    let host = hosts.into_iter().find(|it| it.id.as_str() == name).unwrap();
    (host.state, host.reason.unwrap_or_default())
}

#[test]
fn a_host_on_probation_keeps_no_pass_from_outliving_a_loss() {
    let records = LINE.run(4, |cluster| {
        await_share(cluster, 1, 0.4);
        let doubted = replicas(cluster)[0];
        cluster.set_defect(doubted, Some(Defect::FlipsOneBit(TamperSite::State)));
        cluster.wait_until("the step is saved", |it| it.committed_step() >= Some(1));
        await_share(cluster, 4, 0.5);
        assert!(
            standing(cluster, doubted).1.contains("computed twice")
                && count(cluster, doubted, Phase::Backward) > 0
        );
        // A host is checked by the next rank of its own layer.
        let victim = replicas(cluster).into_iter().rfind(|&host| host != doubted).unwrap();
        cluster.disrupt(&[victim], Disruption::Kill);
    });
    assert!(recomputed(&records[3]) < MICROBATCHES / 2, "{}", recomputed(&records[3]));
}

/// The host's first unit is checked just after a loss has ended its generation. No other follows until the lost host is replaced,
/// and by then no process is left that has seen the error.
#[test]
fn a_host_that_is_caught_between_two_generations_is_quarantined() {
    Line { keys: &["min_hosts=11"], ..LINE }.run(1, |cluster| {
        let (faulty, lost) = (1, HOSTS - 3);
        cluster.set_defect(faulty, Some(Defect::ComputesWrongly));
        cluster.poll_until("it begins", 1, |it| count(it, faulty, Phase::Counts) > 0);
        cluster.disrupt(&[lost], Disruption::Kill);
        cluster.wait(20_000);
        assert_eq!(standing(cluster, faulty).0, HostState::Quarantined);
        cluster.disrupt(&Vec::from_iter(0..HOSTS), Disruption::Kill);
        cluster.set_defect(faulty, None);
        cluster.replace_machine(faulty);
        (0..HOSTS).for_each(|host| cluster.revive(host));
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "see docs/known-issues.md")]
fn a_pass_outlives_its_steward() {
    let records = LINE.run(1, |cluster| {
        await_share(cluster, 1, 0.5);
        cluster.disrupt(&[0], Disruption::Kill);
    });
    assert!(recomputed(&records[0]) < MICROBATCHES, "see docs/known-issues.md");
}

/// A known issue.
#[test]
#[should_panic(expected = "see docs/known-issues.md")]
fn a_pass_that_checks_many_units_of_every_host_outlives_a_loss() {
    let records = Line { keys: &["checks.one_in=16"], ..LINE }.run(1, |cluster| {
        await_share(cluster, 1, 0.5);
        let victim = replicas(cluster)[0];
        cluster.disrupt(&[victim], Disruption::Kill);
    });
    assert!(recomputed(&records[0]) < MICROBATCHES, "see docs/known-issues.md");
}

/// Has a change strike a line again and again, less than a pass apart, until two steps are saved.
fn churn(seed: u64, phase_ms_max: u64) {
    let mut rng = Rng::new(seed, "churn");
    let layers = format!("model.layers={}", rng.pick(&[2, 2, 3]));
    // With Muon the first step takes two passes or more.
    let keys = [layers.as_str(), if seed % 4 == 3 { "optimizer.kind=adamw" } else { MUON }];
    let (line, mut lost) = (Line { seed, hosts: 18, phase_ms_max, keys: &keys, ..LINE }, 0);
    let records = line.run(2, |cluster| {
        for _ in 0..20 {
            cluster.wait(phase_ms_max * PHASES_PER_PASS * rng.within(40..=60) / 100);
            if cluster.committed_step() >= Some(2) {
                return;
            }
            let notice_ms = rng.pick(&[0, 0, 10 * phase_ms_max]);
            let mut victims = rng.shuffled(replicas(cluster));
            victims.truncate(if notice_ms == 0 { 1 } else { 2 });
            victims.iter().for_each(|&host| _ = cluster.take_back(host, notice_ms));
            cluster.wait(notice_ms);
            lost += victims.iter().map(|&host| count(cluster, host, Phase::Counts)).sum::<u64>() + IN_FLIGHT;
            victims.into_iter().for_each(|host| replace(cluster, host));
        }
        panic!("seed {seed}: the job has only saved step {:?}", cluster.committed_step());
    });
    let again: u64 = records.iter().map(recomputed).sum();
    println!("seed {seed}: {again} of {lost}");
    assert!(again <= lost, "seed {seed}: {again} microbatches ran again, and the leavers had {lost}");
}

/// `TRIMTAB_JOBS=2000` runs more of them.
#[test]
fn steps_are_saved_although_every_pass_has_a_change() {
    let jobs = std::env::var("TRIMTAB_JOBS").map_or(6, |it| it.parse().unwrap());
    (0..jobs).into_par_iter().for_each(|seed| churn(seed, 1000));
}

#[test]
fn so_they_are_if_a_pass_takes_a_quarter_of_an_hour() {
    churn(0, 16_000);
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Kill,
    /// Of several hosts, with a notice that is time enough to hand in.
    Burst,
    /// Of several hosts, each with a notice of its own length, which may be too short or none.
    RaggedBurst,
    /// To the head's only replica, and long enough for the job.
    LongNotice,
    ServerPause,
    /// A host's open connections carry nothing for longer than a link's timeout, although new ones work.
    Starvation,
}

/// Strikes a line again and again, and adds up what that may cost.
struct Storm {
    rng: Rng,
    phase_ms_max: u64,
    layers: u64,
    is_tight: bool,
    /// When the pass in progress began, and how many hosts it has lost.
    pass: (f64, usize),
    microbatches_lost: u64,
    /// Those in the sums that leavers have passed on.
    handed_in: u64,
    story: Vec<String>,
}

impl Storm {
    /// At most so many hosts, which the pass can outlive.
    fn choose_victims(&mut self, cluster: &Scripted<'_>, most: usize) -> Vec<Node> {
        let began_s = cluster.now_s() - cluster.pass_age_ms() as f64 / 1e3;
        if began_s > self.pass.0 + 0.01 {
            self.pass = (began_s, 0);
        }
        let mut victims = self.rng.shuffled(replicas(cluster));
        let fewest = victims.iter().map(|&host| cluster.fewest_replicas(host)).min().unwrap_or(1);
        let spare = (fewest - 1).min(cluster.layout().host_count / 4).saturating_sub(self.pass.1);
        victims.truncate(most.min(spare));
        self.pass.1 += victims.len();
        victims
    }

    fn strike(&mut self, cluster: &mut Scripted<'_>, change: Change) {
        let victims = match change {
            Change::Kill => self.choose_victims(cluster, 1),
            Change::Burst | Change::RaggedBurst => self.choose_victims(cluster, 4),
            _ => Vec::new(),
        };
        self.story.push(format!("{:.0} s: {change:?} {victims:?}", cluster.now_s()));
        // So early the step may begin again. That loses no more than is in flight, but its record counts all of it.
        let routed: u64 = cluster.layout().hosts().map(|host| count(cluster, host, Phase::Counts)).sum();
        if !victims.is_empty() && routed <= self.layers * IN_FLIGHT {
            self.microbatches_lost += MICROBATCHES;
        }
        let ample_ms = 10 * self.phase_ms_max;
        match change {
            Change::Kill => {}
            Change::Burst | Change::RaggedBurst => {
                for &host in &victims {
                    let notice_ms = self.rng.pick(&[0, ample_ms / 10, ample_ms / 3, ample_ms]);
                    cluster
                        .take_back(host, if matches!(change, Change::Burst) { ample_ms } else { notice_ms });
                }
                cluster.wait(ample_ms);
            }
            Change::LongNotice => {
                let is_needed =
                    |&host: &Node| cluster.fewest_replicas(host) == 1 && !cluster.has_exited(host);
                if let Some(host) = cluster.spot_hosts().find(is_needed) {
                    cluster.take_back(host, 10_000 * self.phase_ms_max);
                    // It may be spared after all, if the cuts have moved.
                    self.microbatches_lost += IN_FLIGHT;
                }
            }
            Change::Starvation => {
                let hosts = self.rng.shuffled(cluster.layout().hosts());
                let links = Vec::from_iter(hosts[1..4].iter().map(|&other| (hosts[0], other)));
                let for_ms = self.rng.within(7000..=15_000);
                cluster.starve(&links, for_ms);
                cluster.wait(for_ms);
                // One end may be set aside for its slow link, and is then like a host that is lost.
                let most = hosts[..4].iter().map(|&host| count(cluster, host, Phase::Counts)).max();
                self.microbatches_lost += most.unwrap() + IN_FLIGHT + std::mem::take(&mut self.handed_in);
                self.pass.1 += 1;
            }
            Change::ServerPause => {
                let server = cluster.leader();
                cluster.disrupt(&[server], Disruption::Freeze);
                cluster.wait(self.rng.within(2000..=8000));
                cluster.revive(server);
            }
        }
        self.handed_in += victims.iter().map(|&host| count(cluster, host, Phase::Counts)).sum::<u64>();
        if !victims.is_empty() {
            let losses = if matches!(change, Change::RaggedBurst) { victims.len() as u64 } else { 1 };
            self.microbatches_lost += losses * IN_FLIGHT;
            // Heirs may be among the victims, or have no room.
            if !matches!(change, Change::Burst) || self.is_tight {
                self.microbatches_lost += std::mem::take(&mut self.handed_in);
            }
        }
        let gone = cluster.spot_hosts().filter(|&host| victims.contains(&host) || cluster.has_exited(host));
        Vec::from_iter(gone).into_iter().for_each(|host| replace(cluster, host));
    }
}

/// A random line, which may be deep, tight or take 1,000 s for a pass, has a random change in every pass until two steps are saved.
fn storm(seed: u64) {
    let mut rng = Rng::new(seed, "storm");
    let (layers, hosts) = if seed % 8 == 1 { (8, 36) } else { rng.pick(&[(2, 14), (2, 18), (3, 18)]) };
    let phase_ms_max = if seed % 16 == 2 { 17_000 } else { rng.pick(&[200, 500, 1000]) };
    let (depth, is_tight) = (format!("model.layers={layers}"), seed % 8 == 3);
    let mut keys = vec![depth.as_str(), rng.pick(&[MUON, "optimizer.kind=adamw"])];
    if is_tight {
        keys.extend([
            "model.experts=12",
            "model.expert_width=2048",
            "save.keep_every=0",
            "save.rollback_share=0",
        ]);
    }
    let mut storm = Storm {
        rng,
        phase_ms_max,
        layers,
        is_tight,
        pass: (0.0, 0),
        microbatches_lost: 0,
        handed_in: 0,
        story: Vec::new(),
    };
    let records = Line { seed, hosts, phase_ms_max, keys: &keys, is_tight, ..LINE }.run(2, |cluster| {
        use Change::*;
        for _ in 0..30 {
            cluster.wait(phase_ms_max * PHASES_PER_PASS * storm.rng.within(10..=60) / 100);
            if cluster.committed_step() >= Some(2) {
                return;
            }
            let change =
                storm.rng.pick(&[Kill, Kill, Burst, RaggedBurst, LongNotice, ServerPause, Starvation]);
            storm.strike(cluster, change);
        }
        panic!(
            "seed {seed}: the job has only saved step {:?} after {:?}",
            cluster.committed_step(),
            storm.story
        );
    });
    let (again, lost) = (records.iter().map(recomputed).sum::<u64>(), storm.microbatches_lost);
    println!("seed {seed}: {again} of {lost}");
    assert!(
        again <= lost,
        "seed {seed}: {again} microbatches ran again, and {lost} were lost in {:?}",
        storm.story
    );
}

/// `TRIMTAB_STORMS=1000..3000` runs others.
#[test]
fn steps_are_saved_in_any_storm_and_no_more_runs_again_than_the_leavers_had() {
    let seeds = std::env::var("TRIMTAB_STORMS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| std::panic::catch_unwind(|| storm(seed)).is_err();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    assert_eq!(seeds.par_bridge().filter(fails).collect::<Vec<u64>>(), Vec::<u64>::new());
}
