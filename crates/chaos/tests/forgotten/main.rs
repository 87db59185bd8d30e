//! The store forgets something that a client has been told. The pool may then wait, but may not say anything older.

mod attempts;
mod identity;
mod known_issues;
mod late_findings;
mod majority;
mod marks;
mod orders;
mod random;
mod random_orders;
mod revocations;
mod steps;
mod unheard;
mod witnesses;

use std::sync::LazyLock;
use std::time::Duration;

use trimtab_chaos::history::Step;
use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Layout, Node, Order, Position, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_coordinator::{Account, DesiredState, HostState, JobState, JobView, Leader, LeaderError};
use trimtab_data::Dataset;
use trimtab_job::JobError;

const HOSTS: usize = 5;
const LIMIT_MS: u64 = 30_000;
/// Longer than an election, a rebuild of the store and a pass of the repairer together.
const WATCH_MS: u64 = 40_000;
const SLOW_DISK: Ailment = Ailment::SlowDisk { sync_ms: 8000 };

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn run(job_hosts: usize, settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) {
    run_on(HOSTS, job_hosts, settings, script);
}

/// Hosts in a rack each, two servers, and a job on `job_hosts` that has shown step 3.
fn run_on(host_count: usize, job_hosts: usize, settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) {
    run_with_phases(150, host_count, job_hosts, settings, script);
}

fn run_with_phases(
    phase_ms_max: u64,
    host_count: usize,
    job_hosts: usize,
    settings: &[&str],
    script: impl FnOnce(&mut Scripted<'_>),
) {
    let mut scenario = Scenario { hosts_wanted: job_hosts, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, server_count: 2, racks: host_count, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = phase_ms_max;
    SIMULATOR.run_script(0, &scenario, &[&["save.keep_every=0"], settings].concat(), |cluster| {
        await_shown(cluster, 3);
        script(cluster);
    });
}

fn id(name: &str) -> JobId {
    name.parse().unwrap()
}

fn host_id(host: Node) -> HostId {
    format!("h{host}").parse().unwrap()
}

fn await_shown(cluster: &mut Scripted<'_>, step: u64) -> Step {
    cluster.poll_until("a step is shown", 1, |it| it.recorder().newest().is_some_and(|it| it.step >= step));
    cluster.recorder().newest().unwrap()
}

fn order(cluster: &mut Scripted<'_>, job: &'static str, wish: DesiredState) -> bool {
    let request = move |leader: Leader| {
        let wish = wish.clone();
        async move { leader.set_desired_state(&id(job), wish).await }
    };
    cluster.ask(LIMIT_MS, request).is_some()
}

/// `None` if it is withheld.
fn status(cluster: &mut Scripted<'_>, job: &'static str) -> Option<Result<JobView, LeaderError>> {
    cluster.ask(WATCH_MS, move |leader| async move {
        match leader.status(&id(job)) {
            Err(error @ (LeaderError::Unavailable(_) | LeaderError::Deposed)) => Err(error),
            answer => Ok(answer),
        }
    })
}

fn state(cluster: &mut Scripted<'_>, job: &'static str) -> Result<JobState, LeaderError> {
    status(cluster, job).expect("every host is here, so there is a status").map(|view| view.state)
}

/// What `verify` finds.
fn problems(cluster: &mut Scripted<'_>, job: &'static str) -> Vec<String> {
    let verify = move |leader: Leader| async move {
        Ok(leader.verify(&id(job)).await.map_or_else(|error| vec![error.to_string()], |it| it.problems))
    };
    cluster.ask(WATCH_MS, verify).expect("there is a leader")
}

fn store(cluster: &Scripted<'_>) -> Files {
    cluster.files(cluster.layout().store().start)
}

/// Every process is killed, and the store is given these files. No host's disk is touched.
fn crash(cluster: &mut Scripted<'_>, store: Files) {
    let layout = cluster.layout();
    cluster.disrupt(&Vec::from_iter(layout.all()), Disruption::Kill);
    cluster.replace_files(layout.store().start, store);
}

fn start_all_but(cluster: &mut Scripted<'_>, away: &[Node]) {
    cluster.layout().all().filter(|node| !away.contains(node)).for_each(|node| cluster.revive(node));
}

/// Every process is killed, and no file is lost.
fn restart_all_but(cluster: &mut Scripted<'_>, away: &[Node]) {
    let kept = store(cluster);
    crash(cluster, kept);
    start_all_but(cluster, away);
}

fn holders(cluster: &Scripted<'_>, is_it: impl Fn(&FileId) -> bool) -> Vec<Node> {
    let has_it =
        |host: &Node| cluster.files(*host).keys().filter_map(|it| FileId::parse(it)).any(|it| is_it(&it));
    cluster.layout().hosts().filter(has_it).collect()
}

fn manifest_holders(cluster: &Scripted<'_>, step: u64) -> Vec<Node> {
    holders(cluster, |file| file.job == id("job") && file.kind == Kind::Manifest && file.step == step)
}

/// As if these files had not been written yet when the host stopped.
fn unwrite(cluster: &mut Scripted<'_>, host: Node, is_it: impl Fn(&FileId) -> bool) {
    let mut files = cluster.files(host);
    files.retain(|name, _| !FileId::parse(name).is_some_and(|file| file.job == id("job") && is_it(&file)));
    cluster.replace_files(host, files);
}

fn is_after(step: u64) -> impl Fn(&FileId) -> bool {
    move |file| file.kind != Kind::Submission && file.step > step
}

/// No status since `since_s` may be of a step before `shown`, unless it says that data was lost and that is `excused`.
fn assert_not_set_back(cluster: &Scripted<'_>, since_s: f64, shown: u64, excused: bool) {
    for answer in cluster.recorder().history().iter().filter(|it| it.asked_at > since_s) {
        let Some(status) = answer.seen.status().filter(|it| it.saved_step < shown) else { continue };
        let says_so = status.reason.as_ref().is_some_and(|it| it.contains("data was lost"));
        assert!(excused && says_so, "after step {shown}, a client was told {status:?}");
    }
}

fn submit(cluster: &mut Scripted<'_>, name: &'static str, settings: &[&str]) -> bool {
    let job = cluster.job_file(settings);
    let request = move |leader: Leader| {
        let job = job.clone();
        async move { leader.submit(&id(name), "ada", job).await }
    };
    cluster.ask(LIMIT_MS, request).is_some()
}

fn host_state(cluster: &mut Scripted<'_>, host: Node) -> HostState {
    let find = move |leader: Leader| async move {
        leader.check_informed()?;
        Ok(leader.hosts().into_iter().find(|it| it.id == host_id(host)).unwrap().state)
    };
    cluster.ask(WATCH_MS, find).unwrap()
}
