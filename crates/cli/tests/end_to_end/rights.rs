//! Every route checks the caller's rights and sequencer as they are when it acts, and no request takes what others need.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use crate::security::{add_user, claim_id, final_status_of, operations};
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
        assert_eq!(final_status_of(&address, "POST", "/v1/estimates", &bo, &body), status);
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
    // One thread takes requests in their order, so those two have passed the first check when a later one is answered.
    assert_eq!(final_status_of(&address, "GET", "/v1/jobs/held", &bo, ""), 200);
    workspace.ask("user revoke bo");
    workspace.ask("resume held");
    for mut stream in waiting {
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        // On a slow machine the wait may have run out before the revocation.
        assert!(answer.starts_with("HTTP/1.0 401") || answer.contains(r#""paused""#), "{answer}");
    }
}

#[test]
fn without_a_data_root_only_an_administrator_names_folders() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let address = workspace.process("pool", "s0").address;
    let job_file = format!("steps = 1\ndata.path = {:?}", workspace.path("data"));
    let body = serde_json::json!({"job_file": job_file}).to_string();
    for (user, status) in [("ada", 403), ("bo --admin", 200)] {
        let token = add_user(&workspace, user);
        for path in ["/v1/estimates", "/v1/jobs"] {
            assert_eq!(final_status_of(&address, "POST", path, &token, &body), status, "{user} {path}");
        }
    }
}

#[test]
fn a_prefix_without_end_is_not_listed_to_its_end() {
    let (mut workspace, bucket) = (Workspace::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let endpoint = format!("http://{}", bucket.local_addr().unwrap());
    let keys = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name, "test".to_owned()));
    workspace.environment.extend(keys.into_iter().chain([("AWS_ENDPOINT_URL", endpoint)]));
    let object = "<Contents><Key>raw/a</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>";
    let page = format!(
        "<ListBucketResult>{}<NextContinuationToken>more</NextContinuationToken></ListBucketResult>",
        object.repeat(1000)
    );
    std::thread::spawn(move || {
        // The refusals in the end only keep a listing that never stops from hanging the test.
        for (number, mut client) in bucket.incoming().flatten().enumerate() {
            let lines = BufReader::new(&client).lines().map_while(Result::ok);
            let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
            let (status, body) = match number {
                100.. => (403, ""),
                _ if head.contains("list-type") => (200, &*page),
                _ => (404, ""),
            };
            let headers = format!("Connection: close\r\nContent-Length: {}", body.len());
            let _ = write!(client, "HTTP/1.1 {status} -\r\n{headers}\r\n\r\n{body}");
        }
    });
    workspace.run("cluster up --dir pool --hosts 2");
    let ended = workspace.try_run("submit job.toml --dry-run --dir pool --set data.path=s3://lab/raw");
    assert!(ended.status == Some(2) && ended.stderr.contains("data prepare"), "{ended:?}");
}

#[test]
fn a_job_that_is_submitted_again_and_again_does_not_keep_the_pool() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    let [ada, bo] = ["ada", "bo"].map(|name| add_user(&workspace, name));
    let mut as_user = |token: &str, line: &str| {
        claim_id(&mut workspace, token);
        workspace.run(line).remove(0)
    };
    let submit = "submit job.toml --no-wait --hosts 2 --id";
    let mut again = [999, 1000]
        .into_iter()
        .cycle()
        .map(|every| format!("{submit} adas --set steps=1000000 --set save.every={every}"));
    as_user(&ada, &again.next().unwrap());
    wait_for("it to run", || (as_user(&ada, "status adas")["state"] == "running").then_some(()));
    as_user(&bo, &format!("{submit} bos"));
    wait_for("the other user's job to save a step", || {
        as_user(&ada, &again.next().unwrap());
        (as_user(&bo, "status bos")["saved_step"] != 0).then_some(())
    });
}

#[test]
fn one_users_finished_jobs_leave_room_for_anothers_first() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 1 --data-root data --no-restart");
    let mut host = workspace.process("pool", "h0");
    host.kill();
    host.argv.push("--disk-mib=40".into());
    let _host = host.start_by_hand(&workspace);
    wait_for("the host", || workspace.ask("hosts")["disk_free_bytes"].as_u64().filter(|&it| it <= 40 << 20));
    let [ada, bo] = ["ada", "bo"].map(|name| add_user(&workspace, name));
    let mut has_room = |token: &str, seed: u32| {
        claim_id(&mut workspace, token);
        let keys = format!(
            "--hosts 1 --set save.copies=1 --set seed={seed} --set steps=1 --set model.expert_width=256"
        );
        let submitted = workspace.try_run(&format!("submit job.toml --no-wait --id j{seed} {keys}"));
        if submitted.status != Some(0) {
            assert!(submitted.stderr.contains("disk"), "{submitted:?}");
            return false;
        }
        wait_for("the job to end or to stall", || {
            let status = workspace.run(&format!("status j{seed}")).remove(0);
            let is_done = status["state"] == "done";
            (is_done || status["reason"].to_string().contains("disk")).then_some(is_done)
        })
    };
    assert!((2..100).contains(&(0..100).take_while(|&seed| has_room(&ada, seed)).count()));
    assert!(has_room(&bo, 100), "the other user has no room");
}
