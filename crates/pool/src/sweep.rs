//! A sweep as clients see it, and the rule that trims it. No I/O.
//!
//! Stopping a run changes none of its steps. When it is stopped depends on the order in which the pool has run the others.
//! journal/decisions/scheduling/sweeps.md has the measurements behind the rule.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trimtab_job::{Job, Spike};
use utoipa::ToSchema;

use crate::api::{JobStatus, Submission};

/// In a route's `{user}`, this stands for the caller.
pub const CALLER: &str = "-";
/// A run has diverged if a spike has lasted so long, and the loss is still above the usual by this part of it.
const DIVERGED_STEPS_MIN: u64 = 20;
const DIVERGED_EXCESS_MIN: f64 = 0.5;

/// One user's jobs that have the same `sweep.name`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sweep {
    /// Oldest first.
    pub runs: Vec<SweepRun>,
}

/// One job of a sweep.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SweepRun {
    /// Its line in the queue. If the rule has cancelled it, the `reason` says why.
    #[serde(flatten)]
    pub job: JobStatus,
    /// Its value of each of `sweep.keys`.
    #[schema(value_type = Object)]
    pub values: BTreeMap<String, serde_json::Value>,
    /// Its newest held-out loss.
    pub heldout_loss: Option<f64>,
    /// Its evaluations in order. Of a long job's, only some are listed, among them the newest.
    pub evaluations: Vec<Evaluation>,
    /// Whether all of its saved steps have been read. If not, ask again.
    pub is_complete: bool,
}

/// A step that measured held-out loss.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Evaluation {
    /// Counts from 1.
    pub step: u64,
    /// As in its record.
    pub heldout_loss: f64,
}

/// How the id ends that the `sweep` command proposes for a job. A server finds the member by itself, and ignores such an id.
/// One of protocol 14 takes it, and the command then knows the job again by this.
pub(crate) fn proposed_id_suffix(Submission { job_file, code, .. }: &Submission) -> String {
    let job_file = job_file.replace(trimtab_job::BEFORE_NAME, "/");
    format!("-{:.8}", blake3::hash(format!("{job_file} {code:?}").as_bytes()).to_hex())
}

/// The fields of a record that the rule needs.
#[derive(Deserialize)]
pub(crate) struct Losses {
    step: u64,
    loss: f64,
    heldout_loss: Option<f64>,
    spike: Option<Spike>,
}

/// What is known of one run's losses.
#[derive(Clone, Default)]
pub(crate) struct Curve {
    pub last_step: u64,
    pub loss: Option<f64>,
    pub evaluations: Vec<Evaluation>,
    /// The last step at which it counted as diverged, with its spike.
    diverged: Option<(u64, Spike)>,
}

impl Curve {
    pub const FIELDS: &str = "loss,heldout_loss,spike";

    pub fn push(&mut self, Losses { step, loss, heldout_loss, spike }: Losses) {
        (self.last_step, self.loss) = (step, Some(loss));
        self.evaluations.extend(heldout_loss.map(|heldout_loss| Evaluation { step, heldout_loss }));
        let has_lasted = |it: &Spike| it.last_step.is_none() && step >= it.first_step + DIVERGED_STEPS_MIN;
        if let Some(spike) =
            spike.filter(|it| has_lasted(it) && exceeds(loss, it.usual_loss, DIVERGED_EXCESS_MIN))
        {
            self.diverged = Some((step, spike));
        }
    }

    /// Without those that a fork has inherited, which may be of other data.
    pub fn own_evaluations(&self, job: &Job) -> &[Evaluation] {
        &self.evaluations[self.evaluations.partition_point(|it| it.step <= job.spec.forked_at())..]
    }

    /// A fork gets as long to recover as any run does.
    fn own_divergence(&self, job: &Job) -> Option<(u64, Spike)> {
        self.diverged.filter(|(step, _)| *step >= job.spec.forked_at() + DIVERGED_STEPS_MIN)
    }
}

fn heldout_at(evaluations: &[Evaluation], step: u64) -> Option<f64> {
    Some(evaluations[evaluations.binary_search_by_key(&step, |it| it.step).ok()?].heldout_loss)
}

/// Whether `loss` is above `base` by more than this `part` of its size. A model's own loss may be negative.
fn exceeds(loss: f64, base: f64, part: f64) -> bool {
    loss > base + part * base.abs()
}

/// Whether two runs are scored on the same sample, at the same point of their schedules.
fn are_comparable(jobs: [&Job; 2]) -> bool {
    let [one, other] = jobs.map(|Job { spec, data_digest, .. }| {
        (data_digest, &spec.data.mixture, spec.steps, spec.eval.tokens, spec.model.seq_len)
    });
    one == other
}

/// Why a run should stop, given all `runs` of its sweep.
pub(crate) fn reason_to_stop((job, curve): (&Job, &Curve), runs: &[(&Job, &Curve)]) -> Option<String> {
    let (spec, rule) = (&job.spec, job.spec.sweep.as_ref().filter(|rule| rule.stop)?);
    if let Some((_, spike)) = curve.own_divergence(job).filter(|(step, _)| *step == curve.last_step) {
        let Spike { usual_loss, peak_loss, first_step, .. } = spike;
        return Some(format!(
            "diverged: its loss rose from {usual_loss:.2} to {peak_loss:.2} after step {first_step}"
        ));
    }
    let is_a_rival =
        |(other, its): &&(&Job, &Curve)| are_comparable([job, other]) && its.own_divergence(other).is_none();
    let (evaluations, start) = (curve.own_evaluations(job), spec.forked_at());
    let newest = evaluations.last()?;
    let grace_steps = rule.grace_steps.unwrap_or(start + spec.steps.saturating_sub(start) / 4);
    // A rival that has not come as far counts at its own newest step, if this run was behind it then and still is.
    let lead_of = |(other, rival): &(&Job, &Curve)| {
        let rival = rival.own_evaluations(other);
        let step = newest.step.min(rival.last()?.step);
        let (own, best) = (heldout_at(evaluations, step)?, heldout_at(rival, step)?);
        let is_behind = exceeds(own.min(newest.heldout_loss), best, rule.behind);
        (is_behind && step >= grace_steps).then_some((step, own, best))
    };
    let (step, own, best) =
        runs.iter().filter(is_a_rival).filter_map(lead_of).min_by(|a, b| a.2.total_cmp(&b.2))?;
    Some(format!("behind: {own:.3} at step {step}, where the best had {best:.3}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(setting: &str, heldout: &[f64], spike: Option<Spike>) -> (Job, Curve) {
        let spec = trimtab_job::JobSpec::parse("steps = 200\ndata.path = 'data'\n[sweep]", &[setting.into()]);
        let mut curve = Curve::default();
        for (step, &loss) in (25..).step_by(25).zip(heldout) {
            curve.push(Losses { step, loss, heldout_loss: Some(loss), spike });
        }
        (Job { spec: spec.unwrap(), vocab: 256, data_digest: blake3::hash(b""), upload: None }, curve)
    }

    fn stops(own: &(Job, Curve), other: &(Job, Curve)) -> bool {
        let runs = [(&own.0, &own.1), (&other.0, &other.1)];
        reason_to_stop(runs[0], &runs).is_some()
    }

    #[test]
    fn a_run_that_leads_in_steps_stops_if_it_was_behind_and_has_not_caught_up() {
        let rival = run("seed=1", &[3.0, 2.0], None);
        assert!(stops(&run("seed=1", &[5.0, 4.0, 3.0], None), &rival));
        let [caught_up, overfitted] = [[5.0, 4.0, 2.1], [3.0, 2.0, 3.0]].map(|it| run("seed=1", &it, None));
        assert!(!stops(&caught_up, &rival) && !stops(&overfitted, &rival));
        let within_grace = run("seed=1", &[1.0], None);
        assert!(!stops(&run("seed=1", &[5.0, 4.0, 3.0], None), &within_grace));
    }

    #[test]
    fn a_fork_is_judged_only_by_its_own_steps_and_those_of_its_rivals() {
        let forked = |step, heldout: &[f64], spike| {
            let (mut job, curve) = run("seed=1", heldout, spike);
            job.spec.fork = Some(trimtab_job::ForkPoint { job: "parent".into(), step });
            (job, curve)
        };
        let early = forked(25, &[0.1, 3.0, 2.5, 2.0, 1.5, 1.0], None);
        let late = |own: &[f64]| forked(100, &[&[0.1; 4], own].concat(), None);
        assert!(
            !stops(&forked(25, &[0.1, 3.0, 2.5], None), &late(&[3.0])),
            "the parent's losses are no rival's"
        );
        assert!(!stops(&late(&[]), &early) && stops(&late(&[3.0, 2.5]), &early));
        let just_begun = forked(140, &[0.1, 0.1, 0.1, 0.1, 0.1, 3.0], None);
        assert!(!stops(&just_begun, &early), "its grace counts from its own start");
        let spike =
            Spike { first_step: 51, last_step: None, usual_loss: 2.0, peak_loss: 9.0, kept_step: None };
        let [inherited, own] = [75, 50].map(|step| forked(step, &[3.0, 2.0, 9.0], Some(spike)));
        assert!(!stops(&inherited, &inherited) && stops(&own, &own));
    }

    #[test]
    fn a_run_stops_only_if_it_is_diverged_or_behind_a_sound_rival_now() {
        let spike =
            Spike { first_step: 51, last_step: None, usual_loss: 2.0, peak_loss: 9.0, kept_step: None };
        let (best, slow) = (run("seed=1", &[3.0, 2.0, 2.0], None), run("seed=1", &[5.0, 2.4], None));
        let diverged = run("sweep.behind=inf", &[3.0, 2.0, 9.0], Some(spike));
        assert!(stops(&slow, &best) && stops(&diverged, &best));
        assert!(!stops(&best, &slow) && !stops(&slow, &diverged));
        let [low, near, far] = [-2.0, -1.9, -1.0].map(|loss| run("seed=1", &[0.0, loss], None));
        assert!(!stops(&low, &near) && !stops(&near, &low) && stops(&far, &low));
        let recovered = run("seed=1", &[-2.0; 3], Some(Spike { usual_loss: -2.0, ..spike }));
        assert!(!stops(&recovered, &low));
        for (setting, losses) in [
            ("seed=1", &[5.0][..]),
            ("seed=1", &[5.0, 2.4, 2.1]),
            ("steps=100", &[5.0, 2.4]),
            ("sweep.stop=false", &[5.0, 2.4]),
            ("eval.tokens=512", &[5.0, 2.4]),
            ("model.seq_len=16", &[5.0, 2.4]),
        ] {
            assert!(!stops(&run(setting, losses, None), &best), "{setting} {losses:?}");
        }
    }
}
