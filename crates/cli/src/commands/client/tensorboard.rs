//! `trimtab tensorboard`: a job's saved steps as a TensorBoard event file.
//!
//! The file's name and bytes depend on the job's records alone, so running again goes on after the file's last step, and
//! never shows a step twice. No whole event is ever removed, since the pool may have lost its record.

use std::fs::{self, File};
use std::io::{BufReader, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use trimtab_launcher::failure::{BadInput, Outcome};
use trimtab_pool::api::{JobStatus, StepRecord};
use trimtab_pool::tensorboard;

use super::Target;
use super::follow::Feed;
use crate::output::Output;

/// A folder's name does not show where the job's name ends and its id begins.
const ID_FILE: &str = ".job-id";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The folder to give `tensorboard --logdir`; each job gets a folder of its own in it
    out: PathBuf,
    /// Keep writing until the job ends
    #[arg(long, short)]
    follow: bool,
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let (mut session, job) = args.target.find().await?;
    let path = apart_from_other_jobs(args.out.join(tensorboard::file_path(&job)), &job);
    let path = under_an_earlier_name(&args.out, &path, &job).unwrap_or(path);
    let open = || {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(path.with_file_name(ID_FILE), &job.id)?;
        let mut file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        let written = tensorboard::written(BufReader::new(&file))?;
        let mut rest = Vec::new();
        file.seek(SeekFrom::Start(written.bytes))?;
        file.read_to_end(&mut rest)?;
        if tensorboard::has_event(&rest) {
            // The name is one that TensorBoard does not read.
            let aside = path.with_file_name(format!("damaged-{}-{}", written.bytes, rest.len()));
            fs::copy(&path, &aside)?;
            File::open(&aside)?.sync_all()?;
            output.note(format_args!(
                "warning: {} is damaged, and is kept as {}",
                path.display(),
                aside.display()
            ));
        }
        file.set_len(written.bytes)?;
        file.seek(SeekFrom::Start(written.bytes))?;
        if written.bytes == 0 {
            file.write_all(&tensorboard::opening(&job))?;
        }
        std::io::Result::Ok((file, written))
    };
    let cannot_write = || format!("cannot write {}", path.display());
    let (mut file, written) = open().with_context(cannot_write).bad_input()?;
    output.note(format!(
        "Writing {}\nView it with: tensorboard --logdir {}",
        path.display(),
        args.out.display()
    ));

    let (mut encoder, mut steps) = (tensorboard::Encoder::default(), written.steps);
    let mut append = |records: &[StepRecord]| -> Outcome {
        let events = records.iter().map(|record| (record.step, encoder.step(record)));
        let new =
            Vec::from_iter(events.filter(|(step, _)| *step > written.last_step).map(|(_, event)| event));
        steps += new.len() as u64;
        Ok(file.write_all(&new.concat()).with_context(cannot_write)?)
    };
    // The speed of a step is measured from the one before it.
    let (after, follows) = (written.last_step.saturating_sub(1), args.follow && !session.stopped);
    let mut feed = Feed::new(&session.client, &job, after, follows);
    let mut next = async |feed: &mut Feed| feed.next_kept(written.last_step + 1, output).await;
    while let Some(page) = feed.read(&mut session, &mut next).await? {
        append(&page.steps)?;
    }
    output
        .result(&serde_json::json!({ "path": path, "steps": steps }), format!("The file has {steps} steps."))
}

/// TensorBoard joins a folder's files into one run. A job whose folder holds the events of another with its name and id,
/// such as an earlier run of the same job file, therefore gets a folder that also has the time of its submission.
fn apart_from_other_jobs(path: PathBuf, job: &JobStatus) -> PathBuf {
    let (Some(folder), Some(name)) = (path.parent(), path.file_name()) else { return path };
    let mut apart = folder.as_os_str().to_owned();
    apart.push(format!("-{}", job.submitted_at as u64));
    let apart = Path::new(&apart).join(name);
    let mut files = fs::read_dir(folder).into_iter().flatten().flatten();
    let is_taken = !path.exists() && files.any(|it| it.path().extension() == path.extension());
    if is_taken || apart.exists() { apart } else { path }
}

/// The file that a job had before it was renamed.
fn under_an_earlier_name(logs: &Path, path: &Path, job: &JobStatus) -> Option<PathBuf> {
    let name = path.file_name().filter(|_| !path.exists())?;
    let runs = fs::read_dir(logs).ok()?.flatten().map(|run| run.path());
    let runs = runs.filter(|run| fs::read_to_string(run.join(ID_FILE)).is_ok_and(|id| id == job.id));
    runs.map(|run| run.join(name)).filter(|file| file.exists()).min()
}
