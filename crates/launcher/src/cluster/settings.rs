//! The settings of a cluster. The same types are parsed from flags and saved in the cluster's folder.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use trimtab_metastore::EtcdTls;

/// The variable that makes a server accept tokens in plain HTTP. A cluster's servers inherit it, and its folder does not keep it.
pub const ALLOW_PLAIN_HTTP: &str = "TRIMTAB_ALLOW_PLAIN_HTTP";

/// Reads that variable as a server's flag does.
pub(super) fn allows_plain_http() -> bool {
    let is_false = |it: &str| ["", "0", "n", "no", "f", "false", "off"].contains(&&*it.to_lowercase());
    std::env::var(ALLOW_PLAIN_HTTP).is_ok_and(|it| !is_false(&it))
}

/// The choices that `run` and `cluster up` share.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct LocalSettings {
    /// Where the queue and the commit records live: `embedded`, `etcd` (starts three members, and two
    /// servers), or the URLs of your own etcd [default: what the folder used before, or embedded]
    // With etcd, and more than one server, the pool outlasts the loss of a server's machine. It is off because the
    // embedded store needs no other program, and commits in 3.9 ms against 5.4. Choose it when no single machine may
    // matter. journal/decisions/store/store.md compares the two.
    #[arg(long, value_name = "embedded|etcd|URL,...")]
    pub store: Option<Store>,

    /// Leave a process that dies dead
    // It lets you see how the pool bears a loss that lasts. There is no gain to measure. It is off because a cluster
    // should heal by itself. Turn it on for fault tests, or to restart processes by hand.
    // journal/decisions/launcher/launching.md has the supervisor.
    #[arg(long)]
    pub no_restart: bool,

    /// Threads that each host trains on [default: this machine's cores shared out; 1 on Slurm and Ray]
    #[arg(long, env = "TRIMTAB_THREADS", value_name = "N")]
    pub threads: Option<NonZeroUsize>,

    /// Bind each host to one core for each of its threads, for steady benchmarks
    // It makes timings steadier; by how much was not measured. It is off because a bound host cannot use an idle core.
    // Turn it on for benchmarks on a machine that runs nothing else. No journal entry covers it.
    #[arg(long)]
    pub pin: bool,

    /// Of the traffic between hosts.
    #[command(flatten)]
    #[serde(flatten)]
    pub encryption: Encryption,

    /// A Python that jobs with `model.code` may name in `torch.environment` [default: default=python3]
    #[arg(long, value_name = "NAME=PATH")]
    pub python: Vec<NamedPython>,

    /// Let hosts without a sandbox run an administrator's model code, with all their own rights
    // It lets PyTorch jobs run where bubblewrap cannot, as in a default container. It is off because that code can then
    // read the pool's secret and every job. Turn it on if you trust all code that administrators submit. See
    // journal/bugs/pytorch/e30-unconfined-code-of-an-administrator.md.
    #[arg(long)]
    pub allow_unconfined_code: bool,

    /// For the operator's own etcd.
    #[command(flatten)]
    pub etcd_tls: EtcdTlsArgs,
}

/// Whether the connections of hosts are encrypted. Their ends prove their membership to each other either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Encryption {
    /// Encrypt the hosts' traffic even on loopback [default: on any other address]
    // On loopback it gains nothing, unless a tunnel carries the traffic on or another account may capture packets. Turn it
    // on then. It costs about 0.65 s of processor time for each gigabyte. See
    // journal/decisions/launcher/safe-defaults.md.
    #[arg(long)]
    encrypt: bool,

    /// Do not encrypt it, in a network that nobody else can read or write to
    // It took a step's exchanges from 104 to 78 ms at 8 processes. It is off because whoever is on the network could then
    // read and alter weights and tokens. Turn it on in a network of your own. See
    // journal/decisions/launcher/safe-defaults.md.
    #[arg(long, conflicts_with = "encrypt")]
    no_encrypt: bool,
}

impl Encryption {
    pub(super) fn flag(self) -> Option<&'static str> {
        self.encrypt.then_some("--encrypt").or(self.no_encrypt.then_some("--no-encrypt"))
    }

    /// Whether a process asks for encryption if it listens on these `HOST:PORT` addresses, or calls them.
    pub fn is_on<'a>(self, addresses: impl IntoIterator<Item = &'a String>) -> bool {
        // No name is looked up, since it may mean another machine later.
        let is_loopback = |address: &String| {
            address.starts_with("localhost:")
                || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
        };
        self.encrypt || !self.no_encrypt && !addresses.into_iter().all(is_loopback)
    }
}

/// A Python environment that hosts offer to jobs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedPython {
    /// What jobs call it.
    pub name: String,
    /// Of its interpreter. It is absolute, and its links are kept, since they tell Python its virtual environment.
    pub path: PathBuf,
}

impl FromStr for NamedPython {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (name, path) = text.split_once('=').filter(|(name, _)| !name.is_empty())?;
            let on_path = super::find_program(path).filter(|_| !path.contains('/'));
            Some(Self { name: name.into(), path: std::path::absolute(on_path.unwrap_or(path.into())).ok()? })
        };
        parse().ok_or("give NAME=PATH, as in default=/opt/venv/bin/python3")
    }
}

/// Every choice about a cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Settings {
    /// How many hosts to start
    #[arg(long, value_name = "N", value_parser = clap::builder::RangedU64ValueParser::<usize>::from(1..=10_000))]
    pub hosts: usize,

    /// How many spot hosts are started besides.
    #[arg(skip)]
    pub spot: usize,

    /// How many further stable hosts are started that only store.
    #[arg(skip)]
    pub storage_only: usize,

    /// The time that hosts plan with after SIGTERM. Give what your machines really get [default: as before, or 25]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(..=86_400))]
    pub notice: Option<u64>,

    /// What places the hosts.
    #[arg(skip)]
    pub on: Backend,

    /// Jobs may read only under these folders
    // Roots keep users' jobs from reading whatever else the pool's account can. Their cost was not measured. There are
    // none by default, since only the operator knows where data lies. Name them in any pool that has other users. See
    // journal/bugs/api/x6-x14-check-the-open-file.md.
    #[arg(long = "data-root", value_name = "FOLDER")]
    pub data_roots: Vec<PathBuf>,

    /// Copy each job here: its first step, one every few hours, its kept steps and its last. S3 takes the usual AWS_* variables
    // With an archive, the jobs' steps outlast the loss of the whole pool. Its cost was not measured. It is off
    // because it needs a place that only the operator can name. Set it for results that you cannot afford to train
    // again. See journal/decisions/archive/append-only-archive.md.
    #[arg(long, value_name = "FOLDER|s3://BUCKET/PREFIX", value_parser = url_or_absolute)]
    pub archive: Option<String>,

    /// What `trimtab run` takes too.
    #[command(flatten)]
    pub local: LocalSettings,

    /// This machine's address, for hosts on other machines to reach [default: loopback]
    #[arg(long, value_name = "IP", help_heading = "Many machines")]
    pub address: Option<IpAddr>,

    /// Keep hosts' disks under this folder of their own machines, and not in DIR. A host then always
    /// restarts on the machine where it began
    // It puts each host's copies on a disk of its own, in place of a shared file system. The gain was not measured. It
    // is off because only the operator can name the folder. Slurm and Ray need it, or --shared-disks.
    // No journal entry weighs it; journal/bugs/launcher/c1-c5-copied-clusters.md covers such disks.
    #[arg(long, value_name = "FOLDER", help_heading = "Many machines")]
    pub host_disks: Option<PathBuf>,

    /// On Slurm or Ray, keep every host's disk in DIR, although the loss of that file system loses every job
    // It lets hosts start on any machine, and needs no local disk. It is off because all copies of a step are then on one
    // file system. Turn it on if that is replicated itself. See journal/decisions/launcher/safe-defaults.md.
    #[arg(long, conflicts_with = "host_disks", help_heading = "Many machines")]
    pub shared_disks: bool,

    /// One more argument for each host's srun, as in --srun-arg=--partition=cpu
    #[arg(long = "srun-arg", value_name = "ARG", allow_hyphen_values = true, help_heading = "Many machines")]
    pub srun_args: Vec<String>,

    /// One more for each spot host's, after the others, as in --spot-srun-arg=--qos=preemptible
    #[arg(
        long = "spot-srun-arg",
        value_name = "ARG",
        allow_hyphen_values = true,
        help_heading = "Many machines"
    )]
    pub spot_srun_args: Vec<String>,

    /// Have one srun start up to so many hosts, which then wait, and are preempted, together [default: as before, or 1]
    // With 64, a pool of 4,000 hosts is 63 Slurm jobs and as many sruns on this machine, and not 4,000. It is off because a step
    // starts only once there is room for all its hosts. Turn it on from some hundreds of hosts. See
    // journal/decisions/scheduling/four-thousand-hosts.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256), help_heading = "Many machines")]
    pub hosts_per_step: Option<u16>,

    /// The API's port. Servers use the next three too [default: any, kept from one start to the next]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..65_532), help_heading = "Many machines")]
    pub port: Option<u16>,

    /// Serve the API and the dashboard to other machines, under this name. Needs TLS [default: loopback]
    // It lets other machines submit and watch jobs. There is no gain to measure. It is off because it exposes the API,
    // and needs a certificate. Set it for a pool with remote users. No journal entry covers it.
    #[arg(long, value_name = "NAME", help_heading = "Many machines")]
    pub api_name: Option<String>,

    /// The operator's certificate for the API.
    #[command(flatten)]
    pub tls: ApiTlsArgs,
}

/// The servers run in another working directory.
fn url_or_absolute(place: &str) -> std::io::Result<String> {
    Ok(if place.contains("://") { place.into() } else { std::path::absolute(place)?.display().to_string() })
}

/// What places processes on machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Backend {
    /// Child processes on this machine
    #[default]
    Local,
    /// One srun for each host
    Slurm,
    /// One task for each host, on the Ray cluster that RAY_ADDRESS names or that runs here
    Ray,
}

/// Which metadata store the cluster uses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Store {
    /// An SQLite file of the one server.
    #[default]
    Embedded,
    /// Three members that belong to the cluster.
    Etcd,
    /// The client URLs of an etcd that someone else runs.
    Urls(Vec<String>),
}

impl FromStr for Store {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_url = |url: &str| url.starts_with("http://") || url.starts_with("https://");
        match text {
            "embedded" => Ok(Self::Embedded),
            "etcd" => Ok(Self::Etcd),
            _ if text.split(',').all(is_url) => Ok(Self::Urls(text.split(',').map(str::to_owned).collect())),
            _ => Err("give `embedded`, `etcd`, or etcd's client URLs, as in https://a:2379,https://b:2379"),
        }
    }
}

impl fmt::Display for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Embedded => formatter.write_str("embedded"),
            Self::Etcd => formatter.write_str("etcd"),
            Self::Urls(urls) => formatter.write_str(&urls.join(",")),
        }
    }
}

/// Certificates for etcd: all three, or none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[group(requires_all = ["etcd_ca", "etcd_certificate", "etcd_key"])]
pub struct EtcdTlsArgs {
    /// The authority that signed etcd's certificates (PEM)
    // TLS keeps others from reading or changing the metadata store. Its cost was not measured. It is off because it
    // needs your certificates; `--store etcd` makes its own. Give all three for an etcd of your own that others can
    // reach. No journal entry weighs it; see docs/operations/security.md.
    #[arg(long, value_name = "FILE", help_heading = "TLS for etcd")]
    pub etcd_ca: Option<PathBuf>,

    /// The certificate to show to etcd (PEM)
    #[arg(long, value_name = "FILE", help_heading = "TLS for etcd")]
    pub etcd_certificate: Option<PathBuf>,

    /// Its private key (PEM)
    #[arg(long, value_name = "FILE", help_heading = "TLS for etcd")]
    pub etcd_key: Option<PathBuf>,
}

impl EtcdTlsArgs {
    /// All three, if they were given.
    pub fn files(&self) -> Option<EtcdTls> {
        Some(EtcdTls {
            authority: self.etcd_ca.clone()?,
            certificate: self.etcd_certificate.clone()?,
            key: self.etcd_key.clone()?,
        })
    }
}

/// Certificates for the API.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[group(requires_all = ["tls_certificate", "tls_key"])]
pub struct ApiTlsArgs {
    /// The API's certificate, then any intermediate ones (PEM)
    // TLS protects tokens on their way. Its cost was not measured. It is off because it needs your certificate, and the
    // API is on loopback by default. Any other address requires it. No journal entry weighs it; see
    // docs/operations/security.md.
    #[arg(long, value_name = "FILE", help_heading = "TLS for the API")]
    pub tls_certificate: Option<PathBuf>,

    /// Its private key (PEM)
    #[arg(long, value_name = "FILE", help_heading = "TLS for the API")]
    pub tls_key: Option<PathBuf>,

    /// The authority that signed it, if that is a private one (PEM)
    #[arg(long, value_name = "FILE", help_heading = "TLS for the API")]
    pub tls_ca: Option<PathBuf>,
}

impl Settings {
    /// How many were asked for, whether they train or not.
    pub(super) fn stable_hosts(&self) -> usize {
        self.hosts + self.storage_only
    }

    /// Every TLS file in the settings, with its flag.
    pub fn tls_files_mut(&mut self) -> Vec<(&'static str, &mut PathBuf)> {
        let tls = &mut self.local.etcd_tls;
        let files = [
            ("--etcd-ca", &mut tls.etcd_ca),
            ("--etcd-certificate", &mut tls.etcd_certificate),
            ("--etcd-key", &mut tls.etcd_key),
            ("--tls-certificate", &mut self.tls.tls_certificate),
            ("--tls-key", &mut self.tls.tls_key),
            ("--tls-ca", &mut self.tls.tls_ca),
        ];
        files.into_iter().filter_map(|(flag, path)| Some((flag, path.as_mut()?))).collect()
    }
}
