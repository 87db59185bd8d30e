//! What a model's code prints, on its way to the job's log.
//!
//! Invariant: however much is printed, a host passes on a bounded amount each second, and says how much it left out.

use std::collections::BTreeSet;
use std::time::Duration;

const BURST_BYTES: f64 = 8192.0;
const BYTES_PER_SECOND: f64 = 512.0;
const LINE_CHARS_MAX: usize = 500;
/// What a line costs beside its text.
const OVERHEAD_BYTES: usize = 32;

/// Cuts output into lines, and rations them.
#[derive(Default)]
pub struct Rationing {
    spent_bytes: f64,
    /// The beginning of a line that has not ended.
    unfinished: String,
    lines_left_out: usize,
}

impl Rationing {
    /// Forgets all that it has not passed on.
    pub fn discard(&mut self) {
        *self = Self { spent_bytes: self.spent_bytes, ..Self::default() };
    }

    /// The lines to pass on, given the `text` that came in the `elapsed` time since the last call.
    pub fn lines(&mut self, text: &str, elapsed: Duration) -> Vec<String> {
        self.spent_bytes = (self.spent_bytes - BYTES_PER_SECOND * elapsed.as_secs_f64()).max(0.0);
        let text = std::mem::take(&mut self.unfinished) + text;
        let (finished, unfinished) = text.rsplit_once('\n').unwrap_or(("", &text));
        self.unfinished = unfinished.chars().take(LINE_CHARS_MAX).collect();
        // Every token chunk runs the same code, so most lines come many times.
        let (mut lines, mut seen) = (Vec::new(), BTreeSet::new());
        for line in finished.lines().filter(|line| !line.trim().is_empty() && seen.insert(*line)) {
            let line: String = line.chars().filter(|it| !it.is_control()).take(LINE_CHARS_MAX).collect();
            let spent_bytes = self.spent_bytes + (line.len() + OVERHEAD_BYTES) as f64;
            if spent_bytes > BURST_BYTES {
                self.lines_left_out += 1;
            } else {
                self.spent_bytes = spent_bytes;
                lines.push(line);
            }
        }
        if self.lines_left_out > 0 && !lines.is_empty() {
            lines.push(format!("({} lines left out)", std::mem::take(&mut self.lines_left_out)));
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_come_once_and_a_flood_is_cut_short() {
        let (mut rationing, second) = (Rationing::default(), Duration::from_secs(1));
        assert_eq!(rationing.lines("a\n\na\nb\x1b\nc", second), ["a", "b"]);
        assert_eq!(rationing.lines("d\n", second), ["cd"]);
        let flood: String = (0..10_000).map(|at| format!("{at:100}\n")).collect();
        let passed = [(); 3].map(|()| rationing.lines(&flood, second));
        assert!(passed[0].len() < 70 && passed[2].len() < 7);
        assert!(passed.iter().all(|lines| lines.last().unwrap().ends_with("lines left out)")));
    }
}
