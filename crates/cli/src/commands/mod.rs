//! One file for each command. Each has its `Args`, and a `run` that does the work.

mod client;
mod cluster;
mod completions;
mod daemon;
mod data;
mod dry_run;
mod etcd;
mod exec;
mod host;
mod job_process;
mod notice;
mod recover_etcd;
mod run;
mod server;
mod upcycle;

use clap::Subcommand;
use trimtab_launcher::failure::Outcome;

use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Train one job on a local cluster; run it again to resume
    Run(run::Args),
    /// Prepare or check training data
    #[command(subcommand)]
    Data(data::Command),
    /// Give a dense Llama or Qwen model experts, without changing what it computes
    Upcycle(upcycle::Args),
    #[command(flatten)]
    Client(client::Command),
    /// Start or stop a pool of hosts that many jobs can share
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run one server: the API, the queue and the dashboard; several may run
    Server(server::Args),
    /// Run one host: it trains, and keeps shards on its own disk
    Host(host::Args),
    /// Run one etcd member, which never votes with an empty or old disk
    Etcd(etcd::Args),
    /// Start etcd anew from its newest disk, after most members have lost theirs
    RecoverEtcd(recover_etcd::Args),
    #[command(hide = true)]
    Exec(exec::Args),
    #[command(hide = true)]
    JobProcess,
    /// Print a shell's completion script
    Completions(completions::Args),
}

impl Command {
    /// Whether other processes wait for this one, so that it must never wait for its log.
    pub fn is_daemon(&self) -> bool {
        matches!(self, Self::Server(_) | Self::Host(_) | Self::JobProcess)
    }

    pub fn run(self, output: Output) -> Outcome {
        match self {
            Self::Run(args) => block_on(run::run(args, output)),
            Self::Data(command) => data::run(command, output),
            Self::Upcycle(args) => upcycle::run(args, output),
            Self::Client(command) => block_on(command.run(output)),
            Self::Cluster(command) => block_on(command.run(output)),
            Self::Server(args) => server::run(args),
            Self::Host(args) => host::run(args),
            Self::Etcd(args) => block_on(etcd::run(args)),
            Self::RecoverEtcd(args) => recover_etcd::run(args, output),
            Self::Exec(args) => exec::run(args),
            Self::JobProcess => block_on(job_process::run()),
            Self::Completions(args) => completions::run(args, output),
        }
    }
}

/// Runs an asynchronous command on this thread alone.
fn block_on(command: impl Future<Output = Outcome>) -> Outcome {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A name lookup or a disk that hangs must not keep the process alive.
    runtime.shutdown_background();
    outcome
}
