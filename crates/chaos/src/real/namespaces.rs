//! A private network for one cluster: each node has a namespace, and the runner's own routes between them.
//!
//! A cut is a routing rule that drops packets, so the sender hears nothing, exactly as in a real partition. The
//! runner must itself be inside fresh network, mount and pid namespaces (see [`isolated`]): then nothing here
//! touches the machine's network, and all processes and mounts vanish with it.

use std::ffi::OsStr;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::ensure;

use super::program::stdout_of;
use crate::nemesis::Node;

/// A command that runs `program` as the first process of new namespaces.
pub fn isolated(program: &Path) -> Command {
    let mut command = Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    command.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]).arg(program);
    command
}

/// A node's IP address.
pub fn address(node: Node) -> String {
    format!("10.77.{node}.2")
}

fn run(program: &str, arguments: &str) -> anyhow::Result<()> {
    stdout_of(Command::new(program).args(arguments.split(' '))).map(drop)
}

/// Gives each of `nodes` a namespace, wired to this one.
pub fn wire(nodes: usize) -> anyhow::Result<()> {
    ensure!(std::process::id() == 1, "refusing to change a network that is not the runner's own");
    run("mount", "-t tmpfs run /run")?;
    run("ip", "link set dev lo up")?;
    fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
    // Or a cut in one direction would fail the check of the reverse path, and so cut both.
    fs::write("/proc/sys/net/ipv4/conf/all/rp_filter", "0")?;
    fs::write("/proc/sys/net/ipv4/conf/default/rp_filter", "0")?;
    for node in 0..nodes {
        for command in [
            format!("netns add n{node}"),
            format!("link add name v{node} type veth peer name eth0 netns n{node}"),
            format!("address add 10.77.{node}.1/24 dev v{node}"),
            format!("link set dev v{node} up"),
            format!("-n n{node} address add {}/24 dev eth0", address(node)),
            format!("-n n{node} link set dev eth0 up"),
            format!("-n n{node} link set dev lo up"),
            format!("-n n{node} route add default via 10.77.{node}.1"),
        ] {
            run("ip", &command)?;
        }
    }
    Ok(())
}

/// A command that runs `program` on `node`, under the pid that `spawn` reports.
pub fn on(node: Node, program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("nsenter");
    command.arg(format!("--net=/run/netns/n{node}")).arg(program);
    command
}

/// Starts or stops dropping what each first node sends to each second. Rules add up.
pub fn set_cut(pairs: &[(Node, Node)], cut: bool) -> anyhow::Result<()> {
    let verb = if cut { "add" } else { "del" };
    let rule = |&(from, to): &(Node, Node)| {
        format!("rule {verb} from {} to {} blackhole\n", address(from), address(to))
    };
    fs::write("/run/rules", pairs.iter().map(rule).collect::<String>())?;
    run("ip", "-batch /run/rules")
}

/// Mounts a disk of its own at `folder`, which can then be filled for real.
pub fn mount_disk(folder: &Path, size: &str) -> anyhow::Result<()> {
    fs::create_dir_all(folder)?;
    stdout_of(Command::new("mount").args(["-t", "tmpfs", "-o", &format!("size={size}"), "disk"]).arg(folder))
        .map(drop)
}
