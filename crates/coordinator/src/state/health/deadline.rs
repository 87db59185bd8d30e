//! Every step's deadline: whether a job has stalled, what it waits for, and which hosts are stuck. No I/O and no clock.
//!
//! Invariants:
//! - Deadlines are learned from the job's own steps. A step that is long on all hosts alike, such as one with an
//!   evaluation, is never cut short.
//! - No generation waits for ever: one in which no host has computed, loaded or written for long is ended, whatever the cause.
//! - The time allowed to a stuck host doubles until a step is saved, so a computation that is merely slow ends in the end.
//! - For a job's own code that keeps computing, it doubles across saved steps too, so `torch.timeout_seconds` decides in the end.

use std::time::Duration;

use trimtab_checkpoint::HostId;
use trimtab_net::patience_among;
use trimtab_protocol::vitals::PYTHON_IS_BLOCKED;

use crate::cause::name_some;
use crate::state::health::symptoms::Symptom;
use crate::state::health::vitals::Work;

pub(crate) const USUAL_STEPS_ALLOWED: f64 = 3.0;
const ALLOWED_MIN_S: f64 = 15.0;
/// For a job whose usual time is unknown, or whose hosts are still loading.
const ALLOWED_AT_FIRST_S: f64 = 60.0;
/// How many times its deadline a step may take while its work advances and no host stands out.
const ALLOWED_WHILE_ADVANCING: f64 = 4.0;
const BLOCKED_MAX: Duration = Duration::from_secs(12);
/// A task is a small part of a step, so one that outlasts whole steps will not end.
const UNFINISHED_STEPS_MAX: f64 = 1.5;
const UNFINISHED_MIN_S: f64 = 20.0;
/// A step of many minutes has hundreds of tasks. So none gets more than this part of it, or this long if that is more.
const UNFINISHED_LONG_STEPS_MAX: f64 = 0.25;
const UNFINISHED_IN_LONG_STEPS_S: f64 = 180.0;
/// Longer than every timeout that would name the host at fault. Those grow in a very large job, and so does this.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// However long a job's steps are, its hosts never all idle for this long.
const IDLE_IN_LONG_STEPS_MAX: Duration = Duration::from_secs(180);
/// A job's own model is built, and then tested twice.
const CALLS_TO_LOAD: u32 = 3;
/// Hosts that got stuck together report at different moments.
const TOGETHER: Duration = Duration::from_secs(2);
const NAMED_HOSTS_MAX: usize = 4;
pub(super) const ENDLESS: &str = "the computation is frozen or endless: it has kept the others waiting";

/// What a job whose step is overdue waits for.
#[derive(Clone, Debug, PartialEq)]
pub struct Stall {
    /// One word: `process`, `processor`, `disk`, `link`, `computation`, `loading`, `inventory`, `messages` or `all`.
    pub waits_for: &'static str,
    /// The first of the hosts that it waits for, if some stand out.
    pub host: Option<HostId>,
    /// The same in words, for the job's owner.
    pub reason: String,
}

/// A job that waits for its next saved step.
pub(super) struct Waiting<'a> {
    pub step: u64,
    pub waited_s: f64,
    pub usual_s: Option<f64>,
    /// Empty between generations.
    pub hosts: Vec<(&'a HostId, &'a Work)>,
    pub is_advancing: bool,
    /// The hosts with symptoms, and the likeliest of each.
    pub suspects: Vec<(&'a HostId, &'a Symptom)>,
    /// What has ended a generation meanwhile.
    pub interruption: Option<&'a str>,
}

impl Waiting<'_> {
    /// What the job waits for, if its deadline has passed.
    pub fn stall(&self) -> Option<Stall> {
        let those = |test: fn(&Work) -> bool| {
            Vec::from_iter(self.hosts.iter().filter(|(_, work)| test(work)).map(|(id, _)| *id))
        };
        let loading = those(|work| !work.has_begun);
        let computing = match self.usual_s {
            Some(_) => those(|work| work.unfinished_for > TOGETHER),
            // A large model's tasks take seconds, and its first step minutes.
            None => those(|work| work.unfinished_for.as_secs_f64() > ALLOWED_AT_FIRST_S / 2.0),
        };
        let is_advancing = self.is_advancing
            || self.usual_s.is_none() && !those(|work| !work.unfinished_for.is_zero()).is_empty();
        let learned_s = self.usual_s.map_or(ALLOWED_AT_FIRST_S, |usual_s| USUAL_STEPS_ALLOWED * usual_s);
        let allowed_s = learned_s.max(ALLOWED_MIN_S);
        let suspects = Vec::from_iter(self.suspects.iter().map(|(id, _)| *id));
        // Among many hosts one always has a mild symptom, which does not make a step of unknown length late.
        let is_telling = self.usual_s.is_some()
            || !is_advancing
            || self.suspects.iter().any(|(_, symptom)| symptom.is_severe);
        let suspect = self.suspects.first().filter(|_| is_telling);
        let (allowed_s, waits_for, hosts, cause) = if let Some((_, symptom)) = suspect {
            (allowed_s, symptom.part.into(), suspects, format!(": {}", symptom.why))
        } else if !computing.is_empty() {
            (allowed_s, "computation", computing, " to finish a computation".into())
        } else if !loading.is_empty() {
            (
                allowed_s.max(ALLOWED_AT_FIRST_S),
                "loading",
                loading,
                " to load the model and the saved step".into(),
            )
        } else if self.hosts.is_empty() {
            (allowed_s, "inventory", Vec::new(), " to list their files".into())
        } else if !is_advancing {
            let are_all_idle = self.hosts.iter().all(|(_, work)| work.idle_for >= IDLE_MAX);
            (
                if are_all_idle { 0.0 } else { allowed_s },
                "messages",
                Vec::new(),
                "' links or disks, or the metadata store, since none is computing".into(),
            )
        } else {
            // Without a usual time, nothing says that this is late.
            self.usual_s?;
            (ALLOWED_WHILE_ADVANCING * allowed_s, "all", Vec::new(), ", which are all slow alike".into())
        };
        let usual =
            self.usual_s.map_or(String::new(), |usual_s| format!(" (the usual time is {usual_s:.1} s)"));
        let earlier = self.interruption.map_or(String::new(), |cause| format!("; before that, {cause}"));
        (self.waited_s > allowed_s).then(|| Stall {
            waits_for,
            host: hosts.first().copied().cloned(),
            reason: format!(
                "step {} is overdue{usual}: it waits for {}{cause}{earlier}",
                self.step,
                name(&hosts)
            ),
        })
    }
}

fn name(hosts: &[&HostId]) -> String {
    let named = name_some(hosts.iter().map(ToString::to_string), NAMED_HOSTS_MAX);
    match hosts.len() {
        0 => "its hosts".into(),
        1 => format!("host {named}"),
        _ => format!("hosts {named}"),
    }
}

/// What is known of a generation, to tell a stuck computation from a long one.
pub(super) struct Patience {
    /// Whether the hosts' processor time covers all their computing.
    pub sees_processor_time: bool,
    /// `None` until this generation has saved a step, because a model may be compiled in its first.
    pub usual_s: Option<f64>,
    /// The generations since the last saved step that have ended with a stuck host or a deadlock.
    pub times_stuck: u32,
    /// How often the job's own code has lately been found [`ENDLESS`].
    pub times_endless: u32,
}

impl Patience {
    fn doubling(&self) -> u32 {
        1 << self.times_stuck.min(6)
    }
}

/// Why the generation will never save its step, if all its hosts have been idle for long. `call_max` is the time that one
/// call of the job's own code may take.
pub(super) fn deadlock(hosts: &[Work], patience: &Patience, call_max: Duration) -> Option<String> {
    let learned = Duration::from_secs_f64(USUAL_STEPS_ALLOWED * patience.usual_s.unwrap_or(0.0));
    let mut limit = learned.max(patience_among(hosts.len(), IDLE_MAX)).min(IDLE_IN_LONG_STEPS_MAX);
    if hosts.iter().any(|work| work.is_building_model) {
        limit += CALLS_TO_LOAD * call_max;
    }
    let idle_for = hosts.iter().map(Work::without_progress_for).min()?;
    (idle_for >= limit * patience.doubling()).then(|| {
        format!("none of its hosts has computed, loaded or written anything for {} s", idle_for.as_secs())
    })
}

/// The ranks that are stuck, and the words for each.
pub(super) fn stuck(hosts: &[Work], patience: &Patience) -> Vec<(usize, String)> {
    let doubling = patience.doubling();
    let past = |limit: Duration, waited: fn(&Work) -> Duration, why: &str| {
        let is_reached = hosts.iter().any(|work| waited(work) >= limit);
        let ranks = (0..hosts.len()).filter(|&rank| is_reached && waited(&hosts[rank]) + TOGETHER >= limit);
        Vec::from_iter(ranks.map(|rank| (rank, format!("{why} for {} s", limit.as_secs()))))
    };
    let why = "the computation is blocked, probably on the file system that has the data, and has not moved";
    let mut blocked = match patience.sees_processor_time {
        true => past(BLOCKED_MAX * doubling, |work| work.blocked_for, why),
        false => past(BLOCKED_MAX * doubling, |work| work.poll_blocked_for, why),
    };
    blocked.extend(past(BLOCKED_MAX * doubling, |work| work.python_blocked_for, PYTHON_IS_BLOCKED));
    if !blocked.is_empty() {
        return blocked;
    }
    let computing = hosts.iter().filter(|work| work.unfinished_for > TOGETHER).count();
    let Some(usual_s) = patience.usual_s.filter(|_| 2 * computing <= hosts.len()) else { return Vec::new() };
    // A job's own code may spend most of a step in one call.
    let most_s = match patience.sees_processor_time {
        true => UNFINISHED_IN_LONG_STEPS_S.max(UNFINISHED_LONG_STEPS_MAX * usual_s),
        false => f64::INFINITY,
    };
    let doubling = doubling.max(1 << patience.times_endless.min(16));
    let limit =
        Duration::from_secs_f64((UNFINISHED_STEPS_MAX * usual_s).clamp(UNFINISHED_MIN_S, most_s)) * doubling;
    past(limit, |work| work.unfinished_for, ENDLESS)
}

#[cfg(test)]
#[path = "../../../tests/unit/deadline.rs"]
mod tests;
