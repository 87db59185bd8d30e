//! The nemesis: it inflicts faults on a [`Testbed`], undoes them, and demands that the job recovers.
//!
//! The same code attacks the simulator and real processes. It judges only progress; whether the answers were
//! right is for [`crate::history::check`] to say afterwards.

mod copies;
mod disks;
mod fault;
mod lateness;
mod links;
mod recorder;
mod slow;
mod spot;
mod store;
mod testbed;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::{File, FileId};

pub(crate) use copies::scarcest_file;
pub use fault::Fault;
pub use lateness::{Late, Limit};
pub use recorder::Recorder;
pub use slow::Ailment;
pub use testbed::{Defect, Disruption, Files, Layout, Node, Order, Phase, Position, Testbed, Trigger};

use crate::history::{Promise, Violation};
use crate::rng::Rng;

/// The promise: experts lost with a host are served again within 30 seconds.
const RECOVERY_LIMIT_MS: u64 = 30_000;
/// For a host to be taken back in, or for copies to be made whole. A host that kept failing is made to wait.
const HEALING_LIMIT_MS: u64 = 300_000;
/// What has not come so long after its limit is taken to hang.
const HANGS_AFTER_MS: u64 = 900_000;
const POLL_MS: u64 = 50;

/// What undoes a fault.
#[derive(Default)]
struct Remedy {
    stopped: Vec<Node>,
    cuts: Vec<(Node, Node)>,
    full: Option<Node>,
    defective: Option<Node>,
    ailing: Option<(Node, Ailment)>,
    away: Vec<(Node, Files)>,
    order: Option<Order>,
    /// What the system should have done about the fault by now, and has not.
    complaint: Option<String>,
    /// Harm was done, but not the harm that the fault names, so it is not counted.
    missed: bool,
}

impl Remedy {
    fn reviving(nodes: &[Node]) -> Self {
        Self { stopped: nodes.to_vec(), ..Self::default() }
    }
}

/// A fault that landed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Landed {
    /// Which.
    pub fault: Fault,
    /// From the fault to the second step saved after it, where the job had to go on despite it.
    pub recovery_s: Option<f64>,
}

/// One attack on one cluster.
pub struct Nemesis<'a, T> {
    testbed: &'a mut T,
    rng: Rng,
    /// No other fault is in force, and the last has been healed.
    calm: bool,
    /// The faults so far.
    pub landed: Vec<Landed>,
    /// If there is such a list, what comes late is noted in it, and the attack goes on.
    late: Option<&'a mut Vec<Late>>,
}

impl<'a, T: Testbed> Nemesis<'a, T> {
    /// `seed` chooses the victims and the timing.
    pub fn new(testbed: &'a mut T, seed: u64) -> Self {
        Self { testbed, rng: Rng::new(seed, "nemesis"), calm: false, landed: Vec::new(), late: None }
    }

    /// Waits beyond each [`Limit`], to tell a slow job from one that hangs. The caller must judge what was `late`.
    pub fn noting(self, late: &'a mut Vec<Late>) -> Self {
        Self { late: Some(late), ..self }
    }

    /// Inflicts each fault on a whole cluster. The job must go on within 30 s despite every survivable one, and
    /// after each is undone it must get back all its hosts and copies.
    pub fn one_at_a_time(&mut self, faults: &[Fault]) -> Result<(), Violation> {
        self.demand_health()?;
        for &fault in faults {
            self.testbed.wait(self.rng.any_scale(1000));
            let Some(remedy) = self.inflict(fault) else { continue };
            self.heed(&remedy)?;
            let mut recovery_s = None;
            if fault.is_survivable() {
                recovery_s = self.demand_progress(&format!("despite {fault:?}"))?;
                self.testbed.wait(self.rng.any_scale(2000));
            } else {
                self.testbed.wait(self.rng.within(500..=12_000));
            }
            self.note(fault, &remedy, recovery_s);
            self.undo(remedy);
            self.demand_progress(&format!("after {fault:?}"))?;
            // A job that has ended makes no progress, so nothing else would show that its record is back.
            if fault.erases_store() && self.testbed.recorder().has_seen_the_end() {
                self.demand_answers()?;
            }
            self.demand_health()?;
        }
        Ok(())
    }

    /// Inflicts faults on top of each other, each for a random time, and then undoes them all.
    pub fn storm(&mut self, faults: &[Fault]) -> Result<(), Violation> {
        let mut in_force: Vec<(f64, Remedy)> = Vec::new();
        self.calm = false;
        for &fault in faults {
            let next_s = self.testbed.now_s() + self.rng.any_scale(12_000) as f64 / 1e3;
            self.undo_until(&mut in_force, next_s);
            let Some(remedy) = self.inflict(fault) else { continue };
            self.heed(&remedy)?;
            self.note(fault, &remedy, None);
            in_force.push((self.testbed.now_s() + self.rng.within(0..=20_000) as f64 / 1e3, remedy));
        }
        let last_s = in_force.iter().map(|(due_s, _)| *due_s).fold(0.0, f64::max);
        self.undo_until(&mut in_force, last_s);
        if faults.iter().any(|fault| fault.erases_store()) {
            self.demand_answers()?;
        }
        Ok(())
    }

    /// Waits for the job's last step, and for all its copies.
    pub fn demand_the_end(&mut self) -> Result<(), Violation> {
        let has_ended = |testbed: &T| testbed.recorder().has_seen_the_end();
        self.demand(Limit::End, "the job does not end, though all is healed", has_ended)?;
        self.demand_health()
    }

    /// Waits until something is `done`, and makes the `complaint` if that misses its limit.
    pub fn demand(
        &mut self,
        limit: Limit,
        complaint: &str,
        done: impl Fn(&T) -> bool,
    ) -> Result<(), Violation> {
        let from_s = self.testbed.now_s();
        let from_step = self.testbed.recorder().newest().map_or(0, |step| step.step);
        if self.within(limit.ms(), &done) {
            return Ok(());
        }
        let promise = if limit == Limit::TwoSteps { Promise::Recovers } else { Promise::Finishes };
        let violation = promise.broken(self.stuck(complaint));
        let has_come = self.late.is_some() && self.within(HANGS_AFTER_MS, done);
        let Some(late) = self.late.as_mut().filter(|_| has_come) else { return Err(violation) };
        late.push(Late { limit, took_s: self.testbed.now_s() - from_s, from_step, calm_s: 0.0, violation });
        Ok(())
    }

    fn heed(&self, remedy: &Remedy) -> Result<(), Violation> {
        remedy
            .complaint
            .as_ref()
            .map_or(Ok(()), |complaint| Err(Promise::Recovers.broken(self.stuck(complaint))))
    }

    fn note(&mut self, fault: Fault, remedy: &Remedy, recovery_s: Option<f64>) {
        if !remedy.missed {
            self.landed.push(Landed { fault, recovery_s });
        }
    }

    fn undo_until(&mut self, in_force: &mut Vec<(f64, Remedy)>, until_s: f64) {
        let wait_until =
            |testbed: &mut T, instant_s: f64| testbed.wait(((instant_s - testbed.now_s()) * 1e3) as u64);
        in_force.sort_by(|a, b| a.0.total_cmp(&b.0));
        let due = in_force.partition_point(|(due_s, _)| *due_s <= until_s);
        for (due_s, remedy) in in_force.drain(..due) {
            wait_until(self.testbed, due_s);
            self.undo(remedy);
        }
        wait_until(self.testbed, until_s);
    }

    fn undo(&mut self, remedy: Remedy) {
        tracing::info!(stopped = ?remedy.stopped, cuts = remedy.cuts.len(), full = ?remedy.full, "undoing a fault");
        self.testbed.mend(&remedy.cuts);
        if let Some(host) = remedy.full {
            self.testbed.set_full(host, false);
        }
        if let Some((node, ailment)) = remedy.ailing {
            self.testbed.set_ailing(node, ailment, false);
        }
        if let Some(host) = remedy.defective {
            self.restart_with(host, None);
        }
        for (host, mut files) in remedy.away {
            self.testbed.disrupt(&[host], Disruption::Freeze);
            files.extend(self.testbed.files(host));
            self.testbed.replace_files(host, files);
            self.testbed.revive(host);
        }
        self.rng.shuffled(remedy.stopped).into_iter().for_each(|node| self.testbed.revive(node));
        if let Some(order) = remedy.order {
            self.testbed.order(order, RECOVERY_LIMIT_MS);
        }
    }

    fn within(&mut self, limit_ms: u64, done: impl Fn(&T) -> bool) -> bool {
        let deadline_s = self.testbed.now_s() + limit_ms as f64 / 1e3;
        let mut pause_ms = POLL_MS;
        while !done(self.testbed) {
            if self.testbed.now_s() > deadline_s {
                return false;
            }
            self.testbed.wait(pause_ms);
            pause_ms = (pause_ms + POLL_MS).min(10 * POLL_MS);
        }
        true
    }

    /// One step may have been on its way already, so it takes two to show that the job goes on.
    fn two_more_steps(&self) -> impl Fn(&T) -> bool + use<T> {
        let from_s = self.testbed.now_s();
        move |testbed| {
            testbed.recorder().saved_after(from_s).len() >= 2 || testbed.recorder().has_seen_the_end()
        }
    }

    fn let_steps_pass(&mut self) {
        self.within(RECOVERY_LIMIT_MS, self.two_more_steps());
    }

    fn demand_progress(&mut self, when: &str) -> Result<Option<f64>, Violation> {
        let from_s = self.testbed.now_s();
        self.demand(Limit::TwoSteps, &format!("no progress for 30 s {when}"), self.two_more_steps())?;
        Ok(self.testbed.recorder().saved_after(from_s).get(1).map(|step| step.saved_at - from_s))
    }

    fn demand_answers(&mut self) -> Result<(), Violation> {
        let from_s = self.testbed.now_s();
        let newest = self.testbed.recorder().newest().map(|step| step.step);
        if self.within(HEALING_LIMIT_MS, |testbed| {
            testbed.committed_step() >= newest && testbed.recorder().is_confirmed_after(from_s)
        }) {
            return Ok(());
        }
        Err(Promise::Recovers.broken(self.stuck("the erased store is not rebuilt")))
    }

    fn demand_health(&mut self) -> Result<(), Violation> {
        let (layout, from_s) = (self.testbed.layout(), self.testbed.now_s());
        let all_hosts_work = |testbed: &T| {
            let newest = testbed.recorder().newest().filter(|step| step.saved_at > from_s);
            testbed.recorder().has_seen_the_end()
                || newest.is_some_and(|step| step.layers[0].host_load.len() == layout.host_count)
        };
        if !self.within(HEALING_LIMIT_MS, all_hosts_work) {
            return Err(Promise::Recovers.broken(self.stuck("a host is not taken back in")));
        }
        if !self.within(HEALING_LIMIT_MS, |testbed| scarcest_now(testbed).1 >= layout.copies) {
            let (file, copies) = scarcest_now(self.testbed);
            return Err(Promise::EnoughCopies.broken(format!("{file} was left with {copies} copies")));
        }
        if !self.within(HEALING_LIMIT_MS, |testbed| in_too_few_racks_now(testbed).is_none()) {
            let file = in_too_few_racks_now(self.testbed).unwrap_or_default();
            return Err(Promise::EnoughCopies.broken(format!("{file} was left in too few racks")));
        }
        self.calm = true;
        Ok(())
    }

    fn stuck(&self, what: &str) -> String {
        format!(
            "at {:.3}, {what}; the last status was {:?}",
            self.testbed.now_s(),
            self.testbed.recorder().last_status()
        )
    }
}

fn disks_now(testbed: &impl Testbed) -> Vec<Files> {
    // Twice, since a running job replaces its files while a real disk is being read.
    let mut disks: Vec<Files> = testbed.layout().hosts().map(|host| testbed.files(host)).collect();
    disks.iter_mut().enumerate().for_each(|(host, disk)| disk.extend(testbed.files(host)));
    disks
}

/// A file of the newest two steps whose copies could lie further apart.
fn in_too_few_racks_now(testbed: &impl Testbed) -> Option<String> {
    let (layout, step) = (testbed.layout(), testbed.recorder().newest().map_or(0, |step| step.step));
    let disks = disks_now(testbed);
    let read =
        |id: &FileId| disks.iter().find_map(|disk| File::checked(id, disk.get(&id.to_string())?.clone()));
    let intact = Vec::from_iter(layout.hosts().map(|host| (layout.rack(host), copies::intact(&disks[host]))));
    let racks = BTreeSet::from_iter(intact.iter().map(|(rack, _)| rack)).len();
    copies::file_in_too_few_racks((testbed.recorder().job(), step), &intact, read, racks.min(layout.copies))
}

/// The scarcest file of the newest step, with no allowance for what the nemesis destroyed.
fn scarcest_now(testbed: &impl Testbed) -> (String, usize) {
    let step = testbed.recorder().newest().map_or(0, |step| step.step);
    let disks = disks_now(testbed);
    let read =
        |id: &FileId| disks.iter().find_map(|disk| File::checked(id, disk.get(&id.to_string())?.clone()));
    copies::scarcest_file(
        testbed.recorder().job(),
        step,
        &disks.iter().map(copies::intact).collect::<Vec<_>>(),
        read,
        |_| 0,
    )
}
