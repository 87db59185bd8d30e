//! A pool put together by hand, from the very command lines of `examples/systemd`, with TLS throughout.
//!
//! The three "machines" are three addresses of the loopback network.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use crate::support::{Background, PROGRAM, Workspace, digests, wait_until};

/// A unit's `ExecStart` as systemd would expand it on a machine, with the workspace for its folders.
fn command_line(unit: &str, name: &str, ip: &str, variables: &BTreeMap<&str, String>) -> String {
    let unit =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../examples/systemd/trimtab-{unit}.service"));
    let text = fs::read_to_string(unit).unwrap().replace("\\\n", " ");
    let line = text.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/trimtab")).unwrap();
    let local = [
        ("%l.${DOMAIN}", ip),
        ("0.0.0.0", ip),
        ("%l", name),
        ("%S", name),
        ("/etc/trimtab/machine", &format!("etc/{ip}")),
        ("/etc/trimtab", "etc"),
        ("$HOST_FLAGS", &format!("--encrypt --threads 1 --rack {name}")),
        ("$SERVER_FLAGS", "--encrypt"),
    ];
    let line = local.iter().fold(line.to_owned(), |line, (from, to)| line.replace(from, to));
    variables.iter().fold(line, |line, (variable, value)| line.replace(&format!("${{{variable}}}"), value))
}

#[test]
fn the_systemd_units_make_a_pool_that_survives_a_lost_machine() {
    let mut workspace = Workspace::new();
    let expected = workspace.solo_digests("--set steps=100");
    // The ports are the units' own, so the addresses must be this process's alone.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let machines = [("a", 0), ("b", 64), ("c", 128)]
        .map(|(name, third)| (name, format!("127.{}.{middle}.{low}", 1 + third + high)));
    let list = |entry: &dyn Fn(&str, &str) -> String| {
        machines.each_ref().map(|(name, ip)| entry(name, ip)).join(",")
    };

    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/make-certificates.sh");
    // etcd checks the address that a peer calls from, which on loopback is always 127.0.0.1.
    let names = machines.each_ref().map(|(_, ip)| format!("{ip},127.0.0.1")).join(" ");
    assert!(workspace.command(script, &format!("etc {names}")).status().unwrap().success());
    let [secret, token] = [(); 2].map(|()| trimtab_net::Secret::generate().expose());
    fs::write(workspace.path("etc/secret"), secret + "\n").unwrap();
    fs::write(workspace.path("etc/token"), &token).unwrap();
    let variables = BTreeMap::from([
        ("SERVERS", list(&|_, ip| format!("{ip}:7401"))),
        ("ETCD_MEMBERS", list(&|name, ip| format!("{name}={ip}:12379"))),
        ("ETCD_URLS", list(&|_, ip| format!("https://{ip}:12379"))),
        ("HOST_COUNT", machines.len().to_string()),
        ("DATA_ROOT", workspace.path("data").display().to_string()),
    ]);
    workspace.environment.extend([
        ("TRIMTAB_URL", list(&|_, ip| format!("https://{ip}:7400"))),
        ("TRIMTAB_TOKEN", token),
        ("TRIMTAB_CA", "etc/ca.pem".to_owned()),
    ]);

    fs::create_dir_all(workspace.path("pool/logs")).unwrap();
    let mut running = Vec::from(machines.each_ref().map(|(name, ip)| {
        ["etcd", "server", "host"].map(|unit| {
            let log = fs::File::create(workspace.path(&format!("pool/logs/{name}-{unit}.log"))).unwrap();
            Background(
                workspace
                    .command(PROGRAM, &command_line(unit, name, ip, &variables))
                    .stderr(log)
                    .spawn()
                    .unwrap(),
            )
        })
    }));
    let has_joined = |name| {
        fs::read_to_string(workspace.path(&format!("pool/logs/{name}-etcd.log"))).unwrap().contains("voting")
    };
    wait_until("etcd to be whole", || has_joined("b") && has_joined("c"));
    wait_until("the hosts", || workspace.run("hosts").len() == 3);

    let (_command, mut stream) = workspace.start("submit job.toml --hosts 3 --set steps=100");
    let mut records: Vec<_> = stream.by_ref().take(10).collect();
    // The first machine founded etcd, and is the first that the client asks.
    running.remove(0);
    records.extend(stream);
    assert_eq!(digests(&records), expected);
}
