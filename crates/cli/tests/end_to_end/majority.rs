//! A server that the hosts have left answers nothing, and neither does one that is behind its client.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use trimtab_pool::{Client, ClientConfig};

use crate::security::{add_user, status_of};
use crate::support::{Process, Workspace, wait_for, wait_until};

#[test]
fn a_server_whose_store_was_replaced_takes_no_revoked_token_even_when_its_hosts_return() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    let (ada, admin) = (add_user(&workspace, "ada"), workspace.listing("pool").token);
    let (old, hosts) =
        (workspace.process("pool", "s0"), ["h1", "h2"].map(|id| workspace.process("pool", id)));
    let [api, control] = [(); 2]
        .map(|()| TcpListener::bind("127.0.0.1:0").unwrap())
        .map(|it| it.local_addr().unwrap().to_string());
    let start_apart = |process: &Process| {
        let change = |word: &String| match word {
            it if *it == old.address => api.clone(),
            it if it == old.flag("--listen") => control.clone(),
            it => it.strip_suffix("s0").map_or(it.clone(), |start| format!("{start}s1")),
        };
        Process { argv: process.argv.iter().map(change).collect(), ..process.clone() }
            .start_by_hand(&workspace)
    };
    hosts.iter().for_each(Process::kill);
    let others = [&old, &hosts[0], &hosts[1]].map(start_apart);
    wait_for("the new server", || std::net::TcpStream::connect(&api).ok());
    wait_until("the revocation", || status_of(&api, "DELETE", "/v1/users/ada", &admin, "") == 204);

    let ask_old = |path, token| status_of(&old.address, "GET", path, token, "");
    assert_eq!(
        [ask_old("/v1/jobs", &ada), ask_old("/v1/hosts", &ada), ask_old("/v1/jobs", &admin)],
        [503; 3]
    );
    assert!(workspace.run("hosts --dir pool").iter().all(|host| host["may_be_stale"] == true));

    drop(others);
    let _returned = hosts.each_ref().map(|host| host.start_by_hand(&workspace));
    assert_eq!(wait_for("an answer", || Some(ask_old("/v1/jobs", &ada)).filter(|&it| it != 503)), 401);
}

#[test]
fn a_second_store_confirms_nothing_while_the_first_still_counts_a_restarted_host() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --no-restart");
    let (ada, admin) = (add_user(&workspace, "ada"), workspace.listing("pool").token);
    let bo = add_user(&workspace, "bo");
    let [old, host] = ["s0", "h0"].map(|id| workspace.process("pool", id));
    // Like a cut link, it never tells the server that the host has gone.
    let (relay, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), old.flag("--listen").to_owned());
    let relayed = relay.local_addr().unwrap().to_string();
    let (joined, has_joined) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for near in relay.incoming().flatten() {
            let far = std::net::TcpStream::connect(&target).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let [mut from, mut to] = [from, to].map(|it| it.try_clone().unwrap());
                std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
            let _ = joined.send(far);
        }
    });
    let start_host = |server: &str| {
        let change = |word: &String| match word {
            it if it == old.flag("--listen") => server.into(),
            it if *it == host.address => format!("127.0.0.1:{}", crate::support::reserved_port()),
            it => it.clone(),
        };
        let argv = host.argv.iter().map(change).chain(["--heartbeat-timeout=20".into()]).collect();
        Process { argv, ..host.clone() }.start_by_hand(&workspace)
    };
    host.kill();
    let cut_off = start_host(&relayed);
    let _open_link = has_joined.recv().unwrap();
    let ask_old = || status_of(&old.address, "GET", "/v1/jobs", &ada, "");
    wait_until("the host to follow", || ask_old() == 200);

    let [api, control] = [(); 2].map(|()| format!("127.0.0.1:{}", crate::support::reserved_port()));
    let change = |word: &String| match word {
        it if *it == old.address => api.clone(),
        it if it == old.flag("--listen") => control.clone(),
        it => it.strip_suffix("s0").map_or(it.clone(), |start| format!("{start}s1")),
    };
    let _new =
        Process { argv: old.argv.iter().map(change).collect(), ..old.clone() }.start_by_hand(&workspace);
    wait_for("the new server", || std::net::TcpStream::connect(&api).ok());
    drop(cut_off);
    let _restarted = start_host(&control);
    // An attempt that got 503 may have taken effect.
    let mut may_be_revoked = false;
    wait_until("the revocation", || {
        let status = status_of(&api, "DELETE", "/v1/users/ada", &admin, "");
        may_be_revoked |= status == 503;
        status == 204 || status == 404 && may_be_revoked
    });
    assert_eq!(ask_old(), 503);
    for (token, status) in [(&ada, 401), (&bo, 200)] {
        let ask_new = || Some(status_of(&api, "GET", "/v1/jobs", token, "")).filter(|&it| it != 503);
        assert_eq!(wait_for("an answer", ask_new), status);
    }
}

#[test]
fn a_server_that_cannot_tell_whether_it_still_leads_does_not_say_that_the_pool_has_gone_back() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --store etcd --no-restart");
    let (pool, server) = (workspace.listing("pool"), workspace.process("pool", "s0"));
    let is_refused = || {
        let (mut stream, mut answer) = (TcpStream::connect(&server.address).unwrap(), String::new());
        let headers = format!("Authorization: Bearer {}\r\nTrimtab-Revision: {}", pool.token, 1_u64 << 50);
        write!(stream, "GET /v1/sequencer HTTP/1.0\r\n{headers}\r\n\r\n").unwrap();
        stream.read_to_string(&mut answer).unwrap();
        answer.contains("has gone back")
    };
    wait_until("the leader's refusal", is_refused);
    let members = Vec::from_iter(pool.processes.iter().filter(|it| it.role == "etcd"));
    assert!(!members.is_empty());
    members.iter().for_each(|member| member.kill());
    assert!(!is_refused());
}

#[test]
fn a_client_that_has_seen_a_later_revision_is_refused_by_a_pool_that_was_put_back_whole() {
    let workspace = Workspace::new();
    let while_stopped = |program, line| {
        workspace.run("cluster down --dir pool");
        assert!(workspace.command(program, line).status().unwrap().success());
        workspace.run("cluster up --dir pool --hosts 2");
    };
    workspace.run("cluster up --dir pool --hosts 2");
    while_stopped("rsync", "-a pool/hosts pool/servers snapshot");
    let pool = workspace.listing("pool");
    let config = ClientConfig {
        urls: vec![pool.url],
        token: pool.token.into(),
        authority: None,
        sends_plain_http: false,
    };
    let (client, runtime) = (Client::new(config).unwrap(), tokio::runtime::Runtime::new().unwrap());
    (0..20).for_each(|number| drop(add_user(&workspace, &format!("user{number}"))));
    assert_eq!(runtime.block_on(client.users()).unwrap().len(), 21);

    while_stopped("rsync", "-a --delete snapshot/hosts snapshot/servers pool");
    let refusal = runtime.block_on(client.users()).unwrap_err().to_string();
    assert!(refusal.contains("has gone back"), "{refusal}");
    assert_eq!(workspace.run("user list --dir pool").len(), 1);
}

#[test]
fn spot_hosts_have_no_vote_and_let_either_of_two_stable_hosts_go_on() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    let servers = workspace.process("pool", "s0").flag("--listen").to_owned();
    let flags = format!("--spot --threads 1 --secret-file pool/control/secret --servers {servers}");
    let spot = ["x", "y", "z"].map(|id| workspace.start(&format!("host --id spot-{id} --dir {id} {flags}")));
    wait_until("the spot hosts", || workspace.run("hosts --dir pool").len() == 5);
    let mut restarted = Vec::new();
    for id in ["h0", "h1"] {
        add_user(&workspace, &format!("with-{id}"));
        let host = workspace.process("pool", id);
        host.kill();
        assert_eq!(
            workspace.run(&format!("submit job.toml --id without-{id} --hosts 2 --dir pool")).len(),
            12
        );
        restarted.push(host.start_by_hand(&workspace));
    }
    drop(spot);
    add_user(&workspace, "last");
}

#[test]
fn new_hosts_vote_as_soon_as_cluster_up_has_returned() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    let [server, first, second] = ["s0", "h0", "h1"].map(|id| workspace.process("pool", id));
    workspace.run("cluster up --dir pool --hosts 5 --no-restart");
    [&server, &first, &second].iter().for_each(|process| process.kill());
    let _server = server.start_by_hand(&workspace);
    assert_eq!(workspace.ask("user add ada")["user"], "ada");
}
