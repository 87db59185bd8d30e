//! Waits for a cluster that has just been started, and reports what delays it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::sleep;
use trimtab_metastore::EtcdMember;
use trimtab_net::awake::Stopwatch;

use super::backend::are_all_stranded;
use super::control::Running;
use super::folder::Folder;
use super::layout::{Layout, Lifetime};
use super::listing::Listing;
use super::processes::Role;
use super::settings::Backend;
use super::{ballast, certificates};
use crate::failure::{Failure, Outcome};
use crate::process::exists;

const POLL: Duration = Duration::from_millis(20);
/// The list of hosts grows with the pool, so a large one is asked less often.
const HOSTS_PER_POLL: u32 = 50;
/// The wait ends when nothing has come up for this long.
const TIMEOUT: Duration = Duration::from_secs(60);
const TIMEOUT_WITH_A_QUEUE: Duration = Duration::from_secs(600);
/// After this long without progress, the wait checks whether the missing processes are running at all.
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
const QUORUM_WAIT: Duration = Duration::from_secs(5);

/// What a cluster whose server answers has to do without.
pub struct Missing {
    /// Names the processes, and says why the first is missing.
    pub text: String,
    /// How many of the hosts that train have joined.
    pub ready_hosts: usize,
    /// Most hosts have joined, and every other one that trains has done so before. The pool is made to survive that.
    pub is_tolerable: bool,
}

/// How to reach a cluster's API.
pub struct Access {
    /// Of every server.
    pub urls: Vec<String>,
    /// The private authority that has signed their certificate.
    pub authority: Option<PathBuf>,
}

/// What the leader says of a host.
pub struct KnownHost {
    /// Its name.
    pub id: String,
    /// It is connected to the leader.
    pub has_joined: bool,
    /// The leader has not heard enough hosts yet to be sure of its list.
    pub may_be_stale: bool,
}

/// The hosts that the leader knows, or the reason that no server answers.
pub type HostList = Result<Vec<KnownHost>, String>;

impl Layout {
    fn access(&self, folder: &Folder) -> Access {
        let (mut urls, mut authority) = (self.api_urls(), self.settings.tls.tls_ca.clone());
        let own = certificates::api_files(folder).authority;
        // A cluster that an earlier version started has none, until its next start.
        if self.settings.tls.tls_certificate.is_none() && own.exists() {
            urls.iter_mut().for_each(|url| *url = url.replacen("http:", "https:", 1));
            authority = Some(own);
        }
        Access { urls, authority }
    }

    /// What scripts are told to use. It is plain HTTP only for a cluster that was started so as to take tokens in it.
    pub fn access_of_scripts(&self, folder: &Folder) -> Access {
        match super::settings::allows_plain_http() {
            true => Access { urls: self.api_urls(), ..self.access(folder) },
            false => self.access(folder),
        }
    }
}

impl Running {
    /// With these, a client sends its token only to a server that has the cluster's certificate.
    pub fn access(&self) -> Access {
        self.layout.access(&self.folder)
    }

    /// Where the dashboard is, and how to sign in. The token itself is never printed.
    pub fn dashboard_hint(&self) -> String {
        let Access { urls, authority } = self.access();
        let authority = authority.map(|path| format!("; have your browser trust {}", path.display()));
        format!(
            "{} (the token is in {}{})",
            urls[0],
            self.folder.token().display(),
            authority.unwrap_or_default()
        )
    }

    /// Waits until every process has joined. Fails if no server answers; if others do not, says which and why.
    pub async fn ready(
        &mut self,
        list_hosts: impl AsyncFn(&Self) -> Outcome<HostList>,
    ) -> Outcome<Option<Missing>> {
        let (mut fewest, mut since_progress) = (usize::MAX, Stopwatch::for_limit(TIMEOUT));
        let mut next_look = LOOK_INTERVAL;
        let mut has_explained = false;
        loop {
            self.check_supervisor()?;
            self.layout = Layout::read(&self.folder)?;
            let known = since_progress.time(list_hosts(self)).await?;
            let missing = match &known {
                Ok(hosts) => since_progress.time(self.missing(hosts)).await,
                Err(_) => self.absent(Role::Server, []),
            };
            if known.is_ok() {
                self.is_untried = false;
                if missing.is_empty() {
                    self.await_quorum(&list_hosts).await?;
                    ballast::top_up(&self.folder, &self.layout);
                    return Ok(None);
                } else if missing.len() < fewest {
                    (fewest, next_look) = (missing.len(), LOOK_INTERVAL);
                    since_progress.restart();
                }
            }
            let is_queued = self.layout.settings.on != Backend::Local && known.is_ok();
            let mut is_hopeless =
                since_progress.elapsed() > if is_queued { TIMEOUT_WITH_A_QUEUE } else { TIMEOUT };
            if since_progress.elapsed() > next_look {
                is_hopeless |= match is_queued {
                    true => since_progress.time(are_all_stranded(&self.folder, &self.layout, &missing)).await,
                    false => self.are_all_dead(&missing),
                };
                next_look = since_progress.elapsed() + LOOK_INTERVAL;
                if is_queued && !std::mem::replace(&mut has_explained, true) {
                    tracing::info!("waiting for {}; {}", missing.join(", "), self.log_tail(&missing[0]));
                }
            }
            if is_hopeless {
                let log = self.log_tail(&missing[0]);
                return match known {
                    Err(unanswered) => {
                        Err(Failure::other(format!("no server is ready ({unanswered}); {log}")))
                    }
                    Ok(known) => {
                        self.await_quorum(&list_hosts).await?;
                        Ok(Some(self.judge(&missing, &known, &log)))
                    }
                };
            }
            sleep(POLL * (1 + self.layout.disks as u32 / HOSTS_PER_POLL)).await;
        }
    }

    fn judge(&self, missing: &[String], known: &[KnownHost], log: &str) -> Missing {
        let missing_of =
            |count| (0..count).map(|index| Role::Host.id(index)).filter(|id| missing.contains(id));
        let (training, all) = (self.layout.settings.hosts, self.layout.count(Role::Host));
        let started = self.layout.indices(Role::Host).count();
        Missing {
            text: format!("{} did not come up; {log}", missing.join(", ")),
            ready_hosts: training - missing_of(training).count(),
            is_tolerable: missing_of(training).next().is_none()
                || 2 * missing_of(all).count() < started
                    && missing_of(training).all(|id| known.iter().any(|host| host.id == id)),
        }
    }

    /// Gives the leader a moment to read its hosts' reports. It may also wait for hosts that this cluster no longer has.
    async fn await_quorum(&self, list_hosts: &impl AsyncFn(&Self) -> Outcome<HostList>) -> Outcome {
        let mut waited = Stopwatch::for_limit(QUORUM_WAIT);
        while waited.elapsed() < QUORUM_WAIT
            && waited
                .time(list_hosts(self))
                .await?
                .is_ok_and(|hosts| hosts.iter().any(|host| host.may_be_stale))
        {
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Hosts and etcd members that have not joined, or that `cluster.json` does not show yet.
    async fn missing(&self, known: &[KnownHost]) -> Vec<String> {
        let joined = known.iter().filter(|host| host.has_joined);
        let mut missing = self.absent_hosts(joined.map(|host| host.id.clone()));
        if self.layout.lifetime != Lifetime::Visit {
            missing.extend(self.absent(Role::Etcd, self.voting_members().await));
        }
        if !missing.is_empty() {
            return missing;
        }
        let listed = Listing::read(&self.folder).map(|listing| listing.processes).unwrap_or_default();
        self.absent_hosts(listed.into_iter().map(|process| process.id))
    }

    /// Slurm or Ray may never have room for spot hosts, so those count only on this machine.
    fn absent_hosts(&self, present: impl Iterator<Item = String> + Clone) -> Vec<String> {
        let roles = [Role::Host].into_iter().chain(self.layout.is_local(Role::Spot).then_some(Role::Spot));
        roles.flat_map(|role| self.absent(role, present.clone())).collect()
    }

    fn absent(&self, role: Role, present: impl IntoIterator<Item = String>) -> Vec<String> {
        let present = BTreeSet::from_iter(present);
        self.layout.indices(role).map(|index| role.id(index)).filter(|id| !present.contains(id)).collect()
    }

    async fn voting_members(&self) -> Vec<String> {
        let tls = certificates::files(&self.folder);
        let mut voters = Vec::new();
        for (index, url) in self.layout.etcd_urls().iter().enumerate() {
            // Only a member with a vote, and a majority behind it, answers a probe.
            if let Ok(member) = EtcdMember::new(url, Some(&tls))
                && member.probe().await.is_ok()
            {
                voters.push(Role::Etcd.id(index));
            }
        }
        voters
    }

    /// Whether these are failing, rather than slow to start.
    fn are_all_dead(&self, ids: &[String]) -> bool {
        let Some(listing) = Listing::read(&self.folder) else { return false };
        let is_dead = |id: &String| {
            listing.processes.iter().any(|process| process.id == *id && !process.pid.is_some_and(exists))
        };
        ids.iter().all(is_dead)
    }

    /// A host that Ray never started has no log, but Ray's driver has.
    fn log_tail(&self, id: &str) -> String {
        let is_unstarted = self.layout.settings.on == Backend::Ray && !self.folder.log(id).exists();
        self.folder.log_tail(if is_unstarted { "ray" } else { id })
    }
}
