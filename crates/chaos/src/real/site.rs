//! The folders, secrets and command lines of a cluster that is started process by process, as an operator would.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use trimtab_metastore::{Etcd, EtcdMember};
use trimtab_net::Secret;

use super::namespaces::{self, address};
use super::program::Program;
use crate::nemesis::{Layout, Node};

const POOL: &str = "chaos";
const API_PORT: u16 = 7400;
const PEER_PORT: u16 = 7401;
const STORE_PORT: u16 = 2379;

/// One cluster's place.
#[derive(Clone)]
pub struct Site {
    /// Its shape.
    pub layout: Layout,
    trimtab: PathBuf,
    folder: PathBuf,
    data: PathBuf,
    token: String,
}

fn list(nodes: impl Iterator<Item = Node>, entry: impl Fn(Node) -> String) -> String {
    nodes.map(entry).collect::<Vec<_>>().join(",")
}

impl Site {
    /// Makes the network, the disks and the secrets. Jobs may read `data`.
    pub fn build(layout: Layout, trimtab: &Path, folder: &Path, data: &Path) -> anyhow::Result<Self> {
        let token = Secret::generate().expose();
        let site = Self { layout, trimtab: trimtab.into(), folder: folder.into(), data: data.into(), token };
        namespaces::wire(layout.all().len())?;
        namespaces::mount_disk(&folder.join("disks"), "4g")?;
        layout.hosts().try_for_each(|host| namespaces::mount_disk(&site.disk(host), "256m"))?;
        let identity = rcgen::generate_simple_self_signed(layout.servers().map(address).collect::<Vec<_>>())?;
        fs::write(folder.join("api.pem"), identity.cert.pem())?;
        fs::write(folder.join("api-key.pem"), identity.signing_key.serialize_pem())?;
        fs::write(folder.join("secret"), Secret::generate().expose())?;
        fs::write(folder.join("token"), &site.token)?;
        Ok(site)
    }

    /// Where all of it is.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// A node's `--dir`.
    pub fn disk(&self, node: Node) -> PathBuf {
        self.folder.join("disks").join(self.layout.name(node))
    }

    /// Where a node's log is kept.
    pub fn log(&self, node: Node) -> PathBuf {
        self.folder.join(format!("{}.log", self.layout.name(node)))
    }

    /// The command that starts a node's process.
    pub fn command(&self, node: Node) -> Command {
        let (layout, at) = (self.layout, |node, port| format!("{}:{port}", address(node)));
        let mut command = namespaces::on(node, &self.trimtab);
        command.current_dir(&self.folder).env("TRIMTAB_LOG", "info,phase=debug").env("NO_COLOR", "1");
        if layout.hosts().contains(&node) {
            command.args([
                "host",
                "--threads",
                "1",
                "--listen",
                &at(node, PEER_PORT),
                "--rack",
                &layout.rack(node),
            ]);
            command.args(["--servers", &list(layout.servers(), |server| at(server, PEER_PORT))]);
        } else if layout.servers().contains(&node) {
            command.args([
                "server",
                "--listen",
                &at(node, PEER_PORT),
                "--api",
                &at(node, API_PORT),
                "--pool",
                POOL,
            ]);
            command.args([
                "--token-file",
                "token",
                "--tls-certificate",
                "api.pem",
                "--tls-key",
                "api-key.pem",
            ]);
            command
                .args(["--tls-ca", "api.pem", "--store", &list(layout.store(), store_url), "--data-root"])
                .arg(&self.data);
        } else {
            let member = |member| format!("{}={}", layout.name(member), at(member, STORE_PORT));
            command.args(["etcd", "--members", &list(layout.store(), member)]);
        }
        command.args(["--id", &layout.name(node), "--secret-file", "secret", "--dir"]).arg(self.disk(node));
        command
    }

    /// The program, as a user on another machine would run it. No cut separates that user from a server.
    pub fn program(&self) -> Program {
        let urls = list(self.layout.servers(), |server| format!("https://{}:{API_PORT}", address(server)));
        let environment = vec![
            ("TRIMTAB_URL", urls.into()),
            ("TRIMTAB_TOKEN", self.token.clone().into()),
            ("TRIMTAB_CA", self.folder.join("api.pem").into()),
        ];
        Program { path: self.trimtab.clone(), flags: Vec::new(), environment }
    }

    /// A client of the record store.
    pub fn store(&self) -> anyhow::Result<Etcd> {
        let members = self.layout.store().map(|member| EtcdMember::new(&store_url(member), None));
        Ok(Etcd::new(members.collect::<Result<_, _>>()?, POOL))
    }
}

fn store_url(member: Node) -> String {
    format!("http://{}:{STORE_PORT}", address(member))
}
