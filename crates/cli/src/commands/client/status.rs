//! `trimtab status`: how one job is doing.

use std::time::{Duration, UNIX_EPOCH};

use indicatif::{HumanBytes, HumanCount, HumanDuration};
use serde::Serialize;
use trimtab_launcher::failure::Outcome;
use trimtab_pool::ClientError;
use trimtab_pool::api::{Copies, JobReport, JobState, JobStatus, Recent};

use super::follow::describe_computing;
use super::table::{duration, percent};
use super::{Target, for_folder, note_if_stopped};
use crate::output::Output;

#[derive(Serialize)]
struct Status {
    #[serde(flatten)]
    job: JobStatus,
    #[serde(flatten)]
    report: Option<JobReport>,
}

pub async fn run(target: Target, output: Output) -> Outcome {
    let (session, job) = target.find().await?;
    note_if_stopped(&session, [&job], output);
    // The state matters most when things are broken, so the report is asked for only once.
    let report = session.client.with_timeout(Duration::ZERO).report(&job.id).await;
    let report = match report {
        Ok(report) => Some(for_folder(report, session.folder())),
        Err(ClientError::Refused { status: 403, .. }) => None,
        Err(error) => {
            output.note(format_args!("warning: no details: {error}"));
            None
        }
    };
    let status = Status { job, report };
    let lines: Vec<String> =
        lines(&status).iter().map(|(label, text)| format!("{label:<10}{text}")).collect();
    output.result(&status, lines.join("\n"))
}

fn lines(Status { job, report }: &Status) -> Vec<(&'static str, String)> {
    let reason = job.reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    let digest = job.digest.as_ref().map(|digest| format!(", digest {digest}")).unwrap_or_default();
    let mut lines = vec![
        ("job", format!("{} ({}), submitted by {}", job.name, job.id, job.user)),
        ("state", format!("{}{reason}", job.state)),
        ("saved", format!("step {} of {}{digest}", job.saved_step, job.steps)),
    ];
    lines.extend(describe_archived(job).map(|words| ("archived", words)));
    lines.extend(job.computing.map(|it| ("now", describe_computing(it))));
    let left = job.seconds_left.filter(|_| !job.state.has_ended());
    lines.extend(left.map(|seconds| ("left", format!("about {}", duration(seconds)))));
    lines.extend(
        job.parent.iter().map(|parent| ("fork of", format!("{}, at step {}", parent.id, parent.step))),
    );
    lines.extend(job.model_notes.iter().map(|note| ("model", note.clone())));
    if !job.state.has_ended() {
        let (hosts, wanted, generation) = (job.hosts.len(), job.hosts_wanted, job.generation);
        let reserved = if job.reserved_hosts > 0 {
            format!(" and {} reserved", job.reserved_hosts)
        } else {
            String::new()
        };
        lines.push(("hosts", format!("{hosts} of {wanted} wanted{reserved}, in generation {generation}")));
    }
    if let Some(report) = report {
        let is_training = job.state == JobState::Running && report.recovering.is_none();
        lines.extend(report.recent.iter().flat_map(|recent| recent_lines(recent, is_training)));
        lines.extend(report.copies.iter().map(|copies| ("copies", describe_copies(copies))));
        lines.extend(report.copies.as_ref().and_then(describe_repair));
        lines.extend(report.recoveries.last().map(|last| {
            let count = report.recoveries.len();
            (
                "faults",
                format!(
                    "{count} lately; the last left {:.1} s between step {} and the one before: {}{}",
                    last.seconds,
                    last.step,
                    last.cause,
                    describe_serving(last.serving_seconds)
                ),
            )
        }));
        lines.extend(report.recovering.iter().map(|now| {
            (
                "recovery",
                format!(
                    "for {:.1} s now: {}{}",
                    now.seconds,
                    now.cause,
                    describe_serving(now.serving_seconds)
                ),
            )
        }));
        lines.extend(report.warnings.iter().map(|warning| ("warning", warning.clone())));
    }
    lines
}

fn describe_archived(job: &JobStatus) -> Option<String> {
    let archived_at = Duration::try_from_secs_f64(job.archived_at?).ok()?;
    let age = UNIX_EPOCH.elapsed().ok()?.saturating_sub(archived_at);
    Some(format!("step {}, {} ago", job.archived_step?, HumanDuration(age)))
}

fn describe_serving(seconds: Option<f64>) -> String {
    let describe = |seconds| format!("; every expert had processed tokens again after {seconds:.1} s");
    seconds.map(describe).unwrap_or_default()
}

fn describe_repair(copies: &Copies) -> Option<(&'static str, String)> {
    let shortage = copies.shortages.last()?;
    let (step, copied) = (shortage.step, HumanBytes(shortage.copied_bytes));
    let words = match shortage.seconds {
        Some(seconds) => {
            format!("the copies lost at step {step} were back after {seconds:.1} s; {copied} were copied")
        }
        None => format!("{copied} have been copied since copies were lost at step {step}"),
    };
    Some(("repair", words))
}

fn describe_copies(copies: &Copies) -> String {
    let Copies { wanted, fewest, fewest_domains, files_short, .. } = *copies;
    match (&copies.lost, wanted, fewest_domains) {
        (Some(lost), ..) => lost.clone(),
        _ if files_short > 0 => format!(
            "{files_short} files have fewer than {wanted} (the worst has {fewest}); repair runs as hosts allow"
        ),
        (_, 1, _) => "one only: a lost disk loses the job".into(),
        (_, _, 1) => format!(
            "{wanted}, on different hosts, but in one failure domain: a lost machine or rack can take all"
        ),
        _ => format!("{wanted}, in {} failure domains", fewest_domains.min(wanted)),
    }
}

fn recent_lines(recent: &Recent, is_training: bool) -> Vec<(&'static str, String)> {
    let window = format!("over steps {} to {}", recent.from_step, recent.to_step);
    let heldout = recent.heldout_loss.map(|loss| format!(", held out {loss:.4}")).unwrap_or_default();
    let by_layer: Vec<String> = recent.dropped_share_by_layer.iter().map(|&share| percent(share)).collect();
    let by_source: Vec<String> = recent
        .dropped_share_by_source
        .iter()
        .map(|(source, &share)| format!("{source} {}", percent(share)))
        .collect();
    let mut lines = vec![("loss", format!("{:.4}{heldout}", recent.loss))];
    lines.extend(recent.heldout_by_set.iter().map(|(set, loss)| ("", format!("{loss:.4} on {set}"))));
    if recent.skipped_updates > 0 {
        lines.push(("", format!("{} outliers made no update {window}", recent.skipped_updates)));
    }
    let when = if is_training { "" } else { " when it last ran" };
    lines.extend(
        recent
            .tokens_per_second
            .map(|speed| ("speed", format!("{} tokens/s{when}", HumanCount(speed as u64)))),
    );
    lines.extend([
        ("balance", format!("the busiest host had {:.2}x the mean load {window}", recent.busiest_host)),
        ("", format!("the bias overrode {} of the router's choices", percent(recent.overridden_share))),
        ("", format!("{} of assignments were rerouted from a full expert", percent(recent.rerouted_share))),
        (
            "drops",
            format!(
                "{} of assignments ({}) {window}",
                percent(recent.dropped_share),
                HumanCount(recent.dropped)
            ),
        ),
        ("", format!("by layer: {}", by_layer.join(", "))),
        ("", format!("by source: {}", by_source.join(", "))),
    ]);
    lines
}
