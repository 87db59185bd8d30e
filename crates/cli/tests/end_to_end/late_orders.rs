//! An attempt at an order that is held up undoes no later order, and orders that are merely concurrent all succeed.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::json;

use crate::security::{add_user, claim_id, headers, next_status, open_request, status_of};
use crate::support::{Workspace, signal, wait_for};

/// It asks for more hosts than there are, so it stays as the orders leave it.
const SUBMIT: &str = "submit job.toml --no-wait --hosts 99 --set min_hosts=99";

/// Runs a command whose first attempt at its order is held up on the way, and which then repeats it. Gives that attempt.
fn hold_first_attempt(workspace: &mut Workspace, line: &str) -> Vec<u8> {
    let (pool, address) = (workspace.listing("pool"), workspace.process("pool", "s0").address);
    let (link, (hold, held)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{},{}", link.local_addr().unwrap(), pool.url);
    thread::spawn(move || {
        let mut client = BufReader::new(link.accept().unwrap().0);
        let mut server = TcpStream::connect(address).unwrap();
        let (mut answers, mut back) = (server.try_clone().unwrap(), client.get_ref().try_clone().unwrap());
        thread::spawn(move || std::io::copy(&mut answers, &mut back));
        loop {
            let request = read_request(&mut client);
            if !request.starts_with(b"GET") {
                hold.send(request).unwrap();
                return client.get_ref().shutdown(Shutdown::Both);
            }
            server.write_all(&request).unwrap();
        }
    });
    workspace.environment.extend([
        ("TRIMTAB_URL", url),
        ("TRIMTAB_PLAIN_HTTP", "1".into()),
        ("TRIMTAB_TOKEN", pool.token),
    ]);
    workspace.run(line);
    held.recv().unwrap()
}

fn read_request(client: &mut impl BufRead) -> Vec<u8> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert!(client.read_line(&mut head).unwrap() > 0);
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut request = head.clone().into_bytes();
    client.take(length.map_or(0, |length| length.parse().unwrap())).read_to_end(&mut request).unwrap();
    request
}

fn deliver(workspace: &Workspace, attempt: &[u8]) -> u16 {
    let mut stream = TcpStream::connect(workspace.process("pool", "s0").address).unwrap();
    stream.write_all(attempt).unwrap();
    next_status(&mut stream)
}

#[test]
fn an_attempt_that_the_program_has_given_up_undoes_no_later_order() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    let [first, second] = [1, 2].map(|priority| format!("{SUBMIT} --id a --set priority={priority}"));
    workspace.ask(&first);
    workspace.ask(&format!("{SUBMIT} --id b"));
    workspace.ask("user add ada");
    let mut attempts = Vec::new();
    for (held, later) in [
        ("resume a", "pause a"),
        ("pause b", "resume b"),
        (&first, &second),
        ("drain h0", "drain h0 --undo"),
        ("drain h1 --undo", "drain h1"),
        ("user revoke ada", "user add ada"),
    ] {
        attempts.push((held, hold_first_attempt(&mut workspace, held)));
        workspace.ask(later);
    }

    let check = |workspace: &Workspace| {
        for (line, attempt) in &attempts {
            assert!([412, 503].contains(&deliver(workspace, attempt)), "{line}");
        }
        let [a, b] = ["a", "b"].map(|job| workspace.ask(&format!("status {job}")));
        assert_eq!(json!([a["state"], a["priority"]]), json!(["paused", 2]));
        assert_ne!(b["state"], "paused");
        let hosts = workspace.run("hosts --dir pool");
        let is_drained = |host: usize| hosts[host]["state"].as_str().unwrap().starts_with("drain");
        assert_eq!((is_drained(0), is_drained(1)), (false, true));
        assert_eq!(workspace.run("user list --dir pool").len(), 2);
    };
    check(&workspace);

    // The next leader has not even a store that could tell it of the later orders.
    let server = workspace.process("pool", "s0");
    server.kill();
    fs::remove_dir_all(&server.dir).unwrap();
    let _server = server.start_by_hand(&workspace);
    workspace.ask("status a");
    check(&workspace);
}

#[test]
fn every_server_keeps_a_plain_clients_request_that_was_held_up_from_undoing_its_later_one() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --store etcd");
    let pool = workspace.listing("pool");
    let job_file = fs::read_to_string(workspace.path("job.toml")).unwrap();
    let job_file = job_file.replace(r#""data""#, &format!("{:?}", workspace.path("data")));
    for server in pool.processes.iter().filter(|process| process.role == "server") {
        let body = |priority: u8| {
            let job_file = format!("hosts = 99\nmin_hosts = 99\npriority = {priority}\n{job_file}");
            json!({"id": server.id, "job_file": job_file}).to_string()
        };
        let submit = |priority| {
            let status = || status_of(&server.address, "POST", "/v1/jobs", &pool.token, &body(priority));
            assert_eq!(wait_for("a leader's answer", || Some(status()).filter(|&it| it != 503)), 200);
        };
        submit(1);
        let open = || open_request(&server.address, "/v1/jobs", &pool.token, body(1).len());
        let (mut held, _) = wait_for("a leader", || Some(open()).filter(|(_, status)| *status == 100));
        submit(2);
        // If the leader has changed meanwhile, the refusal has come already.
        let _ = held.write_all(body(1).as_bytes());
        assert!([412, 503].contains(&next_status(&mut held)), "{}", server.id);
        assert_eq!(workspace.ask(&format!("status {}", server.id))["priority"], 2);
    }
}

/// Starts a link to a server. It hands over what a client sends, with the connection on which to deliver that.
fn link_to(address: String, hand_over: mpsc::Sender<(Vec<u8>, TcpStream)>) -> String {
    let link = TcpListener::bind("127.0.0.1:0").unwrap();
    let entrance = link.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut client in link.incoming().flatten() {
            let (Ok(server), hand_over) = (TcpStream::connect(&address), hand_over.clone()) else { continue };
            let (mut answers, mut back) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut answers, &mut back).and(back.shutdown(Shutdown::Both)));
            thread::spawn(move || {
                let mut buffer = [0; 1 << 15];
                while let Ok(count @ 1..) = client.read(&mut buffer) {
                    let _ = hand_over.send((buffer[..count].to_vec(), server.try_clone().unwrap()));
                }
            });
        }
    });
    entrance
}

#[test]
fn a_request_that_is_held_up_between_a_standby_and_the_leader_shows_no_token_and_undoes_no_later_one() {
    /// No other request is as long.
    const PADDING: usize = 8000;
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --store etcd --no-restart");
    workspace.ask(&format!("{SUBMIT} --id a"));
    let (pool, (hand_over, passing)) = (workspace.listing("pool"), mpsc::channel());
    let mut servers = Vec::from_iter(pool.processes.into_iter().filter(|process| process.role == "server"));
    for server in &mut servers {
        server.kill();
        let link = link_to(server.address.clone(), hand_over.clone());
        // As a server that was started by hand, it has no certificate, key or authority.
        let tls = server.argv.iter().position(|flag| flag == "--tls-certificate").unwrap();
        let end = server.argv.iter().position(|flag| flag == "--tls-optional").unwrap();
        server.argv.splice(tls..=end, [format!("--advertise-api={link}")]);
    }
    let (token, (hold, held)) = (pool.token.clone(), mpsc::channel());
    thread::spawn(move || {
        for (bytes, mut server) in passing {
            assert!(!String::from_utf8_lossy(&bytes).contains(&token));
            if bytes.len() > PADDING {
                drop(hold.send((bytes, server)))
            } else {
                drop(server.write_all(&bytes))
            }
        }
    });
    let _servers = Vec::from_iter(servers.iter().map(|server| server.start_by_hand(&workspace)));
    let follows = |address: &&String| {
        let health =
            workspace.command("curl", &format!("-s --noproxy * http://{address}/v1/health")).output();
        String::from_utf8_lossy(&health.unwrap().stdout).contains("following")
            && status_of(address, "GET", "/v1/jobs/a", &pool.token, "") == 200
    };
    let standby = wait_for("a standby", || servers.iter().map(|server| &server.address).find(follows));

    let (headers, mut client) = (headers(standby, "POST", &pool.token), TcpStream::connect(standby).unwrap());
    write!(
        client,
        "POST /v1/jobs/a/resume HTTP/1.1\r\n{headers}\r\nPadding: {}\r\n\r\n",
        "a".repeat(PADDING)
    )
    .unwrap();
    let (attempt, mut leader) = held.recv_timeout(Duration::from_secs(120)).unwrap();
    workspace
        .environment
        .extend([("TRIMTAB_URL", format!("http://{standby}")), ("TRIMTAB_TOKEN", pool.token)]);
    workspace.run("pause a");
    leader.write_all(&attempt).unwrap();
    assert!([412, 503].contains(&next_status(&mut client)));
    assert_eq!(workspace.run("status a")[0]["state"], "paused");
}

/// The order lies unread in a frozen server, on a connection that is new or has been used, and that stays open.
#[test]
fn a_plain_clients_request_that_a_frozen_server_had_not_read_undoes_no_later_order() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --store etcd");
    workspace.ask(&format!("{SUBMIT} --id a"));
    let (token, servers) =
        (workspace.listing("pool").token, ["s0", "s1"].map(|id| workspace.process("pool", id)));
    let order = |server: &str, order| {
        let status = || status_of(server, "POST", &format!("/v1/jobs/a/{order}"), &token, "");
        wait_for("a leader", || (status() == 200).then_some(()));
    };
    // A server that has been frozen is a standby, and the other leads.
    for (frozen, other, is_used) in [(0, 1, false), (0, 1, false), (0, 1, true), (1, 0, true)] {
        let (frozen, other) = (&servers[frozen], &servers[other]);
        order(&frozen.address, "resume");
        let headers = headers(&frozen.address, "POST", &token);
        let request = |line| format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n");
        let used = is_used.then(|| {
            let mut stream = TcpStream::connect(&frozen.address).unwrap();
            stream.write_all(request("HEAD /v1/health").as_bytes()).unwrap();
            next_status(&mut stream);
            stream
        });
        signal(frozen.pid, Signal::STOP);
        let tasks = || fs::read_dir(format!("/proc/{}/task", frozen.pid)).unwrap().flatten();
        let runs = |task: fs::DirEntry| {
            fs::read_to_string(task.path().join("stat")).is_ok_and(|it| !it.contains(") T "))
        };
        wait_for("the server to stop", || (!tasks().any(runs)).then_some(()));
        let mut held = used.unwrap_or_else(|| TcpStream::connect(&frozen.address).unwrap());
        held.write_all(request("POST /v1/jobs/a/resume").as_bytes()).unwrap();
        thread::sleep(Duration::from_millis(1100));
        order(&other.address, "resume");
        order(&other.address, "pause");
        signal(frozen.pid, Signal::CONT);
        // It answers, or closes a connection that it takes for idle.
        let _ = held.read(&mut [0]);
        assert_eq!(workspace.ask("status a")["state"], "paused", "{}, {is_used}", frozen.id);
    }
}

#[test]
fn concurrent_orders_of_different_users_on_one_job_all_succeed() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    let tokens = ["ada", "bo --admin", "cy --admin"].map(|user| add_user(&workspace, user));
    claim_id(&mut workspace, &tokens[0]);
    workspace.run(&format!("{SUBMIT} --id a"));
    let address = &workspace.process("pool", "s0").address;
    thread::scope(|scope| {
        for token in &tokens {
            scope.spawn(move || {
                for order in ["pause", "resume"].repeat(10) {
                    assert_eq!(status_of(address, "POST", &format!("/v1/jobs/a/{order}"), token, ""), 200);
                }
            });
        }
    });
}

#[test]
fn an_attempt_that_gave_a_name_hits_no_job_that_the_name_has_come_to_mean() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    let submit = |id: &str, name: &str| format!("{SUBMIT} --id {id} --set name={name}");
    let ada = add_user(&workspace, "ada");
    claim_id(&mut workspace, &ada);
    workspace.run(&submit("adas", "shared"));
    workspace.run(&submit("word", "other"));
    for (id, name) in [("a", "first"), ("b", "second"), ("c", "shared"), ("d", "word")] {
        workspace.ask(&submit(id, name));
    }
    for (name, later, bystander) in [
        ("first", ["delete a", &submit("b", "first")].as_slice(), "b"),
        ("shared", &["delete c"], "adas"),
        ("word", &["delete d"], "word"),
    ] {
        let attempt = hold_first_attempt(&mut workspace, &format!("cancel {name}"));
        later.iter().for_each(|line| drop(workspace.ask(line)));
        assert!([412, 503].contains(&deliver(&workspace, &attempt)), "{name}");
        assert_ne!(workspace.ask(&format!("status id:{bystander}"))["state"], "cancelled");
    }
}

#[test]
fn an_owner_cannot_starve_the_cancel_of_an_administrator_on_a_slow_link() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    let (ada, pool) = (add_user(&workspace, "ada"), workspace.listing("pool"));
    claim_id(&mut workspace, &ada);
    let job_file = fs::read_to_string(workspace.path("job.toml")).unwrap();
    let job_file = job_file.replace(r#""data""#, &format!("{:?}", workspace.path("data")));
    let job_file = Vec::from_iter(job_file.lines().filter(|line| !line.starts_with("name"))).join("\n");
    let named = move |number: usize| {
        let job_file = format!("name = 'n{number}'\nhosts = 99\nmin_hosts = 99\n{job_file}");
        json!({"id": "a", "job_file": job_file}).to_string()
    };
    assert_eq!(status_of(&workspace.process("pool", "s0").address, "POST", "/v1/jobs", &ada, &named(0)), 200);
    let (address, link) =
        (workspace.process("pool", "s0").address, TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", link.local_addr().unwrap());
    // Each attempt takes over a second, in which the owner resumes the job and renames it.
    thread::spawn(move || {
        for (client, number) in link.incoming().zip(1..) {
            let (mut client, mut server) = (client.unwrap(), TcpStream::connect(&address).unwrap());
            let request = String::from_utf8(read_request(&mut BufReader::new(&client))).unwrap();
            if !request.starts_with("GET") {
                status_of(&address, "POST", "/v1/jobs/a/resume", &ada, "");
                status_of(&address, "POST", "/v1/jobs", &ada, &named(number));
                thread::sleep(Duration::from_millis(1100));
            }
            server.write_all(request.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes()).unwrap();
            let _ = std::io::copy(&mut server, &mut client);
        }
    });
    workspace.environment.extend([
        ("TRIMTAB_URL", url),
        ("TRIMTAB_PLAIN_HTTP", "1".into()),
        ("TRIMTAB_TOKEN", pool.token),
    ]);
    assert_eq!(workspace.run("cancel a")[0]["state"], "cancelled");
}

/// Makes the job fail, and then keeps it from running, so that it cannot fail again.
fn fail(workspace: &Workspace, id: &str) {
    let submit = format!("submit job.toml --no-wait --id {id} --set optimizer.lr=1e30");
    workspace.ask(&submit);
    wait_for("the job to fail", || {
        (workspace.ask(&format!("status {id}"))["state"] == "failed").then_some(())
    });
    workspace.ask(&format!("{submit} --hosts 99 --set min_hosts=99"));
}

#[test]
fn a_failed_job_is_not_deleted_once_its_resume_is_under_way() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let (address, token) = (&workspace.process("pool", "s0").address, &workspace.listing("pool").token);
    for delay_ms in [0, 1, 3, 10] {
        let path = format!("/v1/jobs/j{delay_ms}");
        fail(&workspace, &format!("j{delay_ms}"));
        let statuses = thread::scope(|scope| {
            let resume = scope.spawn(|| status_of(address, "POST", &format!("{path}/resume"), token, ""));
            thread::sleep(Duration::from_millis(delay_ms));
            (status_of(address, "DELETE", &path, token, ""), resume.join().unwrap())
        });
        assert_ne!(statuses, (204, 200));
    }
}

#[test]
fn a_store_that_has_gone_back_refuses_no_order_for_the_state_that_a_job_once_had() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    workspace.ask(&format!("{SUBMIT} --id a"));
    fail(&workspace, "b");
    let (server, token) = (workspace.process("pool", "s0"), workspace.listing("pool").token);
    let stop = |dir: &str| {
        workspace.run("cluster down --dir pool");
        let backup =
            std::process::Command::new("cp").arg("-a").arg(&server.dir).arg(workspace.path(dir)).status();
        assert!(backup.unwrap().success());
    };
    stop("old");
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    ["cancel a", "resume b"].iter().for_each(|line| drop(workspace.ask(line)));
    let server = workspace.process("pool", "s0");
    stop("new");
    fs::remove_dir_all(&server.dir).unwrap();
    fs::rename(workspace.path("old"), &server.dir).unwrap();

    let _server = server.start_by_hand(&workspace);
    wait_for("the server", || TcpStream::connect(&server.address).ok());
    let status = |method, path| status_of(&server.address, method, path, &token, "");
    wait_for("it to lead", || (status("GET", "/v1/sequencer") == 200).then_some(()));
    assert_eq!([status("DELETE", "/v1/jobs/a"), status("POST", "/v1/jobs/b/cancel")], [503; 2]);

    let (mut stream, mut hosts) = (TcpStream::connect(&server.address).unwrap(), String::new());
    write!(stream, "GET /v1/hosts HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    stream.read_to_string(&mut hosts).unwrap();
    assert_eq!(hosts.matches(r#""may_be_stale":true"#).count(), 3, "{hosts}");
}

#[test]
fn an_attempt_without_a_sequencer_that_no_server_had_read_undoes_no_later_order() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask(&format!("{SUBMIT} --id a"));
    let attempt = String::from_utf8(hold_first_attempt(&mut workspace, "resume a")).unwrap();
    let lines = attempt.split_inclusive("\r\n").filter(|line| !line.starts_with("trimtab-sequencer"));
    workspace.ask("pause a");
    assert_eq!(deliver(&workspace, String::from_iter(lines).as_bytes()), 428);
    assert_eq!(workspace.ask("status a")["state"], "paused", "the pause was undone");

    let pool = workspace.listing("pool");
    let resume = || {
        workspace.command(
            "curl",
            &format!("-s --noproxy * -X POST --oauth2-bearer {} {}/v1/jobs/a/resume", pool.token, pool.url),
        )
    };
    let refusal = String::from_utf8(resume().output().unwrap().stdout).unwrap();
    resume().args(["-H", refusal.split('\'').nth(1).unwrap()]).output().unwrap();
    assert_ne!(workspace.ask("status a")["state"], "paused", "{refusal}");
}

/// N1071: a job that waits in the place of a lost one has no status.
#[test]
fn a_forced_deletion_by_id_does_not_ask_for_the_jobs_status() {
    let mut workspace = Workspace::new();
    let (pool, (tell, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url = format!("http://{}", pool.local_addr().unwrap());
    workspace.environment.extend([
        ("TRIMTAB_URL", url),
        ("TRIMTAB_PLAIN_HTTP", "1".into()),
        ("TRIMTAB_TOKEN", "token".into()),
    ]);
    thread::spawn(move || {
        for connection in pool.incoming() {
            let mut client = BufReader::new(connection.unwrap());
            let request = String::from_utf8(read_request(&mut client)).unwrap();
            let (status, body) = match &request {
                it if it.starts_with("DELETE") => ("204 No Content", ""),
                it if it.starts_with("GET /v1/sequencer") => ("200 OK", r#"{"sequencer": "1-1"}"#),
                _ => ("404 Not Found", ""),
            };
            tell.send(request).unwrap();
            write!(client.get_mut(), "HTTP/1.1 {status}\r\nconnection: close\r\n\r\n{body}").unwrap();
        }
    });
    assert_eq!(workspace.run("delete id:waiting --force")[0]["deleted"], true);
    let request = requests.iter().find(|it| it.contains("/jobs")).unwrap();
    assert!(
        request.starts_with("DELETE /v1/jobs/id:waiting?") && request.contains("force=true"),
        "{request}"
    );
}

#[test]
fn a_late_cancel_of_a_sweep_changes_nothing() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    for (id, keys) in [("a", "--set sweep.name=w"), ("outside", "")] {
        workspace.ask(&format!("{SUBMIT} --id {id} {keys}"));
    }
    let attempt = hold_first_attempt(&mut workspace, "sweep cancel w");
    workspace.ask(&format!("{SUBMIT} --id outside --set sweep.name=w"));
    assert_eq!(deliver(&workspace, &attempt), 412);
    assert_ne!(workspace.ask("status outside")["state"], "cancelled");

    workspace.ask(&format!("{SUBMIT} --id last --set sweep.name=w"));
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    let attempt =
        format!("POST /v1/sweeps/-/w/cancel HTTP/1.1\r\n{}\r\n\r\n", headers(&address, "POST", &token));
    workspace.ask("pause last");
    assert_eq!(deliver(&workspace, attempt.as_bytes()), 412);
    assert_ne!(workspace.ask("status outside")["state"], "cancelled");
}

#[test]
fn a_task_that_is_asked_for_again_shows_its_job_as_it_is_now() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask("submit job.toml --id a");
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    let job_file =
        fs::read_to_string(workspace.path("job.toml")).unwrap().replace("steps = 12", "steps = 999999");
    let job_file = job_file.replace(r#""data""#, &format!("{:?}", workspace.path("data")));
    for (id, route, body) in [
        ("f", "jobs/a/fork", json!({"id": "f", "set": ["steps=999999"]}).to_string()),
        ("s", "jobs", json!({"id": "s", "job_file": job_file}).to_string()),
    ] {
        let ask = || {
            let (mut stream, mut answer) = (TcpStream::connect(&address).unwrap(), String::new());
            let headers = format!("{}\r\nContent-Length: {}", headers(&address, "POST", &token), body.len());
            write!(stream, "POST /v1/{route}?ticket=1 HTTP/1.0\r\n{headers}\r\n\r\n{body}").unwrap();
            stream.read_to_string(&mut answer).unwrap();
            answer.starts_with("HTTP/1.0 200").then_some(answer)
        };
        wait_for("the job", ask);
        workspace.ask(&format!("cancel {id}"));
        let again = wait_for("the answer", ask);
        assert!(again.contains(r#""state":"cancelled""#), "{again}");
    }
}

#[test]
fn a_deletion_that_one_disk_cannot_confirm_changes_nothing() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.ask("submit job.toml --id a");
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    let host = workspace.process("pool", "h1");
    host.kill();
    wait_for("the host to be missed", || {
        workspace.run("hosts --dir pool").iter().any(|host| host["state"] == "down").then_some(())
    });
    assert_eq!(status_of(&address, "DELETE", "/v1/jobs/a", &token, ""), 503);
    let _host = host.start_by_hand(&workspace);
    assert_eq!(workspace.ask("status a")["state"], "done");
}

#[test]
fn a_forced_deletion_whose_first_reply_is_lost_succeeds_only_if_there_was_such_a_job() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask("submit job.toml --id a");
    let (pool, address) = (workspace.listing("pool"), workspace.process("pool", "s0").address);
    for (id, status) in [("never", 2), ("a", 0)] {
        let (link, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), address.clone());
        let url = format!("http://{},{}", link.local_addr().unwrap(), pool.url);
        thread::spawn(move || {
            for client in link.incoming() {
                let mut client = BufReader::new(client.unwrap());
                let request = String::from_utf8(read_request(&mut client)).unwrap();
                let (mut server, mut answer) = (TcpStream::connect(&address).unwrap(), Vec::new());
                server
                    .write_all(request.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes())
                    .unwrap();
                server.read_to_end(&mut answer).unwrap();
                if request.starts_with("DELETE") {
                    return;
                }
                client.get_mut().write_all(&answer).unwrap();
            }
        });
        let settings = [("TRIMTAB_PLAIN_HTTP", "1".into()), ("TRIMTAB_TOKEN", pool.token.clone())];
        workspace.environment.extend(settings.into_iter().chain([("TRIMTAB_URL", url)]));
        let ended = workspace.try_run(&format!("delete id:{id} --force"));
        assert_eq!(ended.status, Some(status), "{ended:?}");
    }
}
