//! How a host learns that it must leave.
//!
//! Invariants:
//! - SIGTERM is a notice, and further ones mean nothing. Slurm, `timeout` and clouds' agents repeat it at any gap.
//! - Only the host heeds it. Slurm, systemd and a machine's shutdown signal every process, and the job must go on until its
//!   work is saved.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

/// If this is set, the end of the standard input is a notice too. Ray's driver sets it, since Ray signals only its worker.
const NOTICE_AT_END_OF_INPUT: &str = "TRIMTAB_NOTICE_AT_END_OF_INPUT";

/// Returns a future that completes with the notice.
pub fn listen() -> io::Result<impl Future<Output = ()>> {
    // The handler outlives this stream, so later signals are ignored.
    let (mut terminate, (input_ends, end_of_input)) = (signal(SignalKind::terminate())?, oneshot::channel());
    if std::env::var_os(NOTICE_AT_END_OF_INPUT).is_some() {
        std::thread::Builder::new().name("notice".into()).spawn(move || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            input_ends.send(())
        })?;
    }
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            Ok(()) = end_of_input => {}
        }
    })
}

/// Completes at SIGINT, even in a process that a shell has started in the background, and so with that signal ignored.
pub fn interruption() -> impl Future<Output = ()> {
    let interrupt = signal(SignalKind::interrupt());
    async {
        match interrupt {
            Ok(mut interrupt) => _ = interrupt.recv().await,
            Err(_) => std::future::pending().await,
        }
    }
}

/// Makes the process of `command`, and every program that it starts, ignore SIGTERM from its first instruction on.
#[allow(unsafe_code)]
pub fn leave_to_the_host(command: &mut Command) {
    // SAFETY: `signal` may be called between fork and exec, and installs no handler here. rustix has no such call.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGTERM, libc::SIG_IGN);
            Ok(())
        })
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_ignores_sigterm_before_it_has_done_anything_about_it() {
        let mut command = Command::new("sh");
        leave_to_the_host(command.args(["-c", "kill -TERM $$"]));
        assert!(command.status().unwrap().success());
    }
}
