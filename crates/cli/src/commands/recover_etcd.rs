//! `trimtab recover-etcd`: the operator's consent to replace an etcd cluster that has lost its majority.
//!
//! The command only leaves a request in one member's folder. The members do the work, once all of them run.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;

use crate::launcher::etcd::RECOVERY_REQUEST;
use crate::launcher::failure::{BadInput, Failure, Outcome};
use crate::output::Output;

const TIMEOUT: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(
    after_help = "Every member must be running, and needs `etcdctl`. Each takes a snapshot of its disk, and the \
    newest becomes the new cluster. If the cluster has a majority, nothing is changed."
)]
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
    fs::write(&request, "")
        .with_context(|| format!("cannot write in {}; give a member's --dir", member.display()))
        .bad_input()?;
    if args.no_wait {
        let text = "the members will recover once all of them run";
        return output.result(&serde_json::json!({ "has_majority": null }), text);
    }
    let began = Instant::now();
    while request.exists() {
        if began.elapsed() > TIMEOUT {
            fs::remove_file(&request)?;
            return Err(Failure::other(format!(
                "etcd has no majority after {TIMEOUT:?}, so the request is withdrawn; \
                 check that every member runs, and read their logs"
            )));
        }
        std::thread::sleep(POLL);
    }
    output.result(&serde_json::json!({ "has_majority": true }), "etcd has a majority, and this member votes")
}
