//! What `server`, `host` and `etcd` have in common: a name, a disk, and the pool's secret.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::{Identity, IdentityError, Owner, SEAL_RENEWAL, pool_id};
use trimtab_launcher::cluster::{Role, binding, create_private};
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_launcher::process::presence::{self, Claim, Presence};
use trimtab_launcher::process::{machine_name, raise_open_file_limit};
use trimtab_net::{Acceptor, Endpoint, Network, Secret, Tcp};

/// The mode bit of folders such as /tmp.
const STICKY: u32 = 0o1000;
const PORT_TIMEOUT: Duration = Duration::from_secs(5);
const PORT_POLL: Duration = Duration::from_millis(10);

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
    pub secret_file: PathBuf,
    /// After a change of the secret, the id that the pool had before, which its folders still name. With `none`, a folder that names no pool is this pool's
    // It lets a process take a folder that names another pool, or none. There is no gain to measure. It is off because
    // a wrong folder brings its pool's users and jobs along. Give it once, after a change of the secret or when the
    // refusal of your own folder asks for it. See journal/bugs/store/d3-d7-k2-whose-a-folder-is.md and
    // journal/bugs/store/n110-an-unmarked-folder-of-another-pool.md.
    #[arg(long, value_name = "ID,...", value_delimiter = ',')]
    former_pool: Vec<String>,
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
    pub fn claim_id(&self, address: &str) -> Outcome<Option<Claim>> {
        raise_open_file_limit();
        let id = self.id()?;
        Ok(self
            .register
            .as_ref()
            .map(|folder| Claim::take(&folder.join(id.as_str()), address))
            .transpose()?)
    }

    /// Fails if this host is bound to another machine, or to none and may have been given the room of one that is bound to
    /// this machine. Call this before [`Daemon::claim_id`], which binds it.
    pub fn check_machine(&self) -> Outcome {
        let Some(folder) = &self.register else { return Ok(()) };
        let id = self.id()?;
        match Presence::last(&folder.join(id.as_str())).filter(|_| Role::Host.has(id.as_str())) {
            Some(last) if last.names_this_machine() => return Ok(()),
            Some(Presence { machine, .. }) => {
                return Err(Failure::other(format!(
                    "this host has its disk on {machine}, but was started on {}; if that machine will not return, run \
                     `trimtab drain {id} --forget --dir DIR`",
                    machine_name()
                )));
            }
            None => {}
        }
        match presence::absent_from_this_machine(folder).iter().find(|id| Role::Host.has(id)) {
            None => Ok(()),
            Some(host) => Err(Failure::other(format!(
                "host {host} has its disk on {} and is not running, so this host leaves the room there to it; if it will \
                 not return, run `trimtab drain {host} --forget --dir DIR`",
                machine_name()
            ))),
        }
    }

    /// Ends a host's binding to its machine, if this process is in a cluster.
    pub fn host_releaser(&self) -> impl Fn(&str) -> Result<(), String> + Send + Sync + use<> {
        let presences = self.register.clone();
        move |host| {
            let released = presences.iter().try_for_each(|folder| binding::release_in(folder, host));
            released.map_err(|(Failure::BadInput(error) | Failure::Other(error))| format!("{error:#}"))
        }
    }

    /// Takes this process's folder, unless it is somebody else's.
    pub fn claim_folder(&self, owner: Owner) -> Outcome<Arc<Identity>> {
        let identity = Identity::claim(&self.dir, owner, self.pool_id()?, self.former_pool.clone());
        identity.map(Arc::new).map_err(refusal)
    }

    /// Creates this process's folder if need be, and closes it to other accounts. A disk that is broken shows later.
    pub fn close_folder(&self) {
        let close = || {
            create_private(&self.dir)?;
            let mode = fs::metadata(&self.dir)?.permissions().mode();
            match (mode & 0o077, mode & STICKY) {
                (0, _) => Ok(()),
                (_, 0) => fs::set_permissions(&self.dir, fs::Permissions::from_mode(mode & !0o077)),
                _ => Err(io::Error::other("all accounts share it; give a folder inside it")),
            }
        };
        if let Err(error) = close() {
            tracing::warn!("cannot close {} to other accounts: {error}", self.dir.display());
        }
    }

    /// What no job may read. In a local cluster, that includes the other processes' folders.
    pub fn private_paths(&self) -> Vec<PathBuf> {
        let cluster = self.register.as_ref().and_then(|folder| folder.ancestors().nth(2));
        [&*self.dir, &*self.secret_file].into_iter().chain(cluster).map(Into::into).collect()
    }

    pub fn endpoint(&self, encrypt: bool) -> Outcome<Endpoint> {
        Ok(Endpoint::new(Arc::new(Tcp), self.secret()?, encrypt))
    }

    pub fn pool_id(&self) -> Outcome<String> {
        Ok(pool_id(&self.secret()?))
    }

    pub fn secret(&self) -> Outcome<Secret> {
        let read = || anyhow::Ok(fs::read_to_string(&self.secret_file)?.parse::<Secret>()?);
        read().with_context(|| format!("--secret-file {}", self.secret_file.display())).bad_input()
    }
}

/// Keeps renewing the folder's seal, and calls `while_unsealed` if there is none. Ends if the folder becomes somebody
/// else's.
pub async fn keep_folder(identity: Arc<Identity>, while_unsealed: impl AsyncFn()) -> Outcome {
    loop {
        let identity = identity.clone();
        let is_sealed = tokio::task::spawn_blocking(move || identity.check().map(|()| identity.renew_seal()));
        if !is_sealed.await?.map_err(refusal)? {
            while_unsealed().await;
        }
        tokio::time::sleep(SEAL_RENEWAL).await;
    }
}

/// A lock may be that of a process which is dying, so it is no reason to stop restarting this one.
fn refusal(error: IdentityError) -> Failure {
    match error {
        IdentityError::OtherPool { .. }
        | IdentityError::NoPool(_)
        | IdentityError::OtherHost { .. }
        | IdentityError::LaterFormat(_) => Failure::BadInput(error.into()),
        IdentityError::InUse(_) | IdentityError::Io(..) => error.into(),
    }
}

/// Waits a little for `address` to be free. A process that was just killed gives up its folder before its ports.
pub async fn await_port(address: &str) {
    let deadline = Instant::now() + PORT_TIMEOUT;
    let is_taken =
        async || Tcp.listen(address).await.is_err_and(|error| error.kind() == ErrorKind::AddrInUse);
    while is_taken().await && Instant::now() < deadline {
        tokio::time::sleep(PORT_POLL).await;
    }
}

pub async fn listen(endpoint: &Endpoint, address: &str) -> Outcome<Acceptor> {
    await_port(address).await;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_port_that_its_last_owner_still_holds_is_waited_for() {
        let endpoint = Endpoint::new(Arc::new(Tcp), Secret::generate(), false);
        let dying = Tcp.listen("127.0.0.1:0").await.unwrap();
        let address = dying.address();
        let die = async {
            tokio::time::sleep(5 * PORT_POLL).await;
            drop(dying);
        };
        assert!(tokio::join!(listen(&endpoint, &address), die).0.is_ok());
    }
}
