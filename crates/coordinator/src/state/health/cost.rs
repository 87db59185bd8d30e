//! Decides when waiting for a job's suspects has cost more than regrouping without them would. No I/O and no clock.
//!
//! Invariants:
//! - Time counts against a host only while it has a symptom, and only beyond what the job would take without it.
//! - Leaving hosts out costs about as much as was lost before it, so a fault that ends by itself costs at most about twice
//!   what it had to. But however long its steps, a job stands still for a severe symptom only for seconds,
//!   unless that is a disk's, and the other disks are as slow or it may just be writing gigabytes, or a link's that may be full.
//! - A mild symptom with which the job has kept its pace does not explain why it is slower later.
//! - Nor does any mild symptom explain the time that is lost while most disks are much slower than usual.

use std::collections::BTreeMap;

use crate::state::health::pace::StepTime;
use crate::state::health::symptoms::{Part, Symptom, median};

/// Steps vary by this much on healthy hosts.
const NOISE: f64 = 1.05;
/// The share of its time that a job is taken to lose to a severe symptom, if it has never been faster.
const SEVERE_LOSS_SHARE: f64 = 0.4;
/// The usual time soon includes the steps that a suspect has slowed, so the job is held to its earlier pace for this long.
/// A loss that takes longer to add up cannot be told from the drift of healthy machines.
const EARLIER_PACE_HOLDS_S: f64 = 120.0;
/// Disks that are slow for less than this may only be busy with a large save.
const SLOWDOWN_LASTS_FROM_S: f64 = 15.0;
/// A job with long steps loses more by a restart, so it stands still for this share of one.
pub(super) const STANDSTILL_STEPS_MAX: f64 = 0.25;
/// With the time to notice a symptom and to restart, this keeps within the 30 s.
const STANDSTILL_MAX_S: f64 = 8.0;
/// A save ends with a few hosts writing its manifest, which on disks that are slow alike takes about as long as the rest.
const STANDSTILL_DISK_SPELLS: f64 = 3.0;
/// A mild symptom is harmless once the job has kept its pace with it for this long.
const HARMLESS_AFTER_S: f64 = 10.0;
const HARMLESS_FOR_S: f64 = 600.0;
/// It must be this much worse than a harmless one to be charged.
const WORSE_THAN_HARMLESS: f64 = 1.5;
const STEPS_AVERAGED_MIN: u32 = 4;
const CHOKED_LOOKS_MIN: u32 = 3;
/// A symptom may be missing from this many looks in a row, and still be the same one.
const LOOKS_MISSED_MAX: u32 = 3;
/// Few round trips are timed, and only those that lose a packet show that a link is lossy.
const LOOKS_MISSED_MAX_FOR_LOSS: u32 = 10;

/// A host with a symptom.
pub(super) struct Suspect {
    pub symptoms: Vec<Symptom>,
    looks_missed: u32,
    /// The looks in a row at which its process kept stopping, or its only symptom was a severely slow link.
    choked_looks: u32,
    /// The looks in a row at which its process kept stopping, however mildly.
    stopping_looks: u32,
    watched_s: f64,
    commits: u32,
    /// The job's usual step when the symptom appeared.
    earlier: Option<StepTime>,
    /// Whether the job could still be that fast without it.
    is_held_to_earlier: bool,
    /// For how long most disks have been slower than usual.
    all_slow_s: f64,
    /// How far the job has fallen behind where it would be without the suspects. It includes the step under way.
    behind_s: f64,
    severe_s: f64,
    /// The part of that in which the job stood still.
    standstill_s: f64,
    /// The job might stand still for this long with any other host in its place.
    standstill_excused_s: f64,
    /// So much of [`Self::severe_s`] may have been a sound disk's save, or a sound link's congestion.
    saving_s: f64,
    /// The seconds that it is taken to have cost.
    cost_s: f64,
}

impl Suspect {
    /// Whether its link or its process has been so slow, for more than a moment, that it may well miss heartbeats.
    pub fn is_choked(&self) -> bool {
        self.choked_looks >= CHOKED_LOOKS_MIN
    }

    /// For how long it has had a severe symptom.
    pub fn severe_s(&self) -> f64 {
        self.severe_s
    }

    /// Whether its process has just been stopped for most of the time.
    pub fn stops_severely(&self) -> bool {
        self.looks_missed == 0 && self.symptoms.iter().any(|it| it.part == Part::Process && it.is_severe)
    }

    /// Whether the job has been seen to save steps in spite of it, and can be expected to save one more.
    pub fn lets_steps_be_saved(&self) -> bool {
        self.commits > 0 && self.standstill_s < self.step_s() / 2.0 && !self.stops_severely()
    }

    /// Greater for a likelier culprit.
    pub fn guilt(&self) -> (bool, bool) {
        (self.is_choked(), self.is_severe())
    }

    fn is_severe(&self) -> bool {
        self.severe_s > 0.0
    }

    /// Whether it should go when the job regroups for another host's severe symptom. A slow disk may look mild while that
    /// host keeps steps from being saved, and would then hold up the restart, which lists every host's files.
    fn is_worth_leaving_too(&self) -> bool {
        self.is_severe()
            || self.looks_missed == 0 && self.symptoms.iter().any(|symptom| symptom.part == Part::Disk)
    }

    /// The seconds that a step has taken since it was first suspected. After only a few, it is the least that they can be.
    pub fn step_s(&self) -> f64 {
        self.watched_s / f64::from(self.commits + u32::from(self.commits < STEPS_AVERAGED_MIN))
    }

    /// Whether its severe symptoms have cost more than `restart_s`, and than a step from before they began. A job that had
    /// not been timed by then has only steps that the suspect slowed, and the sicker it is the longer those would keep it.
    /// A job that stands still gives it up sooner.
    pub fn has_cost_severely(&self, restart_s: f64) -> bool {
        let step_s = self.earlier.map_or(0.0, |time| time.step_s);
        let standstill_max_s = restart_s.max(STANDSTILL_STEPS_MAX * step_s).min(STANDSTILL_MAX_S);
        self.severe_loss_s() > restart_s.max(step_s)
            || self.standstill_s > standstill_max_s.max(self.standstill_excused_s)
                && self.severe_s > self.saving_s
    }

    fn severe_loss_s(&self) -> f64 {
        SEVERE_LOSS_SHARE * (self.severe_s - self.saving_s).max(0.0)
    }

    /// For how long it has been a suspect, if its link is its only symptom now.
    pub fn slow_link_for_s(&self) -> Option<f64> {
        matches!(self.symptoms[..], [Symptom { part: Part::Link, .. }] if self.looks_missed == 0)
            .then_some(self.watched_s)
    }

    /// Notes that it was lost. If its process kept stopping until then, the stop that it could not report was a severe one.
    pub fn note_loss(&mut self) {
        if self.looks_missed == 0 {
            self.choked_looks = self.choked_looks.max(self.stopping_looks);
        }
    }

    /// Notes that it is an end of every link that has failed. A link that loses packets shows only now and then, so one
    /// severe symptom is enough with that.
    pub fn note_failed_links(&mut self) {
        if self.choked_looks > 0 && self.slow_link_for_s().is_some() {
            self.choked_looks = self.choked_looks.max(CHOKED_LOOKS_MIN);
        }
    }

    fn has_recovered(&self) -> bool {
        let may_be_lossy = matches!(self.symptoms[..], [Symptom { part: Part::Link, is_severe: false, .. }]);
        self.looks_missed > if may_be_lossy { LOOKS_MISSED_MAX_FOR_LOSS } else { LOOKS_MISSED_MAX }
    }

    /// The seconds that a step may take before the suspect is charged.
    fn allowed_s(&self, look: &Look) -> Option<f64> {
        let earlier =
            self.earlier.filter(|_| self.is_held_to_earlier && self.watched_s <= EARLIER_PACE_HOLDS_S);
        let times_s = earlier.iter().chain(&look.usual).map(|time| NOISE * time.on(look.hosts_without));
        times_s.reduce(f64::min)
    }
}

/// What has happened since the last look.
pub(super) struct Look {
    pub elapsed_s: f64,
    pub commits: u32,
    pub usual: Option<StepTime>,
    /// Whether that rests on too little for the job to be held to it later.
    pub is_usual_tentative: bool,
    /// The hosts that the job would have without those that have symptoms.
    pub hosts_without: usize,
    /// Whether all hosts have loaded, and most have had nothing to compute.
    pub stands_still: bool,
    /// Whether its hosts compute around a narrow link only until they need its sums, and such a link can be told from a full one.
    pub will_wait_for_narrow_links: bool,
    /// The longest time for which the median host's disk has lately been busy without a break.
    pub usual_disk_spell_s: f64,
    /// How long a sound disk may be busy with its part of one save, while all others have finished theirs.
    pub save_s: f64,
    /// How long a sound link may be choked because very many hosts send to it at once, unless full links are excused already.
    pub congestion_s: f64,
    /// Whether most disks have become much slower since the `usual` time was measured.
    pub have_all_slowed: bool,
}

/// The mild symptoms that a job has been seen to bear. Among many hosts one always stands out a little, and it need not be
/// the same one, so this holds for all of them.
#[derive(Default)]
pub(super) struct Harmless {
    watched: BTreeMap<Part, Watched>,
    borne: BTreeMap<Part, Borne>,
}

/// The looks at which some host had a mild symptom of one part, since they were last judged.
#[derive(Default)]
struct Watched {
    /// The greatest at each look.
    excesses: Vec<f64>,
    seconds: f64,
    commits: u32,
}

struct Borne {
    excess: f64,
    usual: StepTime,
    age_s: f64,
}

impl Harmless {
    /// Learns from the symptoms that were `found` at this look, and removes those that are harmless.
    pub fn excuse<Host: Ord, Key: Ord>(
        &mut self,
        found: &mut BTreeMap<Key, Vec<Symptom>>,
        suspects: &BTreeMap<Host, Suspect>,
        look: &Look,
    ) {
        let mild_excess = |symptom: &Symptom| symptom.excess.filter(|_| !symptom.is_severe);
        let Some(usual) = look.usual else { return };
        self.borne.retain(|_, borne| {
            borne.age_s += look.elapsed_s;
            // A job that has become faster may no longer bear it.
            borne.age_s <= HARMLESS_FOR_S && WORSE_THAN_HARMLESS * usual.step_s >= borne.usual.on(usual.hosts)
        });
        if suspects.values().any(|suspect| suspect.cost_s > 0.0) {
            self.watched.clear();
        } else {
            for part in [Part::Processor, Part::Disk, Part::Link] {
                let of_part = found.values().flatten().filter(|symptom| symptom.part == part);
                if let Some(excess) = of_part.filter_map(mild_excess).reduce(f64::max) {
                    self.watch(part, excess, look, usual);
                }
            }
        }
        let is_harmless = |symptom: &Symptom| {
            let borne = self.borne.get(&symptom.part).zip(mild_excess(symptom));
            borne.is_some_and(|(borne, excess)| excess <= WORSE_THAN_HARMLESS * borne.excess)
        };
        found.retain(|_, symptoms| {
            symptoms.retain(|symptom| !is_harmless(symptom));
            !symptoms.is_empty()
        });
    }

    fn watch(&mut self, part: Part, excess: f64, look: &Look, usual: StepTime) {
        let watched = self.watched.entry(part).or_default();
        watched.excesses.push(excess);
        (watched.seconds, watched.commits) =
            (watched.seconds + look.elapsed_s, watched.commits + look.commits);
        if watched.seconds >= HARMLESS_AFTER_S && watched.commits >= STEPS_AVERAGED_MIN {
            let Watched { excesses, seconds, commits } = std::mem::take(watched);
            let excess = median(excesses).unwrap_or(excess);
            // A smaller one renews nothing, so that a greater one is forgotten in time.
            if seconds <= NOISE * usual.step_s * f64::from(commits)
                && self.borne.get(&part).is_none_or(|borne| excess >= borne.excess)
            {
                self.borne.insert(part, Borne { excess, usual, age_s: 0.0 });
            }
        }
    }
}

/// Brings `suspects` up to date with the `symptoms` of now. Returns the most seconds that one of them has cost.
pub(super) fn charge<Host: Ord>(
    suspects: &mut BTreeMap<Host, Suspect>,
    symptoms: impl Iterator<Item = (Host, Vec<Symptom>)>,
    look: &Look,
) -> f64 {
    for suspect in suspects.values_mut() {
        suspect.looks_missed += 1;
        suspect.watched_s += look.elapsed_s;
        suspect.commits += look.commits;
        let earned_s =
            suspect.allowed_s(look).map_or(f64::INFINITY, |step_s| step_s * f64::from(look.commits));
        let lost_s = if look.have_all_slowed { 0.0 } else { look.elapsed_s };
        suspect.behind_s = (suspect.behind_s + lost_s - earned_s).max(0.0);
        suspect.all_slow_s = if look.have_all_slowed { suspect.all_slow_s + look.elapsed_s } else { 0.0 };
        suspect.is_held_to_earlier &= suspect.all_slow_s < SLOWDOWN_LASTS_FROM_S;
    }
    let mut most_s: f64 = 0.0;
    for (host, symptoms) in symptoms {
        let suspect = suspects.entry(host).or_insert(Suspect {
            symptoms: Vec::new(),
            looks_missed: 0,
            choked_looks: 0,
            stopping_looks: 0,
            watched_s: 0.0,
            commits: 0,
            earlier: look.usual,
            is_held_to_earlier: !look.have_all_slowed && !look.is_usual_tentative,
            all_slow_s: 0.0,
            behind_s: 0.0,
            severe_s: 0.0,
            standstill_s: 0.0,
            standstill_excused_s: 0.0,
            saving_s: 0.0,
            cost_s: 0.0,
        });
        let is_severe = symptoms.iter().any(|symptom| symptom.is_severe);
        suspect.severe_s = (suspect.severe_s + if is_severe { 1.0 } else { -1.0 } * look.elapsed_s).max(0.0);
        let is_narrow = symptoms.iter().any(|symptom| symptom.is_severe && symptom.part == Part::Link);
        let stands_still = look.stands_still || is_narrow && look.will_wait_for_narrow_links;
        let stood_s = if is_severe && stands_still { look.elapsed_s } else { 0.0 };
        suspect.standstill_s = (suspect.standstill_s + stood_s).min(suspect.severe_s);
        let is_only_its_disk =
            symptoms.iter().all(|symptom| symptom.part == Part::Disk || !symptom.is_severe);
        suspect.standstill_excused_s =
            if is_only_its_disk { STANDSTILL_DISK_SPELLS * look.usual_disk_spell_s } else { 0.0 };
        let allowed_s = |symptom: &Symptom| match symptom.part {
            Part::Disk => look.save_s,
            Part::Link => look.congestion_s,
            Part::Process | Part::Processor => 0.0,
        };
        let severe = symptoms.iter().filter(|symptom| symptom.is_severe);
        suspect.saving_s = severe.map(allowed_s).reduce(f64::min).unwrap_or(look.save_s);
        let is_choked = matches!(symptoms[..], [Symptom { part: Part::Link, is_severe: true, .. }])
            || symptoms.iter().any(|symptom| symptom.part == Part::Process && symptom.is_severe);
        let earlier_looks = if suspect.looks_missed <= 1 { suspect.choked_looks } else { 0 };
        suspect.choked_looks = if is_choked { earlier_looks + 1 } else { 0 };
        let is_stopping = symptoms.iter().any(|symptom| symptom.part == Part::Process);
        let earlier_looks = if suspect.looks_missed <= 1 { suspect.stopping_looks } else { 0 };
        suspect.stopping_looks = if is_stopping { earlier_looks + 1 } else { 0 };
        (suspect.symptoms, suspect.looks_missed) = (symptoms, 0);
        let measured_s = suspect.behind_s - suspect.allowed_s(look).unwrap_or(0.0);
        suspect.cost_s = measured_s.max(suspect.severe_loss_s());
        most_s = most_s.max(suspect.cost_s);
    }
    suspects.retain(|_, suspect| !suspect.has_recovered());
    most_s
}

/// Keeps the suspects that should go with the costliest. The job's slowness is charged to all of them, but a healthy host has a
/// mild symptom now and then, and the job would be slower without it.
pub(super) fn acquit_bystanders<Host: Ord>(suspects: &mut BTreeMap<Host, Suspect>) {
    let costliest = suspects.values().max_by(|left, right| left.cost_s.total_cmp(&right.cost_s));
    let watched_s = costliest.map_or(0.0, |suspect| suspect.watched_s);
    if suspects.values().any(Suspect::is_severe) {
        suspects.retain(|_, suspect| suspect.is_worth_leaving_too());
    } else {
        suspects.retain(|_, suspect| suspect.looks_missed <= 1 && 2.0 * suspect.watched_s >= watched_s);
    }
}

/// Keeps the suspects that should go after a generation has failed because of the `silent` hosts, and says whether any of
/// those was choked. Other slow hosts then go too, which spares the job a second restart.
pub(super) fn explain_silence<Host: Ord>(suspects: &mut BTreeMap<Host, Suspect>, silent: &[&Host]) -> bool {
    let is_explained = silent.iter().any(|host| suspects.get(host).is_some_and(Suspect::is_choked));
    suspects.retain(|_, suspect| suspect.is_choked() || is_explained && suspect.is_worth_leaving_too());
    is_explained
}

#[cfg(test)]
#[path = "../../../tests/unit/cost.rs"]
mod tests;
