//! `trimtab tensorboard`: a job's saved steps as a TensorBoard event file.
//!
//! The file's name and bytes depend on the job's records alone, so running again rewrites the same file with
//! more at its end, and never shows a step twice.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use trimtab_pool::tensorboard;

use super::Target;
use super::follow::Feed;
use crate::launcher::failure::{BadInput, Outcome};
use crate::output::Output;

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
    let path = args.out.join(tensorboard::file_path(&job));
    let created = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| File::create(&path));
    let cannot_write = || format!("cannot write {}", path.display());
    let mut file = created.with_context(cannot_write).bad_input()?;
    file.write_all(&tensorboard::opening(&job)).with_context(cannot_write)?;
    output.note(format!(
        "Writing {}\nView it with: tensorboard --logdir {}",
        path.display(),
        args.out.display()
    ));

    let follows = args.follow && !session.stopped;
    let mut feed = Feed::new(&session.client, &job, 0, follows);
    let mut encoder = tensorboard::Encoder::default();
    let mut steps = 0;
    while let Some(page) = feed.read(&mut session, Feed::next).await? {
        let events: Vec<u8> = page.steps.iter().flat_map(|record| encoder.step(record)).collect();
        file.write_all(&events).with_context(cannot_write)?;
        steps += page.steps.len();
    }
    output.result(&serde_json::json!({ "path": path, "steps": steps }), format!("Wrote {steps} steps."))
}
