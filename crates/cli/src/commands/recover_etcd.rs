//! `trimtab recover-etcd`: the operator's consent to replace an etcd cluster that has lost its majority.
//!
//! The command only leaves a request in one member's folder. The members do the work, once all of them run.
//!
//! Invariant: a member deletes the request once it votes, and leaves it empty. A command that withdraws it first gives it
//! a length, which every other command that waits can still see in the file that it has open.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use trimtab_launcher::etcd::RECOVERY_REQUEST;
use trimtab_launcher::failure::{BadInput, Failure, Outcome};

use crate::output::Output;

const TIMEOUT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "Every member must be running. Each takes a snapshot of its disk, and the \
    newest becomes the new cluster. If the cluster has a majority, nothing is changed.")]
pub struct Args {
    /// The folder of any one member, or of a cluster from `trimtab cluster up`
    #[arg(long)]
    dir: PathBuf,
    /// Leave the request and return, as for members that are yet to be started
    #[arg(long)]
    no_wait: bool,
}

pub fn run(args: Args, output: Output) -> Outcome {
    let in_cluster = args.dir.join("etcd");
    let member = if in_cluster.is_dir() {
        // Its disk may be among those that were lost.
        fs::create_dir_all(in_cluster.join("e0"))?;
        in_cluster.join("e0")
    } else {
        args.dir
    };
    let request = member.join(RECOVERY_REQUEST);
    if args.no_wait {
        leave(&request)?;
        let text = "the members will recover once all of them run";
        return output.result(&serde_json::json!({ "has_majority": null }), text);
    }
    await_majority(&request, TIMEOUT)?;
    output.result(&serde_json::json!({ "has_majority": true }), "etcd has a majority, and this member votes")
}

/// Makes the request, or joins the one that is there.
fn leave(request: &Path) -> Outcome<File> {
    let file = File::options().create(true).append(true).open(request);
    file.with_context(|| format!("cannot write {}; give a member's --dir", request.display())).bad_input()
}

fn await_majority(request: &Path, timeout: Duration) -> Outcome {
    let (began, mut file) = (Instant::now(), leave(request)?);
    while began.elapsed() < timeout {
        std::thread::sleep(POLL);
        if !request.try_exists()? {
            if file.metadata()?.len() == 0 {
                return Ok(());
            }
            file = leave(request)?;
        }
    }
    leave(request)?.set_len(1)?;
    match fs::remove_file(request) {
        Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
        _ => Err(Failure::other(format!(
            "etcd has no majority after {timeout:?}, so the request is withdrawn; \
             check that every member runs, and read their logs"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// N863.
    #[test]
    fn a_request_that_another_command_has_withdrawn_is_no_majority_and_is_made_again() {
        let folder = tempfile::tempdir().unwrap();
        let request = folder.path().join(RECOVERY_REQUEST);
        std::thread::scope(|scope| {
            let patient = scope.spawn(|| await_majority(&request, TIMEOUT));
            let await_request = || {
                while !request.exists() {
                    assert!(!patient.is_finished(), "it has reported a majority");
                    std::thread::sleep(POLL);
                }
            };
            await_request();
            assert!(await_majority(&request, Duration::ZERO).is_err());
            await_request();
            // As a member does once it votes.
            fs::remove_file(&request).unwrap();
            assert!(patient.join().unwrap().is_ok());
        });
    }
}
