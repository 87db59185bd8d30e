//! How a host learns that it must leave.
//!
//! Invariants:
//! - SIGTERM is a notice, and a later one ends the host at once. One event can send several, as `timeout` and Slurm do, and
//!   those count as one.
//! - Only the host heeds it. Slurm, systemd and a machine's shutdown signal every process, and the job must go on until its
//!   work is saved.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

/// If this is set, the end of the standard input is a notice too. Ray's driver sets it, since Ray signals only its worker.
const NOTICE_AT_END_OF_INPUT: &str = "TRIMTAB_NOTICE_AT_END_OF_INPUT";
/// Signals that follow the first one this closely have the same cause.
const SAME_EVENT: Duration = Duration::from_secs(1);

/// Returns a future that completes with the notice, and one that delivers it and completes with the second signal.
pub fn listen() -> io::Result<(impl Future<Output = ()>, impl Future<Output = ()>)> {
    let (mut terminate, (notices, mut notice)) = (signal(SignalKind::terminate())?, mpsc::channel(1));
    if std::env::var_os(NOTICE_AT_END_OF_INPUT).is_some() {
        let notices = notices.clone();
        std::thread::Builder::new().name("notice".into()).spawn(move || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            notices.try_send(())
        })?;
    }
    let second_signal = async move {
        terminate.recv().await;
        let first_at = Instant::now();
        let _ = notices.try_send(());
        // Slurm repeats its signal at several stages of a job's end, and uses SIGKILL when the time is up.
        let is_under_slurm = std::env::var_os("SLURM_JOB_ID").is_some();
        while terminate.recv().await.is_some() && (is_under_slurm || first_at.elapsed() < SAME_EVENT) {}
    };
    Ok((async move { notice.recv().await.unwrap_or_default() }, second_signal))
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
