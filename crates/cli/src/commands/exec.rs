//! `trimtab exec`, for internal use: becomes another program, which inherits this process's parent watch.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use trimtab_launcher::failure::{Failure, Outcome};

#[derive(clap::Args)]
pub struct Args {
    program: OsString,
    arguments: Vec<OsString>,
}

pub fn run(args: Args) -> Outcome {
    let error = Command::new(&args.program).args(args.arguments).exec();
    Err(Failure::other(format!("cannot run {}: {error}", args.program.display())))
}
