//! What the commands that read a job's history share: a range of steps, a bar for long reads, and Parquet files.

use std::fs;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use trimtab_launcher::failure::{BadInput, Failure, Outcome};

const BAR_AFTER: Duration = Duration::from_secs(1);
/// Of JSON. A file is made in memory.
const PARQUET_FILE_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, clap::Args)]
pub struct StepRange {
    /// Start at this step
    #[arg(long, value_name = "STEP", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub from: u64,
    /// End with this step [default: the newest saved step]
    #[arg(long, value_name = "STEP", value_parser = clap::value_parser!(u64).range(1..))]
    pub to: Option<u64>,
}

impl StepRange {
    pub fn checked(self) -> Outcome<Self> {
        match self.to {
            Some(to) if to < self.from => {
                Err(Failure::bad_input(format!("--to {to} is before --from {}", self.from)))
            }
            _ => Ok(self),
        }
    }

    /// Its last step, of a job that has saved so many.
    pub fn last(self, saved_step: u64) -> u64 {
        self.to.unwrap_or(u64::MAX).min(saved_step)
    }
}

/// Appears on stderr once a read has taken a while.
pub struct ReadingBar {
    bar: ProgressBar,
    first_step: u64,
    shows_at: Option<Instant>,
}

impl ReadingBar {
    /// If the command `prints` as it reads, and to a terminal, that shows its progress already.
    pub fn new(range: StepRange, saved_step: u64, prints: bool) -> Self {
        let style =
            ProgressStyle::with_template("{bar:16} read {human_pos} of {human_len} steps, {eta} left");
        let bar = ProgressBar::hidden().with_style(style.expect("the template is valid"));
        bar.set_length((range.last(saved_step) + 1).saturating_sub(range.from));
        let is_wanted = !(prints && io::stdout().is_terminal());
        Self { bar, first_step: range.from, shows_at: is_wanted.then(|| Instant::now() + BAR_AFTER) }
    }

    pub fn reach(&mut self, step: u64) {
        if self.shows_at.take_if(|at| *at <= Instant::now()).is_some() {
            self.bar.set_draw_target(ProgressDrawTarget::stderr());
        }
        self.bar.set_position((step + 1).saturating_sub(self.first_step));
    }
}

impl Drop for ReadingBar {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// A new folder of numbered Parquet files, which pandas and DuckDB read as one table.
pub struct ParquetFolder {
    folder: PathBuf,
    waiting: Vec<String>,
    waiting_bytes: usize,
    files: usize,
    rows: usize,
}

impl ParquetFolder {
    pub fn create(folder: &Path) -> Outcome<Self> {
        let listing = fs::create_dir_all(folder).and_then(|()| fs::read_dir(folder));
        if listing.with_context(|| format!("cannot write {}", folder.display())).bad_input()?.next().is_some()
        {
            return Err(Failure::bad_input(format!("{} is not empty; name a new folder", folder.display())));
        }
        Ok(Self { folder: folder.to_owned(), waiting: Vec::new(), waiting_bytes: 0, files: 0, rows: 0 })
    }

    /// Adds a row, given as a JSON object.
    pub fn push(&mut self, json: String) -> Outcome {
        (self.waiting_bytes, self.rows) = (self.waiting_bytes + json.len(), self.rows + 1);
        self.waiting.push(json);
        if self.waiting_bytes >= PARQUET_FILE_BYTES { self.write_file() } else { Ok(()) }
    }

    /// Writes what is left, and returns the command's result.
    pub fn finish(mut self) -> Outcome<(serde_json::Value, String)> {
        if !self.waiting.is_empty() {
            self.write_file()?;
        }
        let Self { folder, rows, files, .. } = self;
        let text = format!("Wrote {rows} rows in {files} file(s) to {}.", folder.display());
        Ok((serde_json::json!({ "path": folder, "rows": rows, "files": files }), text))
    }

    fn write_file(&mut self) -> Outcome {
        let path = self.folder.join(format!("part-{:06}.parquet", self.files));
        let content = trimtab_history::export(&std::mem::take(&mut self.waiting))?;
        (self.files, self.waiting_bytes) = (self.files + 1, 0);
        Ok(fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?)
    }
}
