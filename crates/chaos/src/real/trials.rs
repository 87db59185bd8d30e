//! What faults cost a real job on a local cluster. Each trial prints its figures, and fails if a promise is broken.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::Signal;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use trimtab_job::JobSpec;

use super::campaign::clean_run;
use super::local::{Local, Watched, wait_for};
use super::program::{now_s, stdout_of};
use crate::dice::Dice;
use crate::history::pace::{goodput, quantile, step_seconds};
use crate::history::{Dropped, Step, worst_window};

const RECOVERY_S_MAX: f64 = 30.0;
const WINDOW_STEPS: usize = 100;

/// What every trial needs.
pub struct Trial<'a> {
    /// The program under test.
    pub trimtab: &'a Path,
    /// A folder for the cluster.
    pub folder: &'a Path,
    /// The job. A trial stops it when it has seen enough, so it should have steps to spare.
    pub spec: JobSpec,
    /// Whether to run it on one host afterwards, and compare every step.
    pub compare: bool,
}

impl Trial<'_> {
    fn hosts(&self) -> anyhow::Result<usize> {
        self.spec.hosts.context("the job must set `hosts`")
    }

    fn start(&self, name: &str) -> anyhow::Result<(Local, Watched)> {
        let local = Local::up(self.trimtab, &self.folder.join(name), &self.spec, self.hosts()?)?;
        let job = local.submit(&self.spec)?;
        job.await_steps(0.0, self.hosts()?, 3)?;
        Ok((local, job))
    }

    fn judge(&self, local: &Local, job: Watched) -> anyhow::Result<Vec<Step>> {
        let clean = |last_step| {
            self.compare.then(|| clean_run(self.trimtab, &self.spec, self.folder, last_step)).transpose()
        };
        let steps = job.judge(local, clean)?;
        let busiest = worst_window(&steps.iter().collect::<Vec<_>>()).context("no step was saved")?;
        let compared = if self.compare { "equal to one host's" } else { "not compared with one host's" };
        println!(
            "{} steps, {compared}; the busiest host of any window had {:.3}x the mean",
            steps.len(),
            busiest.ratio
        );
        Ok(steps)
    }

    /// Times each of `losses` hosts' loss until the first step that is saved without it. There is no spare. A host
    /// is killed, or with `silently` frozen, which its peers can tell only by a timeout.
    pub fn recovery(&self, losses: usize, silently: bool) -> anyhow::Result<()> {
        let (hosts, (mut local, job)) = (self.hosts()?, self.start("recovery")?);
        let (mut dice, mut seconds) = (Dice::new(self.spec.seed, "victims"), Vec::new());
        for victim in dice.shuffled(0..hosts).into_iter().cycle().take(losses) {
            sleep(Duration::from_millis(dice.within(0..=2000)));
            let lost_at = now_s();
            local.signal(victim, if silently { Signal::STOP } else { Signal::KILL });
            let without = |step: &Step| !step.layers[0].host_load.contains_key(&local.hosts[victim].id);
            let next = wait_for("a step without the host", || {
                job.witness.saved_after(lost_at).into_iter().find(without)
            })?;
            seconds.push(next.saved_at - lost_at);
            tracing::info!(
                "{} was lost, and step {} saved {:.2} s later",
                local.hosts[victim].id,
                next.step,
                next.saved_at - lost_at
            );
            if silently {
                local.signal(victim, Signal::CONT)
            } else {
                local.restart(victim)?
            }
            job.await_steps(now_s(), hosts, 2)?;
        }
        let (median, worst) = (quantile(&seconds, 0.5), quantile(&seconds, 1.0));
        println!(
            "{losses} losses of one of {hosts} hosts: next saved step after {median:.2} s (median), {worst:.2} s (worst)"
        );
        let steps = self.judge(&local, job)?;
        println!("the median step took {:.2} s", quantile(&step_seconds(&steps), 0.5));
        ensure!(worst <= RECOVERY_S_MAX, "a recovery took more than {RECOVERY_S_MAX} s");
        Ok(())
    }

    /// Loses `losses` hosts for good, one by one, then trains a whole window on the rest.
    pub fn attrition(&self, losses: usize) -> anyhow::Result<()> {
        let (hosts, (local, job)) = (self.hosts()?, self.start("attrition")?);
        for lost in 1..=losses {
            // Neighbours are partners, so this fails unless copies are made again in between.
            local.signal(lost - 1, Signal::KILL);
            job.await_steps(now_s(), hosts - lost, if lost == losses { WINDOW_STEPS } else { 10 })?;
        }
        self.judge(&local, job).map(drop)
    }

    /// Runs the job twice at once, each on cores of its own, so that both feel the same drift of the machine. In
    /// one, a host is killed every minute, and restarted after `down`.
    pub fn goodput(&self, minutes: u64, down: Duration) -> anyhow::Result<()> {
        let (allowed, hosts) = (sched_getaffinity(None)?, self.hosts()?);
        let cores: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        ensure!(cores.len() >= 2 * hosts, "this needs {} cores, two for each host", 2 * hosts);
        // Every process that a thread starts inherits its cores.
        let run = |half: usize, name, down| {
            let mut own = CpuSet::new();
            cores.iter().skip(half).step_by(2).take(hosts).for_each(|&core| own.set(core));
            sched_setaffinity(None, &own)?;
            self.timed_run(name, minutes, down)
        };
        let (clean, faulty) = std::thread::scope(|scope| {
            let clean = scope.spawn(|| run(0, "clean", None));
            let faulty = run(1, "faulty", Some(down));
            (clean.join().expect("the clean run does not panic"), faulty)
        });
        let ((clean, clean_steps), (faulty, steps)) = (clean?, faulty?);
        let compared = steps.len().min(clean_steps.len());
        let differs = steps.iter().zip(&clean_steps).find(|(step, clean)| step.digest != clean.digest);
        ensure!(differs.is_none(), "a step differs from the clean run's: {differs:?}");
        println!(
            "goodput with faults is {:.1}% of the clean run's; {compared} digests are the same",
            100.0 * faulty / clean
        );
        Ok(())
    }

    fn timed_run(
        &self,
        name: &str,
        minutes: u64,
        down: Option<Duration>,
    ) -> anyhow::Result<(f64, Vec<Step>)> {
        let (mut local, job) = self.start(name)?;
        let (from_s, victims) = (now_s(), Dice::new(self.spec.seed, "victims").shuffled(0..self.hosts()?));
        let sleep_until =
            |offset_s: u64| sleep(Duration::from_secs_f64((from_s + offset_s as f64 - now_s()).max(0.0)));
        for (minute, &victim) in (0..minutes).zip(victims.iter().cycle()) {
            let Some(down) = down else { break };
            sleep_until(60 * minute + 20);
            local.signal(victim, Signal::KILL);
            sleep(down);
            local.restart(victim)?;
        }
        sleep_until(60 * minutes);
        let until_s = now_s();
        ensure!(!job.witness.has_seen_the_end(), "the job ended too soon; give it larger steps");
        let steps = job.judge(&local, |_| Ok(None))?;

        let tokens_per_s = goodput(&steps, from_s, until_s);
        let timed: Vec<Step> =
            steps.iter().filter(|step| (from_s..until_s).contains(&step.saved_at)).cloned().collect();
        let [median, slow, worst] = [0.5, 0.99, 1.0].map(|share| quantile(&step_seconds(&timed), share));
        println!(
            "{name}: {tokens_per_s:.0} tokens/s; steps took {median:.2} s (median), {slow:.2} s (99%), {worst:.2} s (worst)"
        );
        Ok((tokens_per_s, steps))
    }

    /// Wipes every host in turn, under a finished job and a running one. `steps`, `drops` and `export` of the
    /// first `steps` steps must give the same before and after.
    pub fn wipe(&mut self, steps: u64) -> anyhow::Result<()> {
        self.spec.save.keep_every = steps;
        let mut local = Local::up(self.trimtab, &self.folder.join("wipe"), &self.spec, self.hosts()?)?;
        let finished = local.submit(&JobSpec { steps, ..self.spec.clone() })?;
        wait_for("the first job's end", || finished.witness.has_seen_the_end().then_some(()))?;
        let running = local.submit(&self.spec)?;
        running.await_steps(0.0, self.hosts()?, steps as usize)?;
        let ids = [finished.id.clone(), running.id.clone()];
        // Their clients would count the wiped copies as missing.
        drop((finished, running));
        let read_both = |local: &Local, when: &str| -> anyhow::Result<Vec<Reading>> {
            ids.iter()
                .map(|id| Reading::take(local, id, steps, &self.folder.join(format!("{id}-{when}"))))
                .collect()
        };

        let before = read_both(&local, "before")?;
        for host in 0..local.hosts.len() {
            let wiped_at = now_s();
            local.signal(host, Signal::KILL);
            wait_for("an empty disk", || fs::remove_dir_all(&local.hosts[host].dir).ok())?;
            local.restart(host)?;
            for id in &ids {
                wait_for("repair", || stdout_of(&mut local.program.command(&["verify", id])).ok())?;
            }
            tracing::info!(
                "{} was wiped, and all was whole {:.1} s later",
                local.hosts[host].id,
                now_s() - wiped_at
            );
        }
        let status = local.program.status(&ids[1])?;
        local.restart_servers()?;
        ensure!(before == read_both(&local, "after")?, "steps, drops or export have changed");
        ensure!(
            status.state == "running" && local.program.status(&ids[0])?.state == "done",
            "a job has stopped: {status:?}"
        );
        let drops: usize = before.iter().map(|reading| reading.drops.len()).sum();
        println!(
            "{} hosts wiped in turn: {steps} records of two jobs, {drops} drops and both exports are unchanged",
            local.hosts.len()
        );
        Ok(())
    }
}

/// What the commands give for a job's first steps.
#[derive(PartialEq)]
struct Reading {
    steps: Vec<Step>,
    drops: Vec<Dropped>,
    export: BTreeMap<std::ffi::OsString, Vec<u8>>,
}

impl Reading {
    fn take(local: &Local, id: &str, last_step: u64, out: &Path) -> anyhow::Result<Self> {
        let mut steps = local.program.steps(id)?;
        steps.truncate(last_step as usize);
        stdout_of(local.program.command(&["export", id, "--step", &last_step.to_string()]).arg(out))?;
        let files = fs::read_dir(out)?
            .map(|entry| entry.and_then(|entry| Ok((entry.file_name(), fs::read(entry.path())?))));
        let export: BTreeMap<_, _> = files.collect::<Result<_, _>>()?;
        ensure!(steps.len() as u64 == last_step && !export.is_empty(), "job {id} lacks steps or an export");
        Ok(Self { steps, drops: local.program.drops(id, last_step)?, export })
    }
}
