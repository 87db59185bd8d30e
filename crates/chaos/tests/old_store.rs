//! The store forgets a step that a client has seen, and one holder of that step's manifest forgets it too.
//!
//! The nemesis meets these cases too rarely, because they need three faults within one step.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use trimtab_chaos::history::Step;
use trimtab_chaos::nemesis::{Disruption, Files, Layout, Node, Order, Phase, Testbed, Trigger};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{FileId, Kind};

const HOSTS: usize = 5;
/// Longer than an election, a rebuild of the store and a pass of the repairer together.
const WATCH_MS: u64 = 40_000;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// The pool after a crash of all its processes.
struct Crash {
    /// The newest step that a client has seen.
    shown: Step,
    at_s: f64,
    /// The holder of the manifests whose disk still has that step. The other's has gone back.
    knowing: Node,
    /// The store as it was when that disk was copied.
    old_store: Files,
}

/// Crashes a job on `job_hosts` so soon after a commit that no file of the next step exists. One holder's disk goes back by
/// `steps_back`, and the store is empty.
fn run(job_hosts: usize, settings: &[&str], steps_back: u64, script: impl FnOnce(&mut Scripted<'_>, Crash)) {
    run_with_copies(2, job_hosts, settings, steps_back, script);
}

fn run_with_copies(
    copies: usize,
    job_hosts: usize,
    settings: &[&str],
    steps_back: u64,
    script: impl FnOnce(&mut Scripted<'_>, Crash),
) {
    let mut scenario = Scenario { hosts_wanted: job_hosts, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: HOSTS, racks: HOSTS, copies, ..scenario.layout };
    scenario.weather.phase_ms_max = 150;
    SIMULATOR.run_script(0, &scenario, &[settings, &["save.keep_every=0"]].concat(), |cluster| {
        let layout = cluster.layout();
        cluster.poll_until("step 6 is saved", 1, |it| it.committed_step() == Some(6));
        let holders = Vec::from_iter(layout.hosts().filter(|&host| has_manifest(cluster, host, 6)));
        let [old, knowing, ..] = holders[..] else { panic!("the manifest is on {holders:?}") };
        // A busy client skips steps, so both are copied at every commit until it is known which step it sees.
        let backups = RefCell::new(BTreeMap::new());
        cluster.poll_until("a client sees more", 1, |it| {
            let back_up = || (it.files(old), it.files(layout.store().start));
            backups.borrow_mut().entry(it.committed_step().unwrap()).or_insert_with(back_up);
            it.recorder().newest().is_some_and(|shown| shown.step >= 6 + steps_back)
        });
        let step = cluster.recorder().newest().unwrap().step;
        let (old_disk, old_store) = backups.into_inner().remove(&(step - steps_back)).unwrap();
        cluster.disrupt(&Vec::from_iter(layout.all()), Disruption::Kill);
        cluster.replace_files(old, old_disk);
        cluster.replace_files(layout.store().start, Files::new());
        for host in layout.hosts() {
            let is_later = |id: FileId| id.job.as_str() == "job" && id.step > step;
            let mut files = cluster.files(host);
            files.retain(|name, _| !FileId::parse(name).is_some_and(is_later));
            cluster.replace_files(host, files);
        }
        assert!(has_manifest(cluster, knowing, step) && !has_manifest(cluster, old, step));
        let (shown, at_s) = (cluster.recorder().newest().unwrap(), cluster.now_s());
        script(cluster, Crash { shown, at_s, knowing, old_store });
    });
}

fn has_manifest(cluster: &Scripted<'_>, host: Node, step: u64) -> bool {
    let mut files = cluster.files(host).into_keys().filter_map(|name| FileId::parse(&name));
    files.any(|id| id.kind == Kind::Manifest && id.step == step)
}

fn restart_server(cluster: &mut Scripted<'_>) {
    let server = cluster.leader();
    cluster.disrupt(&[server], Disruption::Kill);
    cluster.revive(server);
}

impl Crash {
    fn restart_the_others(&self, cluster: &mut Scripted<'_>) {
        cluster.layout().all().filter(|&node| node != self.knowing).for_each(|node| cluster.revive(node));
    }

    /// Waits until a client has been given a status and records again, and checks every status since the crash. Returns the
    /// record that the step which was shown has now.
    fn await_answers(&self, cluster: &mut Scripted<'_>) -> Step {
        let answers = |it: &Scripted<'_>| {
            Vec::from_iter(it.recorder().history().into_iter().filter(|it| it.answered_at > self.at_s))
        };
        let record = |it: &Scripted<'_>| {
            let mut records = answers(it).into_iter().flat_map(|it| it.seen.records().to_vec());
            records.find(|record| record.step == self.shown.step)
        };
        let is_earlier = |it: &Scripted<'_>| {
            answers(it).iter().filter_map(|it| it.seen.status()).any(|it| it.saved_step < self.shown.step)
        };
        cluster.wait_until("the step is shown again", |it| is_earlier(it) || record(it).is_some());
        assert!(!is_earlier(cluster), "a client was told of an earlier step than {}", self.shown.step);
        record(cluster).unwrap()
    }

    /// Brings back the host that knows, after which the step must be there as it was.
    fn assert_nothing_is_lost(&self, cluster: &mut Scripted<'_>) {
        cluster.revive(self.knowing);
        assert_eq!(self.await_answers(cluster), self.shown);
    }
}

#[test]
fn a_job_on_two_hosts_waits_for_the_absent_one_under_any_leader() {
    for steps_back in [1, 4] {
        run(2, &[], steps_back, |cluster, crash| {
            crash.restart_the_others(cluster);
            cluster.wait(WATCH_MS);
            restart_server(cluster);
            cluster.wait(WATCH_MS);
            crash.assert_nothing_is_lost(cluster);
        });
    }
}

#[test]
fn a_pause_waits_for_a_step_that_is_in_doubt() {
    run(HOSTS, &["min_hosts=5"], 1, |cluster, crash| {
        crash.restart_the_others(cluster);
        cluster.order(Order::Pause, WATCH_MS);
        cluster.wait(WATCH_MS);
        crash.assert_nothing_is_lost(cluster);
        assert!(cluster.order(Order::Pause, WATCH_MS));
    });
}

#[test]
fn the_next_leader_knows_that_a_step_is_in_doubt() {
    run(HOSTS, &["min_hosts=5"], 1, |cluster, crash| {
        crash.restart_the_others(cluster);
        cluster.wait(WATCH_MS);
        restart_server(cluster);
        cluster.wait(WATCH_MS);
        crash.assert_nothing_is_lost(cluster);
    });
}

#[test]
fn after_a_known_loss_a_holder_has_time_to_restart_before_its_step_is_computed_again() {
    run(HOSTS, &[], 1, |cluster, crash| {
        crash.restart_the_others(cluster);
        cluster.wait(14_000);
        crash.assert_nothing_is_lost(cluster);
    });
}

/// The hosts have merged their drop logs into that step's files, which only its manifest names.
#[test]
fn a_step_in_doubt_is_not_given_up_if_it_has_replaced_files_of_the_one_before() {
    run(HOSTS, &["tokens_per_step=1024", "balance.capacity_factor=0.5"], 1, |cluster, crash| {
        // They would have removed the older files on hearing of the commit. Every drop log here is small, and so is merged.
        for host in cluster.layout().hosts() {
            let mut files = cluster.files(host);
            let is_log = |name: &str, step| {
                FileId::parse(name).is_some_and(|id| id.kind == Kind::Drops && id.step == step)
            };
            let step = crash.shown.step;
            if !has_manifest(cluster, host, step - 1) && files.keys().any(|name| is_log(name, step)) {
                files.retain(|name, _| !is_log(name, step - 1));
                cluster.replace_files(host, files);
            }
        }
        crash.restart_the_others(cluster);
        cluster.wait(WATCH_MS);
        cluster.revive(crash.knowing);
        cluster.verify("job");
        crash.assert_nothing_is_lost(cluster);
    });
}

/// The generation has removed the files that showed the step to have been begun.
#[test]
fn a_step_stays_in_doubt_until_it_has_been_computed_again() {
    for holder_returns in [false, true] {
        run(HOSTS, &[], 1, |cluster, crash| {
            crash.restart_the_others(cluster);
            let (victim, disruption) = (Some(cluster.leader()), Disruption::Kill);
            let trigger = Trigger { phase: Phase::Recover, skip: 0, disruption, victim };
            cluster.await_trigger(trigger, WATCH_MS).expect("the job goes on without the absent host");
            if holder_returns {
                cluster.revive(crash.knowing);
            }
            restart_server(cluster);
            assert_eq!(crash.await_answers(cluster).digest, crash.shown.digest);
        });
    }
}

/// No revision of the register shows this loss. Only the job's own files do.
#[test]
fn a_store_that_goes_back_within_a_generation_is_doubted_too() {
    run(HOSTS, &[], 3, |cluster, crash| {
        // The other holder goes back by one step only, so that the job can be loaded.
        let mut known = cluster.files(crash.knowing);
        known.retain(|name, _| FileId::parse(name).is_some_and(|id| id.step < crash.shown.step));
        let is_old = |&it: &Node| it != crash.knowing && has_manifest(cluster, it, crash.shown.step - 3);
        let old = cluster.layout().hosts().find(is_old);
        known.extend(cluster.files(old.unwrap()));
        cluster.replace_files(old.unwrap(), known);
        let store = cluster.layout().store().start;
        cluster.replace_files(store, crash.old_store.clone());
        crash.restart_the_others(cluster);
        assert_eq!(crash.await_answers(cluster).digest, crash.shown.digest);
    });
}

/// Nothing shows this loss: it looks as if the leader and a host had died during the step.
#[test]
fn a_store_and_a_disk_that_go_back_by_the_same_step_leave_it_in_doubt() {
    run(HOSTS, &["min_hosts=5"], 1, |cluster, crash| {
        let store = cluster.layout().store().start;
        cluster.replace_files(store, crash.old_store.clone());
        crash.restart_the_others(cluster);
        cluster.wait(WATCH_MS);
        crash.assert_nothing_is_lost(cluster);
    });
}

#[test]
fn with_three_copies_nothing_is_computed_again() {
    run_with_copies(3, HOSTS, &[], 1, |cluster, crash| {
        crash.restart_the_others(cluster);
        assert_eq!(crash.await_answers(cluster), crash.shown);
    });
}

#[test]
fn a_step_that_full_disks_keep_from_being_adopted_is_neither_hidden_nor_removed() {
    run(HOSTS, &[], 1, |cluster, crash| {
        let layout = cluster.layout();
        cluster.replace_files(layout.store().start, crash.old_store.clone());
        layout.hosts().for_each(|host| cluster.set_full(host, true));
        layout.all().for_each(|node| cluster.revive(node));
        cluster.wait(WATCH_MS);
        assert!(has_manifest(cluster, crash.knowing, crash.shown.step), "a saved step was removed");
        layout.hosts().for_each(|host| cluster.set_full(host, false));
        crash.assert_nothing_is_lost(cluster);
    });
}
