//! The flags of `cluster up`, which change the settings that a cluster remembers. No I/O.
//!
//! Invariant: a flag that is left out changes nothing, so growing a pool never takes a protection from it. Only
//! `--no-restart` and `--pin`, which are for tests and benchmarks, hold for one start.

use super::settings::{Backend, LocalSettings, Settings};
use crate::failure::{Failure, Outcome};

const DROPPING: &str = "Dropping a flag that the cluster remembers";

/// What `cluster up` is told.
#[derive(Clone, clap::Args)]
pub struct Flags {
    #[command(flatten)]
    given: Settings,

    /// Also start so many spot hosts, which may vanish with their disks [default: as before, or 0]
    #[arg(long, value_name = "N", value_parser = clap::builder::RangedU64ValueParser::<usize>::from(0..=10_000))]
    spot: Option<usize>,

    /// Also start so many stable hosts that keep copies, and train nothing [default: as before, or 0]
    #[arg(long, value_name = "N", value_parser = clap::builder::RangedU64ValueParser::<usize>::from(0..=10_000))]
    storage_only: Option<usize>,

    /// What places the hosts. Servers and etcd stay on this machine [default: as before, or local]
    #[arg(long, value_enum, help_heading = "Many machines")]
    on: Option<Backend>,

    /// Stop archiving jobs
    #[arg(long, conflicts_with = "archive", help_heading = DROPPING)]
    no_archive: bool,
    /// Let jobs read any folder
    #[arg(long, conflicts_with = "data_roots", help_heading = DROPPING)]
    no_data_root: bool,
    /// Offer only the default Python
    #[arg(long, conflicts_with = "python", help_heading = DROPPING)]
    no_python: bool,
    /// Give hosts the default number of threads
    #[arg(long, help_heading = DROPPING)]
    no_threads: bool,
    /// Run model code only in a sandbox
    #[arg(long, conflicts_with = "allow_unconfined_code", help_heading = DROPPING)]
    no_allow_unconfined_code: bool,
    /// Listen for hosts on loopback
    #[arg(long, conflicts_with = "address", help_heading = DROPPING)]
    no_address: bool,
    /// Give srun no further arguments
    #[arg(long, conflicts_with = "srun_args", help_heading = DROPPING)]
    no_srun_arg: bool,
    /// Let the API have any port
    #[arg(long, conflicts_with = "port", help_heading = DROPPING)]
    no_port: bool,
    /// Serve the API on loopback
    #[arg(long, conflicts_with = "api_name", help_heading = DROPPING)]
    no_api_name: bool,
    /// Serve the API with the cluster's own certificate
    #[arg(long, conflicts_with = "tls_certificate", help_heading = DROPPING)]
    no_tls_certificate: bool,
    /// Take the API's certificate for one of a public authority
    #[arg(long, conflicts_with = "tls_ca", help_heading = DROPPING)]
    no_tls_ca: bool,
}

impl Flags {
    /// The settings of a cluster that had those `before`.
    pub fn apply_to(&self, before: &Settings) -> Outcome<Settings> {
        // Every field is named, so that a new one cannot be forgotten.
        let Settings {
            hosts: _,
            spot,
            storage_only,
            notice,
            on,
            data_roots,
            archive,
            local,
            address,
            host_disks: _,
            shared_disks,
            srun_args,
            spot_srun_args,
            hosts_per_step,
            port,
            api_name,
            tls,
        } = before;
        let mut next = Settings {
            on: self.on.unwrap_or(*on),
            spot: self.spot.unwrap_or(*spot),
            storage_only: self.storage_only.unwrap_or(*storage_only),
            ..self.given.clone()
        };
        keep(&mut next.notice, notice, false);
        keep(&mut next.data_roots, data_roots, self.no_data_root);
        keep(&mut next.archive, archive, self.no_archive);
        keep(&mut next.address, address, self.no_address);
        keep(&mut next.shared_disks, shared_disks, false);
        keep(&mut next.srun_args, srun_args, self.no_srun_arg);
        keep(&mut next.spot_srun_args, spot_srun_args, self.no_srun_arg);
        keep(&mut next.hosts_per_step, hosts_per_step, false);
        keep(&mut next.port, port, self.no_port);
        keep(&mut next.api_name, api_name, self.no_api_name);
        keep(&mut next.tls.tls_certificate, &tls.tls_certificate, self.no_tls_certificate);
        keep(&mut next.tls.tls_key, &tls.tls_key, self.no_tls_certificate);
        keep(&mut next.tls.tls_ca, &tls.tls_ca, self.no_tls_certificate || self.no_tls_ca);
        keep(&mut next.local.python, &local.python, self.no_python);
        keep(
            &mut next.local.allow_unconfined_code,
            &local.allow_unconfined_code,
            self.no_allow_unconfined_code,
        );
        keep(&mut next.local.threads, &local.threads, self.no_threads);
        keep(&mut next.local.encryption, &local.encryption, false);
        if next.api_name.is_some() && next.tls.tls_certificate.is_none() {
            return Err(Failure::bad_input(
                "--api-name needs --tls-certificate and --tls-key; give those, or serve on loopback with --no-api-name",
            ));
        }
        Ok(next)
    }
}

/// Gives a setting that was neither given nor dropped the value that it had `before`.
fn keep<T: Clone + Default + PartialEq>(setting: &mut T, before: &T, is_dropped: bool) {
    if *setting == T::default() && !is_dropped {
        setting.clone_from(before);
    }
}

impl Settings {
    /// The settings of `trimtab run` in the folder of a pool that has these. It keeps what its job needs or is protected by.
    pub fn for_run(&self, hosts: usize, mut local: LocalSettings) -> Self {
        keep(&mut local.python, &self.local.python, false);
        keep(&mut local.allow_unconfined_code, &self.local.allow_unconfined_code, false);
        keep(&mut local.encryption, &self.local.encryption, false);
        Self {
            hosts,
            local,
            archive: self.archive.clone(),
            data_roots: self.data_roots.clone(),
            ..Self::default()
        }
    }
}
