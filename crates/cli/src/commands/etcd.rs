//! `trimtab etcd`: one etcd member, started safely whatever has become of its disk.

use std::collections::BTreeSet;
use std::net::IpAddr;

use trimtab_launcher::cluster::EtcdTlsArgs;
use trimtab_launcher::etcd::{self, Config, Member};
use trimtab_launcher::failure::{Failure, Outcome};

use super::daemon::Daemon;

#[derive(clap::Args)]
#[command(
    after_help = "Give every member the same --members. The first start waits until all of them are there."
)]
pub struct Args {
    #[command(flatten)]
    daemon: Daemon,
    /// Every member, this one included. Each uses PORT for clients, and the next two for its peers
    #[arg(long, required = true, value_name = "ID=HOST:PORT,...", value_delimiter = ',')]
    members: Vec<Member>,
    #[command(flatten)]
    tls: EtcdTlsArgs,
    /// More flags for etcd itself, as in -- --election-timeout=5000
    #[arg(last = true, value_name = "ETCD_FLAG")]
    flags: Vec<String>,
}

pub async fn run(args: Args) -> Outcome {
    let (id, mut others) = (args.daemon.id()?, args.members);
    let is_unique = others.iter().map(|member| &member.id).collect::<BTreeSet<_>>().len() == others.len();
    let Some(position) = others.iter().position(|member| member.id == id.as_str()).filter(|_| is_unique)
    else {
        return Err(Failure::bad_input(format!(
            "--members must name each member once, and among them --id {id}"
        )));
    };
    let me = others.remove(position);
    let endpoint = args.daemon.endpoint(true)?;
    let claim = args.daemon.claim_id(&me.client_address())?;
    let (dir, tls, flags) = (args.daemon.dir, args.tls.files(), args.flags);
    if tls.is_none() && !me.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()) {
        tracing::warn!("without --etcd-ca, anyone who can reach {} can change the pool's records", me.host);
    }
    etcd::run(Config { me, others, dir, tls, endpoint, flags, claim }).await
}
