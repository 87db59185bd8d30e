//! Every route checks the caller's rights and sequencer as they are when it acts.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::security::{add_user, operations, status_of};
use crate::support::{Workspace, wait_for};

#[test]
fn every_order_is_refused_with_another_leaders_sequencer() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id first --dir pool");
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    let mut orders = operations("first");
    orders.retain(|(method, path)| {
        method != "GET" && !path.contains("/estimates") && !path.contains("/verify")
    });
    assert!(orders.iter().any(|(_, path)| path.contains("/prune")));
    for (method, path) in orders {
        let attempt = || {
            let (mut stream, mut start) = (TcpStream::connect(&address).unwrap(), [0; "HTTP/1.0 412".len()]);
            let headers = format!("Authorization: Bearer {token}\r\nTrimtab-Sequencer: 0-0");
            write!(stream, "{method} {path} HTTP/1.0\r\n{headers}\r\n\r\n").unwrap();
            stream.read_exact(&mut start).unwrap();
            Some(String::from_utf8_lossy(&start[9..]).into_owned()).filter(|status| status != "503")
        };
        assert_eq!(wait_for("a leader", attempt), "412", "{method} {path}");
    }
}

#[test]
fn an_estimate_is_not_made_against_another_users_job() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    workspace.run("submit job.toml --id first --dir pool");
    let (address, bo) = (workspace.process("pool", "s0").address, add_user(&workspace, "bo"));
    let job_file = format!("steps = 1\ndata.path = {:?}", workspace.path("data"));
    for (id, status) in [("first", 409), ("unused", 200)] {
        let body = serde_json::json!({"id": id, "job_file": job_file}).to_string();
        assert_eq!(status_of(&address, "POST", "/v1/estimates", &bo, &body), status);
    }
}

#[test]
fn a_token_that_is_revoked_during_a_wait_gets_no_later_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask("submit job.toml --id held --no-wait --set steps=1000000");
    let after = workspace.ask("pause held")["saved_step"].clone();
    let (address, bo) = (workspace.process("pool", "s0").address, add_user(&workspace, "bo --admin"));
    let waiting = ["steps?", "fields?names=loss&"].map(|route| {
        let mut stream = TcpStream::connect(&address).unwrap();
        let path = format!("/v1/jobs/held/{route}after={after}&wait_ms=10000");
        write!(stream, "GET {path} HTTP/1.0\r\nAuthorization: Bearer {bo}\r\n\r\n").unwrap();
        stream
    });
    workspace.ask("user revoke bo");
    workspace.ask("resume held");
    for mut stream in waiting {
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        // On a slow machine the wait may have run out before the revocation.
        assert!(answer.starts_with("HTTP/1.0 401") || answer.contains(r#""paused""#), "{answer}");
    }
}
