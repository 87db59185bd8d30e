//! What `server`, `host` and `etcd` have in common: a name, a disk, and the pool's secret.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use trimtab_exchange::{Acceptor, Endpoint, Secret, Tcp};
use trimtab_store::HostId;

use crate::failure::{BadInput, Failure, Outcome};
use crate::process::presence::Claim;
use crate::process::{machine_name, raise_open_file_limit};

#[derive(clap::Args)]
pub struct Daemon {
    /// This process's name: unique in the pool, and the same after a restart [default: the machine's]
    #[arg(long)]
    id: Option<HostId>,
    /// This process's own folder, on a local disk
    #[arg(long)]
    pub dir: PathBuf,
    /// A file with the secret that the pool's processes share; make one with `openssl rand -hex 32`
    #[arg(long, value_name = "FILE", env = "TRIMTAB_SECRET_FILE")]
    secret_file: PathBuf,
    /// Sign in with a cluster's folder, so that it runs one such process and `cluster down` finds it
    #[arg(long, value_name = "FOLDER", hide_short_help = true)]
    register: Option<PathBuf>,
}

impl Daemon {
    pub fn id(&self) -> Outcome<HostId> {
        let machine = || machine_name().replace('.', "-").parse().context("give --id").bad_input();
        self.id.clone().map_or_else(machine, Ok)
    }

    /// Takes this process's part in its cluster, if it is in one. Call this before taking a port or a disk.
    pub fn sign_in(&self, address: &str) -> Outcome<Option<Claim>> {
        raise_open_file_limit();
        let id = self.id()?;
        Ok(self
            .register
            .as_ref()
            .map(|folder| Claim::take(&folder.join(id.as_str()), address))
            .transpose()?)
    }

    pub fn endpoint(&self, encrypt: bool) -> Outcome<Endpoint> {
        let read = || anyhow::Ok(fs::read_to_string(&self.secret_file)?.parse::<Secret>()?);
        let secret =
            read().with_context(|| format!("--secret-file {}", self.secret_file.display())).bad_input()?;
        Ok(Endpoint::new(Arc::new(Tcp), secret, encrypt))
    }
}

pub async fn listen(endpoint: &Endpoint, address: &str) -> Outcome<Acceptor> {
    Ok(endpoint.listen(address).await.with_context(|| format!("cannot listen on {address}"))?)
}

/// A clap parser for `HOST:PORT`.
pub fn host_and_port(text: &str) -> Result<String, &'static str> {
    let is_valid =
        text.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    if is_valid { Ok(text.to_owned()) } else { Err("give HOST:PORT, as in 10.0.0.1:7401") }
}

/// Refuses to tell others an address, such as 0.0.0.0, that means something else to them.
pub fn check_reachable(address: &str, flag: &str) -> Outcome {
    if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()) {
        return Err(Failure::bad_input(format!(
            "others cannot reach {address}; name this machine with {flag}"
        )));
    }
    Ok(())
}
