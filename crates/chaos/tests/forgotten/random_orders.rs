//! Random orders of every kind to several jobs, while the store goes back under processes that may live on.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rayon::prelude::*;
use trimtab_chaos::rng::Rng;

use super::attempts::{max_hosts, set_max_hosts};
use super::*;

const JOBS: [&str; 5] = ["job", "second", "third", "fork", "short"];
const USERS: [&str; 3] = ["eve", "fay", "gus"];
const ABSENT: &str = "absent";

type Request = Arc<dyn Fn(Leader) -> BoxFuture<'static, Result<(), LeaderError>> + Send + Sync>;

/// All that a leader has shown at one moment.
#[derive(Default)]
struct Sight {
    values: Vec<(String, String)>,
    jobs: Vec<JobView>,
    losses: Vec<String>,
}

fn look(leader: &Leader) -> Sight {
    let mut sight = Sight::default();
    for job in JOBS {
        match leader.status(&id(job)) {
            Ok(view) => {
                sight.values.push((job.into(), format!("{:?}", view.submission.desired_state)));
                sight.values.push((format!("{job}'s setting"), setting(&view.submission.job)));
                sight.losses.extend(view.reason.clone().filter(|it| it.contains("data was lost")));
                sight.jobs.push(view);
            }
            Err(LeaderError::NotFound(_)) => sight.values.push((job.into(), ABSENT.into())),
            Err(LeaderError::Lost(why)) => sight.losses.push(why),
            Err(_) => {}
        }
    }
    for user in USERS {
        if let Ok(account) = leader.account(blake3::hash(user.as_bytes())) {
            sight.values.push((user.into(), account.map_or(ABSENT, |_| "valid").into()));
        }
    }
    sight
}

fn setting(job: &trimtab_job::Job) -> String {
    format!("{:?}", job.spec.save.keep_every)
}

/// What clients know of one job's state, of its setting, or of a token.
#[derive(Debug, Default)]
struct Known {
    value: Option<String>,
    /// What orders have asked for since, that got no answer.
    unconfirmed: Vec<String>,
}

/// The clients of a pool, who panic when it contradicts itself.
#[derive(Default)]
struct Clients {
    known: BTreeMap<String, Known>,
    newest: BTreeMap<JobId, JobView>,
    /// The jobs that were shown as stopped, and that nobody has asked to run since.
    stopped: BTreeSet<JobId>,
    records: BTreeMap<(JobId, u64), String>,
    /// A fork or a deletion that is not confirmed can leave a job without its files, which is a known issue.
    neither_forks_nor_deletes: bool,
}

impl Clients {
    fn of_the_first_job(cluster: &Scripted<'_>) -> Self {
        let first =
            [("job", "Run".into()), ("job's setting", setting(&cluster.job_file(&["save.keep_every=0"])))];
        let known = first.map(|(key, it)| (key.into(), Known { value: Some(it), ..Known::default() })).into();
        Self { known, ..Self::default() }
    }

    fn take_in(&mut self, sight: Sight) {
        assert_eq!(sight.losses, [""; 0]);
        for (key, value) in sight.values {
            let known = self.known.entry(key.clone()).or_default();
            if known.value.as_deref().unwrap_or(ABSENT) != value {
                let place = known.unconfirmed.iter().position(|it| *it == value);
                known.unconfirmed.remove(place.unwrap_or_else(|| panic!("{key} is {value} after {known:?}")));
                known.value = Some(value);
            }
        }
        for view in sight.jobs {
            let (job, step) = (view.id.clone(), view.saved_step);
            if let Some(old) = self.newest.get(&job) {
                assert!(step >= old.saved_step, "{job} is at step {step} after {}", old.saved_step);
                assert!(step > old.saved_step || view.digest == old.digest, "{job} has another digest");
                assert!(step == old.saved_step || !self.stopped.contains(&job), "stopped {job} has moved");
            }
            let may_run = self.known[job.as_str()].unconfirmed.iter().any(|it| it == "Run");
            if view.submission.desired_state != DesiredState::Run && !may_run {
                self.stopped.insert(job.clone());
            }
            self.newest.insert(job, view);
        }
    }

    /// Looks at every change for `ms`, or only until a job shows a new step.
    fn watch(&mut self, cluster: &mut Scripted<'_>, ms: u64, ends_at_a_step: bool) {
        let (sights, is_over) = (Arc::new(Mutex::new(Vec::new())), Arc::new(AtomicBool::new(false)));
        let shared = (sights.clone(), is_over.clone());
        cluster.begin_request(move |leader| {
            let (sights, is_over) = shared.clone();
            async move {
                let mut changes = leader.changes();
                while !is_over.load(Relaxed) {
                    let sight = look(&leader);
                    leader.confirm().await?;
                    sights.lock().push(sight);
                    let _ = tokio::time::timeout(Duration::from_millis(100), changes.changed()).await;
                }
                Ok(())
            }
        });
        let (until_s, mut has_looked) = (cluster.now_s() + ms as f64 / 1e3, false);
        let steps = |it: &Self| it.newest.values().map(|view| view.saved_step).sum::<u64>();
        'watching: while cluster.now_s() < until_s {
            cluster.wait(if ends_at_a_step { 2 } else { 20 });
            for sight in std::mem::take(&mut *sights.lock()) {
                let before = steps(self);
                self.take_in(sight);
                if std::mem::replace(&mut has_looked, true) && ends_at_a_step && steps(self) > before {
                    break 'watching;
                }
            }
        }
        is_over.store(true, Relaxed);
        cluster.give_up_request();
    }

    /// Gives a random order. An impatient client gives up soon after the leader has begun with it.
    fn order(&mut self, cluster: &mut Scripted<'_>, rng: &mut Rng, is_patient: bool) {
        let (job, user) = (rng.pick(&JOBS), rng.pick(&USERS));
        let is_absent = self.known.get(job).and_then(|it| it.value.as_deref()).is_none_or(|it| it == ABSENT);
        if self.neither_forks_nor_deletes && is_absent && JOBS[3..].contains(&job) {
            return self.order(cluster, rng, is_patient);
        }
        let keep_every = format!("save.keep_every={}", 1000 + rng.index(1_000_000));
        let (mut effects, mut first_effect) = (Vec::new(), None);
        let request: Request = if rng.one_in(6) {
            let is_revoked = self.known.get(user).is_some_and(|it| it.value.is_some());
            effects.push((user.to_owned(), if is_revoked { ABSENT } else { "valid" }.to_owned()));
            Arc::new(move |leader| {
                async move {
                    let account = Account { user: user.into(), is_admin: false };
                    match is_revoked {
                        true => leader.revoke_account(user).await.map(drop),
                        false => leader.add_account(blake3::hash(user.as_bytes()), &account).await.map(drop),
                    }
                }
                .boxed()
            })
        } else if is_absent && JOBS[3..].contains(&job) {
            let mut settings = vec!["save.keep_every=0".to_owned(), "hosts=2".into(), "min_hosts=2".into()];
            settings.extend(
                (job == "short").then(|| format!("steps={}", self.newest[&id("job")].saved_step + 30)),
            );
            effects.push((format!("{job}'s setting"), setting(&cluster.job_file(&[&settings[0]]))));
            first_effect = Some("Run");
            Arc::new(move |leader| {
                let settings = settings.clone();
                async move {
                    let fork = leader.begin_fork(&id("job"), None, &id(job)).await?;
                    let open = |path: &_| Dataset::open(path).map_err(JobError::from);
                    let file = fork.parent.fork(fork.point.clone(), &settings, open);
                    fork.finish("ada", file.map_err(|it| LeaderError::Conflict(it.to_string()))?)
                        .await
                        .map(drop)
                }
                .boxed()
            })
        } else if is_absent || JOBS[..3].contains(&job) && rng.one_in(4) {
            let file =
                cluster.job_file(&[&keep_every, &format!("hosts={}", 2 + rng.index(2)), "min_hosts=2"]);
            effects.push((format!("{job}'s setting"), setting(&file)));
            first_effect = is_absent.then_some("Run");
            Arc::new(move |leader| {
                let file = file.clone();
                async move { leader.submit(&id(job), "ada", file).await.map(drop) }.boxed()
            })
        } else {
            let wish = match rng.index(if job == "job" { 4 } else { 6 }) {
                0 | 1 => DesiredState::Run,
                2 | 3 => DesiredState::Pause,
                5 if !self.neither_forks_nor_deletes => DesiredState::Delete,
                _ => DesiredState::Cancel,
            };
            self.stopped.retain(|it| *it != id(job) || wish != DesiredState::Run);
            let value = if wish == DesiredState::Delete { ABSENT.into() } else { format!("{wish:?}") };
            effects.push((job.to_owned(), value));
            Arc::new(move |leader| {
                let wish = wish.clone();
                async move { leader.set_desired_state(&id(job), wish).await }.boxed()
            })
        };
        let attempts = Arc::new(Mutex::new(0));
        let counter = attempts.clone();
        let answer = cluster.begin_request(move |leader| {
            *counter.lock() += 1;
            request(leader).map(|outcome| match outcome {
                Err(error @ (LeaderError::Unavailable(_) | LeaderError::Deposed)) => Err(error),
                outcome => Ok(outcome),
            })
        });
        let mut until_s = cluster.now_s() + 10.0;
        let patience_ms = if is_patient { 10_000 } else { rng.any_scale(500) };
        while answer.lock().is_none() && cluster.now_s() < until_s {
            cluster.wait(1);
            if *attempts.lock() > 0 {
                until_s = until_s.min(cluster.now_s() + patience_ms as f64 / 1e3);
            }
        }
        cluster.give_up_request();
        let (answer, attempts) = (answer.lock().take(), *attempts.lock());
        tracing::info!("{effects:?} got {answer:?} in {attempts} attempts");
        if attempts == 0 || attempts == 1 && matches!(answer, Some(Err(_))) {
            return;
        }
        if let Some(value) = first_effect {
            let known = self.known.entry(job.into()).or_default();
            match answer {
                Some(Ok(())) => known.value = Some(value.into()),
                _ => known.unconfirmed.push(value.into()),
            }
        }
        for (key, value) in effects {
            let known = self.known.entry(key).or_default();
            match answer {
                Some(Ok(())) => *known = Known { value: Some(value), unconfirmed: Vec::new() },
                _ => known.unconfirmed.push(value),
            }
        }
    }

    /// With every host back, each job must have a status, all its files, and the records that it had.
    fn audit(&mut self, cluster: &mut Scripted<'_>) {
        for job in JOBS {
            let Ok(view) = status(cluster, job).unwrap_or_else(|| panic!("{job} has no status")) else {
                continue;
            };
            let mut found = Vec::new();
            for _ in 0..if view.saved_step > 0 { 10 } else { 0 } {
                found = problems(cluster, job);
                if found.is_empty() {
                    break;
                }
                cluster.wait(3000);
            }
            assert!(found.is_empty() || state(cluster, job).is_err(), "verify says of {job}: {found:?}");
            let steps = move |leader: Leader| async move { leader.steps(&id(job), 1, 10_000).await };
            for record in cluster.ask(LIMIT_MS, steps).into_iter().flatten() {
                let text = serde_json::to_string(&record).unwrap();
                assert_eq!(*self.records.entry((id(job), record.step)).or_insert(text.clone()), text);
            }
        }
    }
}

/// Three times the store goes back, perhaps with one disk. One host may be away before that, and another after it.
fn forget_at_random(seed: u64) {
    let rng = &mut Rng::new(seed, "orders");
    let host_count = 5 + rng.index(3);
    let mut scenario = Scenario { hosts_wanted: 2 + rng.index(3), ..Scenario::clean(0) };
    let racks = rng.pick(&[2, 3, host_count]);
    scenario.layout = Layout { host_count, server_count: 2, racks, copies: 2, ..scenario.layout };
    (scenario.weather.phase_ms_max, scenario.weather.disk_ms_max) = (900, rng.pick(&[1, 10, 100]));
    (scenario.save_every, scenario.snapshot_every) = (rng.pick(&[1, 1, 2]), rng.pick(&[None, Some(3)]));
    SIMULATOR.run_script(seed, &scenario, &["save.keep_every=0"], |cluster| {
        let (layout, clients) = (cluster.layout(), &mut Clients::of_the_first_job(cluster));
        let member = layout.store().start;
        cluster.expected_hosts = Some(host_count);
        await_shown(cluster, 1);
        clients.watch(cluster, 5000, false);
        (0..3).for_each(|_| clients.order(cluster, rng, true));
        let mut stores = vec![Files::new()];
        for _ in 0..3 {
            let [old, early, late, ..] = rng.shuffled(Vec::from_iter(0..host_count))[..] else {
                unreachable!()
            };
            let disruptions = [Disruption::Kill, Disruption::CutPower, Disruption::Freeze];
            let (mut disks, leaves_at) = (vec![Files::new()], rng.index(6));
            for turn in 0..3 {
                stores.push(store(cluster));
                disks.push(cluster.files(old));
                if turn == leaves_at {
                    cluster.disrupt(&[early], rng.pick(&disruptions));
                }
                if !rng.one_in(3) {
                    clients.order(cluster, rng, true);
                }
                clients.watch(cluster, rng.within(1000..=8000), true);
            }
            let (mut cuts, ailing) = (Vec::new(), rng.index(host_count));
            match rng.index(6) {
                0 => {
                    cuts.extend(layout.hosts().filter(|_| rng.one_in(2)).map(|host| (cluster.leader(), host)))
                }
                1 => cuts.push((cluster.leader(), member)),
                2 => _ = cluster.set_ailing(ailing, SLOW_DISK, true),
                3 => cluster.set_full(ailing, true),
                _ => {}
            }
            cluster.cut(&cuts);
            clients.watch(cluster, rng.any_scale(2000), true);
            if rng.one_in(2) {
                stores.push(store(cluster));
                clients.order(cluster, rng, false);
            }
            match rng.index(5) {
                0 => cluster.disrupt(&Vec::from_iter(layout.all()), Disruption::Kill),
                1 => cluster.disrupt(&Vec::from_iter(layout.servers()), Disruption::Kill),
                2 | 3 => {
                    let leader = cluster.leader();
                    cluster.disrupt(&[leader], rng.pick(&disruptions));
                }
                _ => {}
            }
            let leader = cluster.leader();
            let mut set_back = |node, files: &[Files], rng: &mut Rng| {
                let back = if rng.one_in(2) { rng.index(files.len()) } else { rng.index(2) };
                let files = files[files.len() - 1 - back].clone();
                let (is_noticed, restarts) = (rng.one_in(3), rng.one_in(2));
                tracing::info!("node {node} goes {back} backups back; noticed: {is_noticed}");
                if is_noticed || restarts {
                    cluster.disrupt(&[node], Disruption::Kill);
                }
                if is_noticed {
                    cluster.restore_backup(node, files)
                } else {
                    cluster.replace_files(node, files)
                }
            };
            set_back(member, &stores, rng);
            if !rng.one_in(3) {
                set_back(old, &disks, rng);
            }
            let mut away = vec![rng.pick(&[early, late, late, old])];
            cluster.disrupt(&away, rng.pick(&disruptions));
            away.extend(rng.one_in(2).then_some(leader));
            start_all_but(cluster, &away);
            if rng.one_in(3) {
                // Once more, while it is being rebuilt.
                clients.watch(cluster, rng.within(0..=3000), false);
                stores.push(store(cluster));
                clients.watch(cluster, rng.any_scale(6000), false);
                let files =
                    stores[rng.pick(&[0, stores.len() - 1, stores.len() - 1, stores.len() - 2])].clone();
                if rng.one_in(2) {
                    cluster.disrupt(&Vec::from_iter(layout.servers()), Disruption::Kill);
                }
                cluster.replace_files(member, files);
                start_all_but(cluster, &away);
            }
            clients.watch(cluster, rng.within(0..=20_000), false);
            for _ in 0..rng.index(3) {
                clients.order(cluster, rng, true);
                stores.push(store(cluster));
                clients.watch(cluster, rng.within(0..=3000), false);
            }
            cluster.mend(&cuts);
            cluster.set_ailing(ailing, SLOW_DISK, false);
            cluster.set_full(ailing, false);
            start_all_but(cluster, &[]);
            clients.watch(cluster, 20_000, false);
            clients.audit(cluster);
        }
        // Removals are judged by the store, which may have lost a deletion that its leader knows to be witnessed.
        let deleted = Vec::from_iter(JOBS.iter().filter(|job| state(cluster, job).is_err()));
        cluster
            .violations
            .retain(|it| !deleted.iter().any(|job| it.detail.contains(&format!("copies of {job}."))));
    });
}

/// Three times most disks fill up, orders are tried and servers restart. Then the store is lost or goes back, and a host with room is away.
fn fill_at_random(seed: u64) {
    let rng = &mut Rng::new(seed, "full");
    let (stable, spot_hosts) = (rng.pick(&[3, 3, 4, 5]), rng.pick(&[0, 0, 2]));
    let host_count = stable + spot_hosts;
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, server_count: 2, racks: host_count, copies: 2, ..scenario.layout };
    (scenario.weather.phase_ms_max, scenario.weather.disk_ms_max) = (1800, rng.pick(&[1, 10, 100]));
    scenario.save_every = rng.pick(&[1, 1, 3]);
    SIMULATOR.run_script(seed, &scenario, &["save.keep_every=0"], |cluster| {
        let (layout, clients) = (cluster.layout(), &mut Clients::of_the_first_job(cluster));
        cluster.expected_hosts = Some(stable);
        await_shown(cluster, 1);
        clients.neither_forks_nor_deletes = true;
        while clients.newest.is_empty() {
            clients.watch(cluster, 20_000, true);
        }
        (0..2).for_each(|_| clients.order(cluster, rng, true));
        let (servers, mut stores) = (Vec::from_iter(layout.servers()), Vec::new());
        for round in 0..3 {
            let mut full = rng.shuffled(Vec::from_iter(0..stable));
            let mut away = vec![full.pop().unwrap()];
            full.iter().for_each(|&host| cluster.set_full(host, true));
            for _ in 0..rng.index(7) {
                stores.push(store(cluster));
                if rng.one_in(2) {
                    clients.order(cluster, rng, false);
                }
                cluster.disrupt(&servers, Disruption::Kill);
                start_all_but(cluster, &[]);
                clients.watch(cluster, rng.within(4000..=8000), false);
            }
            clients.order(cluster, rng, false);
            stores.push(store(cluster));
            away.extend((stable..host_count).filter(|_| !rng.one_in(3)));
            cluster.disrupt(&[&servers[..], &away].concat(), Disruption::Kill);
            let older = if rng.one_in(2) { Files::new() } else { stores[rng.index(stores.len())].clone() };
            cluster.replace_files(layout.store().start, older);
            full.iter().for_each(|&host| cluster.set_full(host, false));
            start_all_but(cluster, &away);
            let is_limited = cluster.ask(15_000, move |leader| set_max_hosts(leader, round + 1)).is_some();
            for _ in 0..rng.index(3) {
                clients.order(cluster, rng, true);
                clients.watch(cluster, rng.within(0..=8000), true);
            }
            if rng.one_in(3) {
                // To a revision that was only attempted.
                crash(cluster, stores[rng.index(stores.len())].clone());
            }
            start_all_but(cluster, &[]);
            clients.watch(cluster, 15_000, false);
            let limit = cluster.ask(LIMIT_MS, max_hosts).expect("every host is here");
            assert!(!is_limited || limit == Some(round + 1), "the limit of round {round} is {limit:?}");
        }
        clients.audit(cluster);
    });
}

/// One host, or the leader with a host or a rack, or the store with a host.
fn lose_at_random(seed: u64) {
    let rng = &mut Rng::new(seed, "common");
    let host_count = 3 + rng.index(6);
    let mut scenario = Scenario { hosts_wanted: 2 + rng.index(host_count - 1), ..Scenario::clean(0) };
    let racks = rng.pick(&[2, 3, host_count]);
    scenario.layout = Layout { host_count, server_count: 2, racks, copies: 2, ..scenario.layout };
    (scenario.weather.phase_ms_max, scenario.weather.disk_ms_max) = (450, rng.pick(&[1, 10, 30]));
    scenario.snapshot_every = rng.pick(&[None, Some(3)]);
    SIMULATOR.run_script(seed, &scenario, &["save.keep_every=0"], |cluster| {
        let layout = cluster.layout();
        cluster.expected_hosts = Some(host_count);
        await_shown(cluster, 2);
        if rng.one_in(2) {
            assert!(submit(cluster, "second", &["hosts=2"]));
            cluster.wait(rng.any_scale(10_000));
            let wish = rng.pick(&[DesiredState::Pause, DesiredState::Cancel, DesiredState::Delete]);
            assert!(order(cluster, "second", wish));
        }
        for _ in 0..2 {
            let backup = store(cluster);
            cluster.wait(rng.any_scale(10_000));
            let (host, leader, kind) = (rng.index(host_count), cluster.leader(), rng.index(6));
            let rack = Vec::from_iter((0..host_count).filter(|it| it % racks == host % racks));
            let lost = match kind {
                0 | 3 => vec![host],
                2 if 2 * rack.len() <= host_count => [rack, vec![leader]].concat(),
                _ => vec![host, leader],
            };
            let disruption = rng.pick(&[Disruption::Kill, Disruption::CutPower, Disruption::Freeze]);
            let (step, since_s) = (cluster.committed_step().unwrap(), cluster.now_s());
            cluster.disrupt(&lost, disruption);
            if kind == 5 {
                cluster.disrupt(&Vec::from_iter(layout.servers()), Disruption::Kill);
                layout.servers().for_each(|server| cluster.revive(server));
            }
            let older_store = if rng.one_in(2) { Files::new() } else { backup };
            if kind >= 3 {
                cluster.replace_files(layout.store().start, older_store);
            }
            let goes_on = |it: &Scripted<'_>| it.recorder().newest().unwrap().step > step + 1;
            cluster.wait_until("it goes on", |it| goes_on(it) || it.now_s() > since_s + 90.0);
            let (seconds, why) = (cluster.now_s() - since_s, cluster.job("job").and_then(|it| it.reason));
            assert!(seconds < 30.0, "fault {kind} on {lost:?} cost {seconds:.0} s: {why:?}");
            start_all_but(cluster, &[]);
            cluster.wait(30_000);
        }
    });
}

/// Set `TRIMTAB_FORGOTTEN_SEEDS` to `FIRST..END` for others.
fn run_seeds(usual: &str, run: impl Fn(u64) + Sync) {
    LazyLock::force(&SIMULATOR);
    let seeds = std::env::var("TRIMTAB_FORGOTTEN_SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| {
        let Err(panic) = catch_unwind(AssertUnwindSafe(|| run(seed))) else { return false };
        eprintln!("seed {seed}: {:?}", panic.downcast_ref::<String>());
        true
    };
    let failed: Vec<u64> =
        (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter().filter(fails).collect();
    assert_eq!(failed, [0; 0], "these seeds failed");
}

#[test]
fn no_answer_goes_back_whatever_was_ordered_and_whichever_processes_live_on() {
    run_seeds("0..8", forget_at_random);
}

#[test]
fn no_answer_goes_back_after_full_disks_restarts_and_a_lost_store() {
    run_seeds("0..8", fill_at_random);
}

#[test]
fn a_common_fault_costs_under_30_s_in_any_layout() {
    run_seeds("0..8", lose_at_random);
}
