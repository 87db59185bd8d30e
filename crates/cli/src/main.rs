//! The `trimtab` program: parses the command line, runs one command and turns its outcome into an exit status.
//!
//! `commands` has one file for each command, and `session` connects one to its pool.
//!
//! Results go to stdout and all else to stderr. Bad input ends with status 2, before anything saved is touched.
//! However a command ends, it leaves nothing running unless it was asked to.

mod commands;
mod hub;
mod log_queue;
mod output;
mod process;
mod session;
mod timeline;

use std::process::ExitCode;

use clap::Parser;
use trimtab_launcher::failure::BadInput;

use crate::commands::Command;
use crate::log_queue::LogQueue;
use crate::output::Output;

/// Trains sparse mixture-of-experts models on many hosts, and keeps their work even.
#[derive(Parser)]
#[command(name = "trimtab", version, propagate_version = true)]
struct Cli {
    /// Print one JSON object a line on stdout, and all else on stderr
    #[arg(long, global = true, display_order = 100)]
    json: bool,

    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    process::memory::begin_with_small_pages();
    trimtab_launcher::process::parent_watch::accept();
    let cli = Cli::parse();
    // Other commands keep their log lines in order with what else they print.
    let queue = cli.command.is_daemon().then(|| LogQueue::start(std::io::stderr()).ok()).flatten();
    let flush = queue.as_ref().map(LogQueue::flush_on_drop);
    output::log_to_stderr(queue);
    let forced_path = trimtab_numerics::Path::forced().bad_input();
    let outcome = forced_path.and_then(|_| cli.command.run(Output { json: cli.json }));
    drop(flush);
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => output::report(failure),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn every_command_is_well_formed_and_documented() {
        Cli::command().debug_assert();
        let page = include_str!("../../../docs/reference/commands.md");
        for command in Cli::command().get_subcommands().filter(|command| !command.is_hide_set()) {
            assert!(page.contains(&format!("`{}", command.get_name())), "{}", command.get_name());
        }
    }
}
