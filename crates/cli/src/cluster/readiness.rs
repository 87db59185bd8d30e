//! Waiting for a cluster that has just been started, and saying what holds it up.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trimtab_pool::api::HostState;
use trimtab_pool::{Client, ClientConfig, Token};
use trimtab_store::records::EtcdMember;

use super::certificates;
use super::control::Running;
use super::layout::{Layout, Lifetime};
use super::listing::Listing;
use super::processes::Role;
use super::settings::Engine;
use crate::failure::{Failure, Outcome};
use crate::process::presence;

const POLL: Duration = Duration::from_millis(20);
/// The wait ends when nothing has come up for this long.
const PATIENCE: Duration = Duration::from_secs(60);
const PATIENCE_WITH_A_QUEUE: Duration = Duration::from_secs(600);
/// A part that has had no process for this long is failing, not starting.
const ABSENCE_MAX: Duration = Duration::from_secs(5);

impl Running {
    /// A client with the administrator's token.
    pub fn client(&self) -> Outcome<Client> {
        let token = Token::read(&self.folder.token())?;
        let authority = self.layout.settings.tls.tls_ca.clone();
        Ok(Client::new(ClientConfig { urls: self.layout.api_urls(), token, authority })?)
    }

    /// Where the dashboard is, and how to sign in. The token itself is never printed.
    pub fn dashboard_hint(&self) -> String {
        format!("{} (the token is in {})", self.layout.api_urls()[0], self.folder.token().display())
    }

    /// Waits until every process has joined. Fails if no server answers; if others do not, says which and why.
    pub async fn ready(&mut self) -> Outcome<Option<String>> {
        let is_local = self.layout.settings.on == Engine::Local;
        let patience = if is_local { PATIENCE } else { PATIENCE_WITH_A_QUEUE };
        let (mut fewest, mut progress, mut last_alive) = (usize::MAX, Instant::now(), Instant::now());
        let mut has_explained = is_local;
        loop {
            self.check_supervisor()?;
            self.layout = Layout::read(&self.folder)?;
            let missing = self.missing().await;
            if missing.is_empty() {
                return Ok(None);
            }
            if missing.len() < fewest {
                (fewest, progress) = (missing.len(), Instant::now());
            }
            let is_coming = |id: &String| !is_local || presence::is_taken(&self.folder.presences().join(id));
            if missing.iter().any(is_coming) {
                last_alive = Instant::now();
            }
            let absence_max = if self.folder.listing().exists() { ABSENCE_MAX } else { patience };
            if progress.elapsed() > patience || last_alive.max(progress).elapsed() > absence_max {
                return self.explain(missing).map(Some);
            }
            if progress.elapsed() > 2 * ABSENCE_MAX && !std::mem::replace(&mut has_explained, true) {
                tracing::info!("waiting for {}; {}", missing.join(", "), self.last_words(&missing[0]));
            }
            sleep(POLL).await;
        }
    }

    /// The processes of the first kind that is not complete: servers, then hosts, then etcd members.
    async fn missing(&self) -> Vec<String> {
        let absent = |role: Role, present: BTreeSet<String>| -> Vec<String> {
            (0..self.layout.count(role))
                .map(|index| role.id(index))
                .filter(|id| !present.contains(id))
                .collect()
        };
        let Some(hosts) = self.joined_hosts().await else {
            // Counted with the hosts, so that a server's first answer is progress.
            return [Role::Server, Role::Host].map(|role| absent(role, BTreeSet::new())).concat();
        };
        let mut missing = absent(Role::Host, hosts);
        if self.layout.lifetime != Lifetime::Visit {
            missing.extend(absent(Role::Etcd, self.voting_members().await));
        }
        if missing.is_empty() {
            let listed = Listing::read(&self.folder).map(|listing| listing.processes).unwrap_or_default();
            let alive = listed.into_iter().filter(|process| process.pid.is_some()).map(|process| process.id);
            missing = absent(Role::Host, alive.collect());
        }
        missing
    }

    async fn joined_hosts(&self) -> Option<BTreeSet<String>> {
        let client = self.client().ok()?.with_patience(Duration::ZERO);
        for _ in 0..self.layout.count(Role::Server) {
            if let Ok(hosts) = client.hosts().await {
                return Some(
                    hosts
                        .into_iter()
                        .filter(|host| host.state != HostState::Down)
                        .map(|host| host.id)
                        .collect(),
                );
            }
        }
        None
    }

    async fn voting_members(&self) -> BTreeSet<String> {
        let tls = certificates::files(&self.folder);
        let mut voters = BTreeSet::new();
        for (index, url) in self.layout.etcd_urls().iter().enumerate() {
            // Only a member with a vote, and a majority behind it, answers a probe.
            if let Ok(member) = EtcdMember::new(url, Some(&tls))
                && member.probe().await.is_ok()
            {
                voters.insert(Role::Etcd.id(index));
            }
        }
        voters
    }

    fn explain(&self, ids: Vec<String>) -> Outcome<String> {
        if ids[0] == Role::Server.id(0) {
            return Err(Failure::other(format!("no server answers; {}", self.last_words(&ids[0]))));
        }
        Ok(format!("{} did not come up; {}", ids.join(", "), self.last_words(&ids[0])))
    }

    /// A host that Ray never started has no log, but Ray's driver has.
    fn last_words(&self, id: &str) -> String {
        let is_unstarted = self.layout.settings.on == Engine::Ray && !self.folder.log(id).exists();
        self.folder.last_words(if is_unstarted { "ray" } else { id })
    }
}
