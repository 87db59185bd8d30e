//! A nemesis for planned departures. It drains hosts and gives them notice, in pairs and on top of each other, and times
//! forks, restores and crashes at the stages of the hand-overs.
//!
//! Invariants:
//! - A host that the pool has *released*, by confirming its drain or by telling it to leave, is destroyed at some later
//!   moment. No copy on it is spared, and none counts meanwhile. Every other host keeps its disk.
//! - The hosts that are leaving, or are too new to vote, are never a majority.

mod errands;
mod notices;
mod saved;

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use tracing_subscriber::filter::Targets;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_coordinator::DesiredState;

use self::errands::Errand;
pub(super) use self::errands::{Errands, run_errands};
use self::saved::{Archived, Disks, Extent, saved_step};
use super::world::World;
use super::{Outcome, Scenario, Scripted, Simulator};
use crate::history::{Expected, Promise, Violation, check};
use crate::nemesis::{Ailment, Disruption, Files, Node, Phase, Testbed, Trigger};
use crate::rng::Rng;

const LOOK_EVERY_MS: u64 = 100;
const HEALING_LIMIT_MS: u64 = 400_000;
const STAGE_AWAITED_MS: u64 = 4000;
/// A hand-over has fewer stages than this for each of its hosts.
const STAGES_PER_HOST: usize = 6;
const SLOW_DISK: Ailment = Ailment::SlowDisk { sync_ms: 700 };
const RESTORED: &str = "restored";

/// What the nemesis does next.
#[derive(Clone, Copy, Debug)]
enum Act {
    Notice,
    Drain,
    /// Destroys every released host, and starts an empty one in its place.
    Replace,
    Fork,
    Restore,
    PauseOrResume,
    /// The victim starts again at once, with its disk.
    KillIn(Phase),
    KillLeader,
    /// One host gets a slow disk or a narrow link, in place of the last.
    SlowDown,
}

/// Each seed draws from a few of these, besides drains, notices and replacements.
const FURTHER_ACTS: [Act; 7] = [
    Act::Fork,
    Act::Restore,
    Act::PauseOrResume,
    Act::KillIn(Phase::Commit),
    Act::KillIn(Phase::Write),
    Act::KillLeader,
    Act::SlowDown,
];

struct Departures<'a, 'b> {
    cluster: &'a mut Scripted<'b>,
    rng: Rng,
    errands: Arc<Mutex<Errands>>,
    archived: Option<Arc<Archived>>,
    /// The jobs that have been confirmed.
    jobs: Vec<JobId>,
    forks: usize,
    is_paused: bool,
    noticed: BTreeSet<Node>,
    /// From the order to drain until its end is confirmed.
    draining: BTreeSet<Node>,
    released: BTreeSet<Node>,
    newcomers: Vec<Node>,
    ailing: Option<(Node, Ailment)>,
    looked_at_s: f64,
}

fn job_id(id: &str) -> JobId {
    id.parse().expect("a valid id")
}

impl Outcome {
    fn of_a_script(violations: Vec<Violation>, world: &World) -> Self {
        let (survivals, late, landed) = Default::default();
        let (trace_hash, simulated_s) = (world.trace_hash(), world.now_s());
        Self { survivals, violations, late, landed, trace_hash, simulated_s, saw_a_pipeline: false }
    }
}

impl Simulator {
    /// Runs one seed of planned departures. The scenario's own faults are ignored.
    pub fn run_departures(&self, seed: u64, scenario: &Scenario, log: &Targets) -> Outcome {
        let archived = self.archive_a_job(scenario);
        let (mut cluster, world, _listening) = self.start_script(seed, scenario, &[], log);
        let mut departures = Departures {
            errands: cluster.errands(),
            cluster: &mut cluster,
            rng: Rng::new(seed, "departures"),
            archived: Some(archived.into()),
            jobs: vec![job_id("job")],
            forks: 0,
            is_paused: false,
            noticed: BTreeSet::new(),
            draining: BTreeSet::new(),
            released: BTreeSet::new(),
            newcomers: Vec::new(),
            ailing: None,
            looked_at_s: 0.0,
        };
        let verdict = catch_unwind(AssertUnwindSafe(|| departures.attack().and_then(|()| departures.heal())));
        let verdict = verdict.unwrap_or_else(|_| Err(Promise::Recovers.broken("a process panicked".into())));
        let mut violations = std::mem::take(&mut cluster.violations);
        violations.extend(verdict.err());
        let expected = Expected { last_step: 1, ..Expected::of(&cluster.job_file(&[]).spec) };
        violations.extend(check(&cluster.recorder().history(), &expected));
        Outcome::of_a_script(violations, &world)
    }

    /// A paused job of another pool, with a kept step.
    fn archive_a_job(&self, scenario: &Scenario) -> Archived {
        let (copies, mut archived) = (scenario.layout.copies, None);
        let mut other = Scenario::clean(scenario.variant);
        (other.layout.host_count, other.layout.copies) = (copies, copies);
        self.run_script(0, &other, &[], |cluster| {
            cluster.submit(RESTORED, "bob", &[]);
            cluster.poll_until("it has kept a step", 10, |it| {
                saved_step(&**it, RESTORED).is_some_and(|it| it.step > 5)
            });
            cluster.ask(HEALING_LIMIT_MS, async |leader| {
                leader.set_desired_state(&job_id(RESTORED), DesiredState::Pause).await
            });
            archived = Archived::of(&**cluster, RESTORED);
        });
        archived.expect("a pool without faults keeps its files")
    }
}

impl Departures<'_, '_> {
    fn attack(&mut self) -> Result<(), Violation> {
        self.cluster.answers_while_computing = true;
        self.demand("the job saves no step", |it| it.cluster.committed_step() > Some(2))?;
        let mut kinds = self.rng.shuffled(FURTHER_ACTS);
        kinds.truncate(self.rng.pick(&[1, 2, 3, FURTHER_ACTS.len()]));
        for _ in 0..self.rng.within(4..=8) {
            if self.room() < 2 || self.rng.one_in(2) {
                self.watch(10_000, |it| it.leaving().is_subset(&it.released))?;
                if self.room() < 2 || self.rng.one_in(2) {
                    self.act(Act::Replace)?;
                    if self.newcomers.len() > 1 && self.rng.one_in(2) {
                        // The save before a hand-over to them then outlasts a pass of the repairer.
                        let incumbents =
                            self.cluster.layout().hosts().filter(|it| !self.newcomers.contains(it));
                        let host = self.rng.shuffled(incumbents)[0];
                        self.set_ailing(Some((host, SLOW_DISK)));
                        self.act(Act::Drain)?;
                    }
                }
            }
            let departure = self.rng.pick(&[Act::Notice, Act::Drain]);
            let further = Vec::from_iter((0..self.rng.index(3)).map(|_| self.rng.pick(&kinds)));
            for act in self.rng.shuffled(further.into_iter().chain([departure])) {
                self.act(act)?;
            }
        }
        Ok(())
    }

    /// Does it, and then waits for some stage of the hand-over that follows, or for some time.
    fn act(&mut self, act: Act) -> Result<(), Violation> {
        tracing::info!("{act:?}");
        match act {
            Act::Notice => {
                let notice_ms = self.rng.pick(&[2000, 8000, 25_000, 25_000]);
                for host in self.victims() {
                    self.noticed.extend(self.cluster.take_back(host, notice_ms).then_some(host));
                }
            }
            Act::Drain => {
                for host in self.victims() {
                    tracing::info!("drain of h{host}");
                    self.draining.insert(host);
                    self.errands.lock().give(Errand::Drain(host));
                }
            }
            Act::Replace => self.replace_released_hosts(),
            Act::Fork => {
                self.forks += 1;
                let (parent, id) = (self.rng.pick(&self.jobs), job_id(&format!("fork{}", self.forks)));
                self.errands.lock().give(Errand::Fork { parent, id });
            }
            Act::Restore => {
                self.archived.take().into_iter().for_each(|it| self.errands.lock().give(Errand::Restore(it)))
            }
            Act::PauseOrResume => self.pause_or_resume(),
            Act::KillIn(phase) => {
                let crash = Trigger { phase, skip: 0, disruption: Disruption::Kill, victim: None };
                let victim = self.cluster.await_trigger(crash, STAGE_AWAITED_MS);
                victim
                    .filter(|it| !self.noticed.contains(it))
                    .into_iter()
                    .for_each(|it| self.cluster.revive(it));
            }
            Act::KillLeader => {
                let leader = self.cluster.leader();
                self.cluster.disrupt(&[leader], Disruption::Kill);
                self.cluster.revive(leader);
            }
            Act::SlowDown => {
                let host = self.rng.index(self.cluster.layout().host_count);
                let ailments = [SLOW_DISK, Ailment::NarrowLink { kbit_per_s: 800 }];
                let ailment = self.rng.pick(&ailments);
                self.set_ailing(Some((host, ailment)));
            }
        }
        if self.rng.one_in(2) {
            let stage =
                self.cluster.stages() + self.rng.index(STAGES_PER_HOST * self.cluster.layout().host_count);
            self.watch(STAGE_AWAITED_MS, |it| it.cluster.stages() > stage).map(drop)
        } else {
            let pause_ms = self.rng.any_scale(STAGE_AWAITED_MS);
            self.watch(pause_ms, |_| false).map(drop)
        }
    }

    fn leaving(&self) -> BTreeSet<Node> {
        &self.noticed | &self.draining
    }

    /// How many more stable hosts may go.
    fn room(&self) -> usize {
        let has_no_vote = |host: Node| {
            !self
                .cluster
                .files(host)
                .keys()
                .filter_map(|name| FileId::parse(name))
                .any(|it| it.kind == Kind::Register)
        };
        let (stable, leaving) = (self.cluster.spot_hosts().start, self.leaving());
        ((stable - 1) / 2)
            .saturating_sub((0..stable).filter(|&it| leaving.contains(&it) || has_no_vote(it)).count())
    }

    /// The latest newcomers, or one or all of the holders of some file.
    fn victims(&mut self) -> Vec<Node> {
        let (disks, job, leaving) = (Disks::of(&**self.cluster), self.rng.pick(&self.jobs), self.leaving());
        let mut victims = std::mem::take(&mut self.newcomers);
        if victims.is_empty() || self.rng.one_in(3) {
            let files = saved_step(&**self.cluster, job.as_str())
                .map(|it| Vec::from_iter(disks.needed_for(&it, Extent::Everything)));
            victims = files.map(|files| disks.holders(&self.rng.pick(&files))).unwrap_or_default();
        }
        let mut victims = self.rng.shuffled(victims.into_iter().filter(|host| !leaving.contains(host)));
        victims.truncate(self.room().min(self.rng.pick(&[1, 3, 3])));
        victims
    }

    fn replace_released_hosts(&mut self) {
        self.take_in_releases();
        self.newcomers = Vec::from_iter(std::mem::take(&mut self.released));
        self.cluster.disrupt(&self.newcomers, Disruption::CutPower);
        for &host in &self.newcomers {
            if self.noticed.remove(&host) {
                // A notice leaves one copy of each file at least, and only a drain leaves all.
                self.cluster.recorder().excuse(self.cluster.files(host).into_keys());
            } else {
                self.errands.lock().give(Errand::Undrain(host));
            }
            self.cluster.replace_files(host, Files::new());
            self.cluster.revive(host);
        }
    }

    fn pause_or_resume(&mut self) {
        let errands = &mut *self.errands.lock();
        if !errands.open.values().any(|errand| matches!(errand, Errand::Order(..))) {
            self.is_paused = !self.is_paused;
            let state = if self.is_paused { DesiredState::Pause } else { DesiredState::Run };
            errands.give(Errand::Order(job_id("job"), state));
        }
    }

    fn set_ailing(&mut self, ailing: Option<(Node, Ailment)>) {
        if let Some((host, ailment)) = std::mem::replace(&mut self.ailing, ailing) {
            self.cluster.set_ailing(host, ailment, false);
        }
        if let Some((host, ailment)) = ailing {
            self.cluster.set_ailing(host, ailment, true);
        }
    }

    /// A host that has exited without being released starts again, with its disk.
    fn take_in_releases(&mut self) {
        self.released.extend(self.cluster.take_hosts_let_go());
        for errand in std::mem::take(&mut self.errands.lock().confirmed) {
            match errand {
                Errand::Drain(host) => {
                    tracing::info!("h{host} is drained");
                    self.released.insert(host);
                }
                Errand::Undrain(host) => drop(self.draining.remove(&host)),
                Errand::Fork { id, .. } => self.jobs.push(id),
                Errand::Restore(archived) => self.jobs.push(archived.manifest.id().job.clone()),
                Errand::Order(..) => {}
            }
        }
        for host in &self.noticed - &self.released {
            if self.cluster.has_exited(host) {
                self.noticed.remove(&host);
                self.cluster.revive(host);
            }
        }
    }

    /// Fails if some job's saved step needs a released host.
    fn look(&mut self) -> Result<(), Violation> {
        self.looked_at_s = self.cluster.now_s();
        let disks = Disks::of(&**self.cluster);
        for manifest in self.jobs.iter().filter_map(|job| saved_step(&**self.cluster, job.as_str())) {
            let is_lost = |file: &FileId| disks.holders(file).iter().all(|host| self.released.contains(host));
            if let Some(file) = disks.needed_for(&manifest, Extent::Everything).into_iter().find(is_lost) {
                return Err(Promise::EnoughCopies.broken(format!(
                    "at {}, no host that stays has {file}, which step {} needs",
                    self.looked_at_s, manifest.step
                )));
            }
        }
        Ok(())
    }

    /// Lets time pass until it `is_done`, and says whether that was within `limit_ms`.
    fn watch(&mut self, limit_ms: u64, is_done: impl Fn(&Self) -> bool) -> Result<bool, Violation> {
        for _ in 0..limit_ms {
            self.take_in_releases();
            if self.cluster.now_s() >= self.looked_at_s + LOOK_EVERY_MS as f64 / 1e3 {
                self.look()?;
            }
            if is_done(self) {
                return Ok(true);
            }
            self.cluster.wait(1);
        }
        Ok(false)
    }

    fn demand(&mut self, complaint: &str, is_done: impl Fn(&Self) -> bool) -> Result<(), Violation> {
        for _ in 0..HEALING_LIMIT_MS / LOOK_EVERY_MS {
            self.watch(LOOK_EVERY_MS, |_| false)?;
            if is_done(self) {
                return Ok(());
            }
        }
        let (now_s, status) = (self.cluster.now_s(), self.cluster.recorder().last_status());
        Err(Promise::Recovers.broken(format!("at {now_s}, {complaint}; the last status was {status:?}")))
    }

    /// Every command must end, the job must go on, and every job must get back all its copies.
    fn heal(&mut self) -> Result<(), Violation> {
        self.set_ailing(None);
        let is_quiet = |it: &Self| it.errands.lock().open.is_empty() && it.leaving() == it.released;
        self.demand("a command does not end", is_quiet)?;
        self.replace_released_hosts();
        if self.is_paused {
            self.pause_or_resume();
        }
        let step = self.cluster.committed_step().unwrap_or(0) + 2;
        self.demand("the job does not go on", |it| {
            is_quiet(it) && it.cluster.committed_step() >= Some(step)
        })?;
        for job in self.jobs.clone() {
            self.cluster.begin_verifying(job.as_str());
            self.demand(&format!("{job} is not found sound"), |it| it.cluster.is_verified())?;
        }
        self.pause_or_resume();
        let shown_step = |it: &Self| it.cluster.recorder().newest().map(|newest| newest.step);
        self.demand("the last step is not shown", |it| {
            is_quiet(it) && shown_step(it) == it.cluster.committed_step()
        })
    }
}
