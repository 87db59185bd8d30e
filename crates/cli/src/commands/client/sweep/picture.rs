//! A sweep's table and plot, as text. A letter stands for the same job in both. No I/O.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use trimtab_pool::sweep::{Evaluation, SweepRun};

use crate::commands::client::table::any_columns;

const COLUMNS: usize = 72;
const ROWS: usize = 18;

/// Those that have come furthest first, and among those the best. Only the first 26 have a letter.
fn ranked(runs: &[SweepRun]) -> Vec<(char, &SweepRun)> {
    let mut runs = Vec::from_iter(runs);
    // The bits of a loss sort as the loss does.
    runs.sort_by_key(|run| {
        Reverse(run.evaluations.last().map(|it| (it.step, Reverse(it.heldout_loss.to_bits()))))
    });
    ('a'..='z').chain(std::iter::repeat('.')).zip(runs).collect()
}

pub fn table(runs: &[SweepRun]) -> String {
    let keys = BTreeSet::from_iter(runs.iter().flat_map(|run| run.values.keys().map(String::as_str)));
    let heading =
        ["", "ID"].into_iter().chain(keys.clone()).chain(["STATE", "STEP", "LOSS", "HELD-OUT", "REASON"]);
    let row = |(letter, SweepRun { job, values, heldout_loss, .. }): (char, &SweepRun)| {
        let text = |value: &serde_json::Value| value.as_str().map_or(value.to_string(), str::to_owned);
        let mut cells = vec![letter.to_string(), job.id.clone()];
        cells.extend(keys.iter().map(|key| values.get(*key).map_or("-".into(), text)));
        cells.extend([job.state.to_string(), format!("{}/{}", job.saved_step, job.steps)]);
        cells.extend(
            [job.loss, *heldout_loss].map(|loss| loss.map_or("-".into(), |loss| format!("{loss:.4}"))),
        );
        cells.push(job.reason.clone().unwrap_or_default());
        cells
    };
    any_columns(heading.map(str::to_owned).collect(), ranked(runs).into_iter().map(row))
}

/// It reaches up to twice the lowest loss at most, so that a run which has diverged does not flatten the others.
pub fn plot(runs: &[SweepRun]) -> String {
    let all = || runs.iter().flat_map(|run| &run.evaluations);
    let Some(last_step) = all().map(|it| it.step).max() else { return String::new() };
    let low = all().map(|it| it.heldout_loss).fold(f64::MAX, f64::min);
    let high = all().map(|it| it.heldout_loss).fold(low, f64::max).min(2.0 * low).max(low + 1e-3);
    let mut grid = [[' '; COLUMNS]; ROWS];
    let place = |&Evaluation { step, heldout_loss }: &Evaluation| {
        (
            (step * (COLUMNS as u64 - 1) / last_step) as usize,
            (heldout_loss - low) / (high - low) * (ROWS - 1) as f64,
        )
    };
    for (letter, run) in ranked(runs).into_iter().rev() {
        let mut before = None;
        for (right, height) in run.evaluations.iter().map(place) {
            let (left, start) = before.replace((right, height)).unwrap_or((right, height));
            for column in left..=right {
                let row = height + (start - height) * (right - column) as f64 / (right - left).max(1) as f64;
                grid.get_mut(row.round() as usize).into_iter().for_each(|row| row[column] = letter);
            }
        }
    }
    let line = |(number, row): (usize, &[char; COLUMNS])| {
        let loss = low + (high - low) * number as f64 / (ROWS - 1) as f64;
        format!("{loss:>7.3} |{}\n", String::from_iter(row).trim_end())
    };
    let (rows, end) =
        (String::from_iter(grid.iter().enumerate().rev().map(line)), format!("step {last_step}"));
    format!("held-out loss\n{rows}{:>9}{:-<COLUMNS$}\n{:>9}{end:>COLUMNS$}\n\n", '+', "", 0)
}
