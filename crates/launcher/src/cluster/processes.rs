//! Turns a layout into the list of its processes, each with its command line. This module does no I/O.
//!
//! Each command line is self-contained. Its paths are absolute, it needs no environment variables, and it
//! names the files that hold secrets instead of the secrets themselves.

use std::fmt::Display;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use trimtab_metastore::EtcdTls;

use super::certificates;
use super::folder::Folder;
use super::home::Home;
use super::layout::{Layout, Lifetime};
use super::settings::{Backend, Store};

/// With this many threads on each core, a process may wait seconds to run, and must not be taken for dead.
/// See journal/decisions/step/crowding.md.
const CROWDED_THREADS_PER_CORE: usize = 16;
const CROWDED_NICE: u8 = 10;
const CROWDED_HEARTBEAT_TIMEOUT_MAX_S: usize = 60;
const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// What a process does in its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It trains, and stores saved steps.
    Host,
    /// A host with `--spot`. It is bound to no machine, and `cluster.json` lists it as a host.
    #[serde(rename(serialize = "host"))]
    Spot,
    /// It serves the API, and may lead.
    Server,
    /// It is a member of the metadata store.
    Etcd,
}

impl Role {
    /// Whether it is a host of either kind.
    pub fn is_host(self) -> bool {
        matches!(self, Self::Host | Self::Spot)
    }

    /// The name of the process with this number.
    pub fn id(self, index: usize) -> String {
        match self {
            Self::Host => format!("h{index}"),
            Self::Spot => format!("p{index}"),
            Self::Server => format!("s{index}"),
            Self::Etcd => format!("e{index}"),
        }
    }

    /// Whether `id` is that of a process with this role.
    pub fn has(self, id: &str) -> bool {
        id.get(1..).and_then(|index| index.parse().ok()).is_some_and(|index| self.id(index) == id)
    }

    /// A server's are for its API and for hosts. For etcd's, see [`crate::etcd::Member`].
    pub fn ports(self) -> u16 {
        match self {
            Self::Host | Self::Spot => 1,
            Self::Server => 2,
            Self::Etcd => 3,
        }
    }
}

/// One entry of `cluster.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub id: String,
    pub role: Role,
    /// The last process that ran under this id. Under `--no-restart` it may be dead.
    pub pid: Option<u32>,
    pub address: String,
    pub dir: PathBuf,
    pub argv: Vec<String>,
}

/// The machine that the supervisor runs on.
pub struct Machine {
    pub program: PathBuf,
    /// The cores that the cluster may use.
    pub cores: Vec<usize>,
    pub memory_bytes: u64,
}

impl Layout {
    /// Every process, in the order in which to start them.
    pub fn parts(&self) -> Vec<(Role, usize)> {
        let roles = [Role::Etcd, Role::Server, Role::Host, Role::Spot].into_iter();
        roles.flat_map(|role| self.indices(role).map(move |index| (role, index))).collect()
    }

    /// The numbers of the processes with this role that are started.
    pub fn indices(&self, role: Role) -> impl Iterator<Item = usize> {
        (0..self.count(role)).filter(move |index| match role {
            Role::Host => !self.left_out.contains(index),
            Role::Spot => *index < self.spot_trainers() || self.spot_disks.contains(index),
            Role::Server | Role::Etcd => true,
        })
    }

    /// The hosts that only serve their disks here and train in `next`, for which they must restart.
    pub(super) fn promoted_in(&self, next: &Self) -> Vec<String> {
        let parts = self.parts().into_iter();
        let promoted = parts.filter(|&(role, it)| self.only_stores(role, it) && !next.only_stores(role, it));
        promoted.map(|(role, index)| role.id(index)).collect()
    }

    fn only_stores(&self, role: Role, index: usize) -> bool {
        role.is_host() && index >= if role == Role::Host { self.settings.hosts } else { self.spot_trainers() }
    }

    fn spot_trainers(&self) -> usize {
        if self.lifetime == Lifetime::UntilDown { self.settings.spot } else { 0 }
    }

    /// One more than the highest number of a process with this role.
    pub fn count(&self, role: Role) -> usize {
        match (role, self.store()) {
            (Role::Host, _) => self.disks,
            (Role::Spot, _) => self.spot_trainers().max(self.spot_disks.last().map_or(0, |last| last + 1)),
            (Role::Server, Store::Embedded) => 1,
            (Role::Server, _) => 2,
            (Role::Etcd, Store::Etcd) => 3,
            (Role::Etcd, _) => 0,
        }
    }

    /// Whether the supervisor starts such processes itself.
    pub fn is_local(&self, role: Role) -> bool {
        !role.is_host() || self.settings.on == Backend::Local
    }

    /// Of every server.
    pub fn api_urls(&self) -> Vec<String> {
        let scheme = if self.settings.tls.tls_certificate.is_some() { "https" } else { "http" };
        (0..self.count(Role::Server)).map(|index| format!("{scheme}://{}", self.api_address(index))).collect()
    }

    fn api_address(&self, server: usize) -> String {
        let local = self.address(Role::Server, server);
        self.settings.api_name.as_ref().map_or(local.to_string(), |name| format!("{name}:{}", local.port()))
    }

    /// The client URLs of the cluster's own etcd members.
    pub fn etcd_urls(&self) -> Vec<String> {
        (0..self.count(Role::Etcd))
            .map(|index| format!("https://{}", self.address(Role::Etcd, index)))
            .collect()
    }

    /// How many each host trains on.
    pub fn threads(&self, machine: &Machine) -> usize {
        let shared_out =
            if self.is_local(Role::Host) { machine.cores.len() / self.trainer_count() } else { 1 };
        self.settings.local.threads.map_or(shared_out.max(1), usize::from)
    }

    /// The port is 0 for a host that a backend places, since only its own machine can choose one.
    fn address(&self, role: Role, index: usize) -> SocketAddr {
        let ip = if role.is_host() { self.ip_for_hosts() } else { LOOPBACK };
        SocketAddr::new(ip, self.ports.get(&role.id(index)).copied().unwrap_or(0))
    }

    fn ip_for_hosts(&self) -> IpAddr {
        self.settings.address.unwrap_or(LOOPBACK)
    }

    fn control_address(&self, server: usize) -> SocketAddr {
        SocketAddr::new(self.ip_for_hosts(), self.address(Role::Server, server).port() + 1)
    }

    /// The folder in which each host has its own.
    pub fn host_folders(&self, folder: &Folder) -> PathBuf {
        self.settings.host_disks.as_ref().map_or(folder.hosts(), |root| root.join(&self.name))
    }

    /// `pools` has the id of every secret that the cluster has had.
    pub fn process(
        &self,
        role: Role,
        index: usize,
        folder: &Folder,
        machine: &Machine,
        home: &Home,
    ) -> Process {
        let id = role.id(index);
        let (command, disks) = match role {
            Role::Host | Role::Spot => ("host", self.host_folders(folder)),
            Role::Server => ("server", folder.join("servers")),
            Role::Etcd => ("etcd", folder.join("etcd")),
        };
        let dir = disks.join(&id);
        let mut argv = Argv(vec![machine.program.display().to_string(), command.to_owned()]);
        argv.value("--id", &id).path("--dir", &dir);
        argv.path("--secret-file", &folder.secret()).path("--register", &folder.presences());
        if home.pools.len() > 1 {
            argv.list("--former-pool", &home.pools);
            if let Some(id) = home.archive_id.as_ref().filter(|_| role == Role::Server) {
                argv.value("--archive-id", id);
            }
        }
        match role {
            Role::Host | Role::Spot => self.host_flags(role, index, machine, &mut argv),
            Role::Server => self.server_flags(index, folder, &mut argv),
            Role::Etcd => self.etcd_flags(folder, &mut argv),
        }
        Process { id, role, pid: None, address: self.address(role, index).to_string(), dir, argv: argv.0 }
    }

    fn trainer_count(&self) -> usize {
        (self.settings.hosts + self.spot_trainers()).max(1)
    }

    fn host_flags(&self, role: Role, index: usize, machine: &Machine, argv: &mut Argv) {
        if self.is_local(Role::Host) {
            argv.value("--listen", self.address(role, index));
            argv.value("--memory-mib", (machine.memory_bytes >> 20) / self.trainer_count() as u64);
        }
        let threads = self.threads(machine);
        argv.list("--servers", (0..self.count(Role::Server)).map(|server| self.control_address(server)));
        argv.value("--threads", threads);
        let crowding = self.trainer_count() * threads / machine.cores.len().max(1);
        if self.is_local(Role::Host) && crowding >= CROWDED_THREADS_PER_CORE {
            argv.value("--nice", CROWDED_NICE)
                .value("--heartbeat-timeout", (crowding / 2).min(CROWDED_HEARTBEAT_TIMEOUT_MAX_S));
        }
        if self.settings.local.pin {
            argv.list("--cores", machine.cores.iter().cycle().skip(index * threads).take(threads));
        }
        // Named here, so that a host finds the same Python whoever starts it again.
        let named = &self.settings.local.python;
        let on_path =
            super::find_program("python3").filter(|_| named.is_empty() && self.is_local(Role::Host));
        let default = on_path.and_then(|path| std::path::absolute(path).ok());
        for (name, path) in named
            .iter()
            .map(|python| (&*python.name, &python.path))
            .chain(default.iter().map(|path| ("default", path)))
        {
            argv.value("--python", format!("{name}={}", path.display()));
        }
        argv.switch("--allow-unconfined-code", self.settings.local.allow_unconfined_code);
        if let Some(seconds) = self.settings.notice {
            argv.value("--notice", seconds);
        }
        let is_stable = role == Role::Host;
        argv.switch("--spot", !is_stable);
        argv.switch("--yield-machine", self.settings.host_disks.is_some() && !self.is_local(role));
        argv.switch("--storage-only", self.only_stores(role, index));
        argv.0.extend(self.settings.local.encryption.flag().map(Into::into));
    }

    fn server_flags(&self, index: usize, folder: &Folder, argv: &mut Argv) {
        argv.value("--listen", self.control_address(index)).path("--token-file", &folder.token());
        let mut api = self.address(Role::Server, index);
        if self.settings.api_name.is_some() {
            api.set_ip(Ipv4Addr::UNSPECIFIED.into());
            argv.value("--advertise-api", self.api_address(index));
        }
        argv.value("--api", api);
        let tls = &self.settings.tls;
        for (flag, file) in [
            ("--tls-certificate", &tls.tls_certificate),
            ("--tls-key", &tls.tls_key),
            ("--tls-ca", &tls.tls_ca),
        ] {
            if let Some(file) = file {
                argv.path(flag, file);
            }
        }
        if tls.tls_certificate.is_none() {
            let own = certificates::api_files(folder);
            argv.path("--tls-certificate", &own.certificate).path("--tls-key", &own.key);
            argv.path("--tls-ca", &own.authority).switch("--tls-optional", true);
            // A server that is started by hand from `cluster.json` must serve the address in that file.
            argv.switch("--allow-plain-http", super::settings::allows_plain_http());
        }
        match self.store() {
            Store::Embedded => {}
            Store::Etcd => argv.list("--store", self.etcd_urls()).etcd_tls(Some(certificates::files(folder))),
            Store::Urls(urls) => {
                argv.list("--store", urls)
                    .value("--pool", &self.name)
                    .etcd_tls(self.settings.local.etcd_tls.files());
            }
        }
        if let Some(place) = &self.settings.archive {
            argv.value("--archive", place);
        }
        for root in &self.settings.data_roots {
            argv.path("--data-root", root);
        }
        argv.value("--expect-hosts", self.indices(Role::Host).count());
        argv.switch("--no-training", self.lifetime == Lifetime::Visit);
        argv.0.extend(self.settings.local.encryption.flag().map(Into::into));
    }

    fn etcd_flags(&self, folder: &Folder, argv: &mut Argv) {
        let member = |index| format!("{}={}", Role::Etcd.id(index), self.address(Role::Etcd, index));
        argv.list("--members", (0..self.count(Role::Etcd)).map(member))
            .etcd_tls(Some(certificates::files(folder)));
    }
}

struct Argv(Vec<String>);

impl Argv {
    fn switch(&mut self, flag: &str, on: bool) {
        self.0.extend(on.then(|| flag.to_owned()));
    }

    fn value(&mut self, flag: &str, value: impl Display) -> &mut Self {
        self.0.extend([flag.to_owned(), value.to_string()]);
        self
    }

    fn path(&mut self, flag: &str, path: &Path) -> &mut Self {
        self.value(flag, path.display())
    }

    fn list(&mut self, flag: &str, values: impl IntoIterator<Item: Display>) -> &mut Self {
        self.value(flag, values.into_iter().map(|value| value.to_string()).collect::<Vec<_>>().join(","))
    }

    fn etcd_tls(&mut self, tls: Option<EtcdTls>) {
        if let Some(tls) = tls {
            self.path("--etcd-ca", &tls.authority).path("--etcd-certificate", &tls.certificate);
            self.path("--etcd-key", &tls.key);
        }
    }
}
