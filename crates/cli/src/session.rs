//! Connects a client command to its pool.
//!
//! A stopped local cluster is started for the duration of the command, with training disabled. Concurrent
//! commands share it, and the last one to finish stops it.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use trimtab_launcher::cluster::{
    Access, ClusterLock, Folder, HostList, KnownHost, Layout, Lifetime, Role, Running, binding,
    check_needs_no_migration,
};
use trimtab_launcher::failure::{BadInput, Outcome};
use trimtab_launcher::process::presence::{self, Presence};
use trimtab_pool::api::{HostState, HostStatus};
use trimtab_pool::{Client, ClientConfig, ClientError, Token};

const RUN_POLL: Duration = Duration::from_millis(200);

/// A command's use of a pool.
pub struct Session {
    pub client: Client,
    /// The cluster runs only for client commands, so no job in it will make progress.
    pub stopped: bool,
    local: Option<(Running, File)>,
}

/// Reaches the cluster in `dir`, or without one the pool that the environment names.
pub async fn connect(dir: Option<&Path>) -> Outcome<Session> {
    connect_for(dir, false).await
}

/// Like [`connect`], but a dry run is refused a stopped cluster that a start would migrate.
pub async fn connect_for(dir: Option<&Path>, is_dry_run: bool) -> Outcome<Session> {
    let Some(dir) = dir else {
        return Ok(Session { client: Client::from_env()?, stopped: false, local: None });
    };
    let folder = Folder::existing(dir)?;
    let lock = ClusterLock::open(&folder)?;
    let running = match lock.running()? {
        Some(running) => running,
        None => {
            if is_dry_run {
                check_needs_no_migration(&folder)?;
            }
            let mut running = lock.start(Layout::read_to_start(&folder)?.for_visit()?)?;
            if let Some(missing) = running.ready(list_hosts).await? {
                tracing::warn!("{}", missing.text);
            }
            running
        }
    };
    let share = folder.clients()?;
    share.lock_shared()?;
    let stopped = running.layout.lifetime == Lifetime::Visit;
    Ok(Session { client: client_of(&running)?, stopped, local: Some((running, share)) })
}

/// A client with the administrator's token.
pub fn client_of(cluster: &Running) -> Outcome<Client> {
    let (token, Access { urls, authority }) = (Token::read(&cluster.folder.token())?, cluster.access());
    Client::new(ClientConfig { urls, token, authority, sends_plain_http: false }).bad_input()
}

/// Asks each server once, for [`Running::ready`]. Fails if waiting cannot help.
pub async fn list_hosts(cluster: &Running) -> Outcome<HostList> {
    let client = client_of(cluster)?.with_timeout(Duration::ZERO);
    let known = |HostStatus { id, state, may_be_stale, .. }| KnownHost {
        id,
        has_joined: state != HostState::Down,
        may_be_stale,
    };
    let mut unanswered = String::new();
    for _ in 0..cluster.layout.count(Role::Server) {
        match client.hosts().await {
            Ok(hosts) => return Ok(Ok(hosts.into_iter().map(known).collect())),
            // A leader with an empty store refuses the list until a host has joined.
            Err(ClientError::Unavailable { .. }) if client.reach_leader().await.is_ok() => {
                return Ok(Ok(Vec::new()));
            }
            Err(ClientError::Unavailable { last, .. }) => unanswered = last,
            Err(error @ ClientError::Settings(_)) => return Err(error).bad_input(),
            Err(error) => unanswered = error.to_string(),
        }
    }
    Ok(Err(unanswered))
}

impl Session {
    /// The folder of a local cluster.
    pub fn folder(&self) -> Option<&Path> {
        self.local.as_ref().map(|(running, _)| running.folder.path())
    }

    /// The last process of a host that a local cluster binds to a machine.
    pub fn binding(&self, host: &str) -> Option<Presence> {
        self.local.as_ref().and_then(|(running, _)| binding::of(&running.folder, &running.layout, host))
    }

    /// Lets a host start on any machine, if it still has the binding that it `had`. Says whether it had one.
    pub fn release(&self, host: &str, had: Option<Presence>) -> Outcome<bool> {
        if let Some((running, _)) = self.local.as_ref().filter(|_| had.is_some() && self.binding(host) == had)
        {
            binding::release(&running.folder, host)?;
        }
        Ok(had.is_some())
    }

    /// Does `work`, unless the cluster was that of a `trimtab run` which ends first. The session then reaches the folder
    /// anew, and the result is `None`.
    pub async fn unless_run_ends<T>(&mut self, work: impl Future<Output = Outcome<T>>) -> Outcome<Option<T>> {
        let run = self.local.as_ref().filter(|(running, _)| running.layout.lifetime == Lifetime::Run);
        let Some(folder) = run.map(|(running, _)| running.folder.clone()) else {
            return work.await.map(Some);
        };
        let ended = async {
            while presence::is_taken(&folder.owner()) {
                tokio::time::sleep(RUN_POLL).await;
            }
        };
        tokio::select! {
            outcome = work => return outcome.map(Some),
            () = ended => {}
        }
        // A new start would wait for this client.
        self.local = None;
        *self = connect(Some(folder.path())).await?;
        Ok(None)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if let Some((running, share)) = self.local.take().filter(|_| self.stopped) {
            drop(share);
            // If this fails, or the command is killed, the supervisor does the same a moment later.
            let _ = stop_unless_shared(running);
        }
    }
}

fn stop_unless_shared(running: Running) -> Outcome {
    let lock = ClusterLock::open(&running.folder)?;
    let is_visit = Layout::read(&running.folder)?.lifetime == Lifetime::Visit;
    if is_visit && running.folder.clients()?.try_lock().is_ok() {
        running.stop(&lock)?;
    }
    Ok(())
}
