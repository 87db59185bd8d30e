//! Changing a pool's flags, or copying its folder, takes nothing from its users.

use std::fs;
use std::net::TcpListener;

use rustix::process::Signal;
use trimtab_launcher::cluster::{Folder, Layout, Lifetime, Settings};

use crate::support::{Workspace, reserved_port, signal, wait_for, wait_until};

fn settings(workspace: &Workspace) -> String {
    fs::read_to_string(workspace.path("pool/control/layout.json")).unwrap()
}

#[test]
fn a_new_certificate_keeps_the_authority() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir issuer --hosts 1");
    workspace.run("cluster down --dir issuer");
    fs::copy(workspace.path("issuer/control/api.pem"), workspace.path("new.pem")).unwrap();
    let up = "cluster up --dir pool --hosts 1 --tls-key issuer/control/api-key.pem --tls-certificate";
    workspace.run(&format!("{up} issuer/control/api.pem --tls-ca issuer/control/api-ca.pem"));
    workspace.run(&format!("{up} new.pem"));
    assert!(settings(&workspace).contains("new.pem") && settings(&workspace).contains("api-ca.pem"));
}

#[test]
fn a_pool_that_does_not_start_with_new_flags_runs_with_its_earlier_ones() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1");
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();
    let refused = workspace.try_run(&format!("cluster up --dir pool --hosts 1 --port {port}"));
    assert!(refused.status == Some(1) && refused.stderr.contains("earlier ones"), "{refused:?}");
    workspace.run("submit job.toml --dir pool --hosts 1 --set save.copies=1 --set steps=1");
}

#[test]
fn a_copy_leaves_the_port_to_its_original() {
    let workspace = Workspace::new();
    // A server takes the next port too.
    let (port, _next) = wait_for("two ports in a row", || {
        let (port, next) = (reserved_port(), tokio::net::TcpSocket::new_v4().unwrap());
        next.bind(([0; 4], port + 1).into()).and_then(|()| next.set_reuseaddr(true)).ok()?;
        Some((port, next))
    });
    let url = workspace.run(&format!("cluster up --dir pool --hosts 1 --port {port}"))[0]["url"].take();
    workspace.run("cluster down --dir pool");
    for copy in ["copy", "visited"] {
        assert!(workspace.command("cp", &format!("-a pool {copy}")).status().unwrap().success());
    }
    workspace.run("queue --dir visited");
    for copy in ["copy", "visited"] {
        assert_ne!(workspace.run(&format!("cluster up --dir {copy} --hosts 1"))[0]["url"], url);
    }
    assert_eq!(workspace.run("cluster up --dir pool --hosts 1")[0]["url"], url);
}

#[test]
fn the_listing_has_the_token_that_a_restarted_server_has_read() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1");
    let token = format!("tt_admin_{}", blake3::hash(b"another").to_hex());
    fs::write(workspace.path("pool/control/token"), &token).unwrap();
    workspace.process("pool", "s0").kill();
    wait_until("cluster.json has the new token", || {
        fs::read_to_string(workspace.path("pool/cluster.json")).unwrap().contains(&token)
    });
}

#[test]
fn a_pool_without_its_supervisor_saves_finished_steps_when_it_is_stopped() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let keys = "--set steps=300000 --set tokens_per_step=32768 --set save.every=1000";
    workspace.run(&format!("submit job.toml --dir pool --no-wait {keys}"));
    let is_supervisor = |pid: &u32| {
        fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains("supervise"))
    };
    signal(workspace.survivors("pool").into_iter().find(is_supervisor).unwrap(), Signal::KILL);
    let computing = wait_for("finished steps", || {
        workspace.ask("status small")["computing"]["step"].as_u64().filter(|step| step % 1000 > 5)
    });
    workspace.run("cluster down --dir pool");
    assert!(workspace.saved_step("small") >= computing - 1);
}

#[tokio::test]
async fn naming_the_store_again_keeps_its_certificates() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir issuer --hosts 1");
    workspace.run("cluster down --dir issuer");
    let file = |name: &str| Some(workspace.path(&format!("issuer/control/{name}.pem")));
    let mut plain = Settings { hosts: 1, ..Settings::default() };
    plain.local.store = Some("https://127.0.0.1:1".parse().unwrap());
    let mut with_tls = plain.clone();
    let tls = &mut with_tls.local.etcd_tls;
    (tls.etcd_ca, tls.etcd_certificate, tls.etcd_key) = (file("api-ca"), file("api"), file("api-key"));
    let folder = Folder::at(&workspace.path("other")).unwrap();
    let next = |layout: Layout, settings| layout.next(&folder, settings, Lifetime::UntilDown).ok().unwrap();
    assert!(next(next(Layout::default(), with_tls.clone()), plain).settings == with_tls);
}

#[test]
fn a_pool_that_was_shrunk_grows_without_a_restart() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("cluster up --dir pool --hosts 1 --no-restart");
    let kept = ["s0", "h0"].map(|id| workspace.process("pool", id));
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    assert!(kept.iter().all(|it| crate::support::is_alive(it.pid)), "the pool was restarted");
    let hosts = workspace.run("hosts --dir pool");
    assert_eq!(hosts.iter().filter(|host| host["state"] == "idle").count(), 3, "{hosts:?}");
}

#[test]
fn a_shrunk_pool_that_grows_keeps_finished_steps() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("cluster up --dir pool --hosts 1");
    let keys = "--set steps=300000 --set tokens_per_step=32768 --set save.every=1000";
    workspace.run(&format!("submit job.toml --dir pool --no-wait --hosts 1 {keys}"));
    let computing = wait_for("finished steps", || {
        workspace.ask("status small")["computing"]["step"].as_u64().filter(|step| step % 1000 > 5)
    });
    workspace.run("cluster up --dir pool --hosts 2");
    assert!(workspace.saved_step("small") >= computing - 1);
}
