//! What strangers and other users cannot do.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use serde_json::Value;

use crate::support::{Background, PROGRAM, Workspace, reserved_port, wait_for, wait_until};

/// A new sequencer, or one that no leader takes if this server gives the token none.
pub fn sequencer(address: &str, token: &str) -> String {
    let ask = || {
        let (mut stream, mut answer) = (TcpStream::connect(address).ok()?, String::new());
        write!(stream, "GET /v1/sequencer HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").ok()?;
        stream.read_to_string(&mut answer).ok()?;
        let body: Value = serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()?;
        Some(body["sequencer"].as_str()?.to_owned())
    };
    ask().unwrap_or("0-0".into())
}

/// Those of a request with this method, as docs/reference/api.md asks for them.
pub fn headers(address: &str, method: &str, token: &str) -> String {
    let headers = format!("Host: pool\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json");
    if method == "GET" {
        headers
    } else {
        format!("{headers}\r\nTrimtab-Sequencer: {}", sequencer(address, token))
    }
}

/// The status of an HTTP request, which is repeated only if its sequencer was overtaken.
pub fn status_of(address: &str, method: &str, path: &str, token: &str, body: &str) -> u16 {
    wait_for("a sequencer that holds", || {
        Some(attempt(address, method, path, token, body)).filter(|&it| it != 412)
    })
}

/// The status of a request that is also repeated after a 503, as docs/reference/api.md tells clients to.
pub fn final_status_of(address: &str, method: &str, path: &str, token: &str, body: &str) -> u16 {
    wait_for("an answer other than 503", || {
        Some(status_of(address, method, path, token, body)).filter(|&it| it != 503)
    })
}

fn attempt(address: &str, method: &str, path: &str, token: &str, body: &str) -> u16 {
    let (headers, mut stream) = (headers(address, method, token), TcpStream::connect(address).unwrap());
    // A server that has refused may stop reading.
    let _ = write!(
        stream,
        "{method} {path} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut start = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut start).unwrap();
    std::str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

/// Every operation that the API describes, with its parameters filled in, so that no new route is missed.
pub fn operations(job: &str) -> Vec<(String, String)> {
    let description = serde_json::to_value(trimtab_pool::openapi()).unwrap();
    let mut operations = Vec::new();
    for (path, item) in description["paths"]
        .as_object()
        .unwrap()
        .iter()
        .filter(|(path, _)| !["/v1/health", "/v1/authority"].contains(&path.as_str()))
    {
        let names = [("{job}", job), ("{host}", "h0"), ("{user}", "ada"), ("{file}", "config.json")];
        let path = names.iter().fold(path.clone(), |path, (name, value)| path.replace(name, value));
        let methods = item.as_object().unwrap().keys();
        operations.extend(
            methods.map(|method| (method.to_uppercase(), format!("{path}?ticket=1&from_step=1&to_step=1"))),
        );
    }
    operations
}

pub fn add_user(workspace: &Workspace, name: &str) -> String {
    workspace.run(&format!("user add {name} --dir pool"))[0]["token"].as_str().unwrap().to_owned()
}

pub fn claim_id(workspace: &mut Workspace, token: &str) {
    workspace
        .environment
        .extend([("TRIMTAB_URL", workspace.listing("pool").url), ("TRIMTAB_TOKEN", token.into())]);
}

#[test]
fn a_stranger_can_do_nothing_and_a_user_nothing_to_anothers_job() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    let [ada, bo, revoked] = ["ada", "bo", "cy"].map(|name| add_user(&workspace, name));
    workspace.run("user revoke cy --dir pool");
    claim_id(&mut workspace, &ada);
    workspace.run("submit job.toml --id adas --no-wait --set steps=1000000");
    let address = workspace.process("pool", "s0").address;

    let forged = bo.replace("_bo_", "_ada_");
    let open_to_users = [
        "GET /v1/jobs",
        "GET /v1/jobs/adas",
        "GET /v1/hosts",
        "GET /v1/departures",
        "GET /v1/sequencer",
        "GET /metrics",
        "POST /v1/jobs",
        "POST /v1/estimates",
    ];
    for (method, path) in operations("adas") {
        let body = if path.starts_with("/v1/users") { r#"{"user": "eve"}"# } else { "" };
        for token in ["", "tt_ada_", &forged, &revoked] {
            assert_eq!(final_status_of(&address, &method, &path, token, body), 401, "{method} {path}");
        }
        if !open_to_users.contains(&format!("{method} {}", path.split('?').next().unwrap()).as_str()) {
            assert_eq!(final_status_of(&address, &method, &path, &bo, body), 403, "{method} {path}");
        }
    }
    assert_eq!(final_status_of(&address, "POST", "/v1/jobs", &bo, &" ".repeat(2_100_000)), 413);
    claim_id(&mut workspace, &bo);
    let takeover =
        workspace.try_run("submit job.toml --id adas --no-wait --set steps=1000000 --set priority=-9");
    assert_eq!(takeover.status, Some(2));
    assert_eq!(workspace.try_run("cancel adas").status, Some(1));
    let job = workspace.run("status adas").remove(0);
    assert_eq!((&job["priority"], &job["job_file"]), (&Value::from(0), &Value::Null));
    assert_ne!(job["state"], "cancelled");

    let secrets = [ada, bo, workspace.listing("pool").token, read(&workspace, "pool/control/secret")];
    assert_kept_secret(&workspace, &secrets);
}

fn read(workspace: &Workspace, path: &str) -> String {
    String::from_utf8_lossy(&fs::read(workspace.path(path)).unwrap_or_default()).trim().to_owned()
}

/// In no log, no store and no process's arguments.
fn assert_kept_secret(workspace: &Workspace, secrets: &[String]) {
    let files = ["pool/logs", "pool/servers"]
        .into_iter()
        .flat_map(|folder| walkdir::WalkDir::new(workspace.path(folder)));
    let files = files.map(|file| file.unwrap().path().display().to_string());
    let arguments = workspace.survivors("pool").into_iter().map(|pid| format!("/proc/{pid}/cmdline"));
    let everything: String = files.chain(arguments).map(|path| read(workspace, &path)).collect();
    assert!(everything.contains(r#""user":"ada""#) && everything.contains("--secret-file"));
    assert!(secrets.iter().all(|secret| !everything.contains(&secret[secret.len() - 32..])));
}

#[test]
fn a_host_without_the_secret_cannot_join_and_a_job_cannot_read_outside_the_roots() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.path("root")).unwrap();
    std::os::unix::fs::symlink(workspace.path("data"), workspace.path("root/link")).unwrap();
    workspace.run("cluster up --dir pool --hosts 2 --data-root root");
    for path in ["data", "root/link", "root/../data", "link"] {
        let ended = workspace.try_run(&format!("submit job.toml --set data.path={path} --dir pool"));
        assert!(ended.status == Some(2) && ended.stderr.contains("--data-root"), "{ended:?}");
    }

    fs::write(workspace.path("guess"), "0".repeat(64)).unwrap();
    let argv = workspace.process("pool", "h0").argv;
    let servers = &argv[argv.iter().position(|word| word == "--servers").unwrap() + 1];
    let line = format!("host --id eve --dir eve --secret-file guess --servers {servers}");
    let log = fs::File::create(workspace.path("eve.log")).unwrap();
    let _stranger = Background(workspace.command(PROGRAM, &line).stderr(log).spawn().unwrap());
    wait_until("the stranger to be turned away", || read(&workspace, "eve.log").contains("secret"));
    assert_eq!(workspace.run("hosts --dir pool").len(), 2);
}

#[test]
fn beyond_loopback_there_is_only_tls() {
    let mut workspace = Workspace::new();
    for name in ["other", "pool"] {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(rcgen::DnType::CommonName, name);
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        let (server, key) =
            (CertificateParams::new(["localhost".to_owned()]).unwrap(), KeyPair::generate().unwrap());
        fs::write(workspace.path(&format!("{name}-ca.pem")), authority.pem()).unwrap();
        fs::write(workspace.path("server.pem"), server.signed_by(&key, &authority).unwrap().pem()).unwrap();
        fs::write(workspace.path("key.pem"), key.serialize_pem()).unwrap();
    }
    fs::write(workspace.path("secret"), "1".repeat(64)).unwrap();
    let port = reserved_port();
    // The address is this process's alone, so that its port is free.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let control = format!("127.{}.{middle}.{low}:7401", 193 + high % 62);
    let server = format!(
        "server --id s --dir s --secret-file secret --token-file secret --listen {control} --expect-hosts 1"
    );
    let _host = workspace.start(&format!("host --id h --dir h --secret-file secret --servers {control}"));
    let plain = workspace.try_run(&format!("{server} --api 0.0.0.0:{port} --advertise-api localhost:{port}"));
    assert!(plain.status == Some(2) && plain.stderr.contains("TLS"), "{plain:?}");

    let _server = workspace
        .start(&format!("{server} --api 127.0.0.1:{port} --tls-certificate server.pem --tls-key key.pem"));
    let mut ask = |url: &str, authority: &str| {
        let settings = [("TRIMTAB_URL", url), ("TRIMTAB_CA", authority), ("TRIMTAB_TOKEN", &"1".repeat(64))];
        workspace.environment.extend(settings.map(|(name, value)| (name, value.to_owned())));
        workspace.try_run("user list")
    };
    let url = format!("https://localhost:{port}");
    assert!(ask(&url, "pool-ca.pem").stdout.contains("admin"));
    assert!(ask(&url, "other-ca.pem").stderr.contains("TRIMTAB_CA"));
    assert!(ask("http://pool.invalid", "").stderr.contains("in the clear"));
}

#[test]
fn revoking_a_misspelt_name_fails_even_while_a_server_is_down() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    add_user(&workspace, "ada");
    let listing = workspace.listing("pool");
    workspace.environment.insert("TRIMTAB_TOKEN", listing.token);
    workspace.environment.insert("TRIMTAB_URL", format!("http://127.0.0.1:1,{}", listing.url));
    assert_eq!(workspace.try_run("user revoke adda").status, Some(2));
    workspace.run("user revoke ada");
}

#[test]
fn links_to_another_jobs_initial_weights_give_nothing() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root .");
    workspace.run("submit job.toml --id first --set steps=1 --dir pool");
    for (folder, links, status) in [(".trimtab-init/first", "theft", 2), ("public/first", "fair", 0)] {
        fs::create_dir_all(workspace.path(folder).parent().unwrap()).unwrap();
        workspace.run(&format!("export first {folder} --dir pool"));
        fs::create_dir(workspace.path(links)).unwrap();
        for file in fs::read_dir(workspace.path(folder)).unwrap().map(Result::unwrap) {
            std::os::unix::fs::symlink(file.path(), workspace.path(links).join(file.file_name())).unwrap();
        }
        let ended =
            workspace.try_run(&format!("submit job.toml --set init.path={links} --no-wait --dir pool"));
        assert_eq!(ended.status, Some(status), "{ended:?}");
    }
}

/// Sends the headers of a request, and returns once the server has asked for its body or has answered.
pub fn open_request(address: &str, path: &str, token: &str, body_bytes: usize) -> (TcpStream, u16) {
    let (headers, mut stream) = (headers(address, "POST", token), TcpStream::connect(address).unwrap());
    write!(
        stream,
        "POST {path} HTTP/1.1\r\n{headers}\r\nContent-Length: {body_bytes}\r\nExpect: 100-continue\r\n\r\n"
    )
    .unwrap();
    let status = next_status(&mut stream);
    (stream, status)
}

/// Reads the head of the next response.
pub fn next_status(stream: &mut TcpStream) -> u16 {
    let (mut head, mut byte) = (Vec::new(), [0]);
    while !head.ends_with(b"\r\n\r\n") {
        stream.read_exact(&mut byte).unwrap();
        head.extend(byte);
    }
    std::str::from_utf8(&head[9..12]).unwrap().parse().unwrap()
}

#[test]
fn a_request_whose_body_comes_after_its_token_was_revoked_does_nothing() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let (token, body) = (add_user(&workspace, "bo --admin"), r#"{"user": "back", "role": "admin"}"#);
    let (mut request, status) =
        open_request(&workspace.process("pool", "s0").address, "/v1/users", &token, body.len());
    assert_eq!(status, 100);
    workspace.run("user revoke bo --dir pool");
    request.write_all(body.as_bytes()).unwrap();
    assert_eq!(next_status(&mut request), 401);
    assert_eq!(workspace.run("user list --dir pool").len(), 1);
}

#[test]
fn a_server_holds_only_so_many_bodies_of_one_user() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let ([ada, bo], address) =
        (["ada", "bo"].map(|name| add_user(&workspace, name)), workspace.process("pool", "s0").address);
    let open = |token: &str| open_request(&address, "/v1/estimates", token, 1 << 20);
    let held = Vec::from_iter((0..32).map(|_| open(&ada)));
    std::thread::scope(|scope| {
        let one_more = scope.spawn(|| open(&ada).1);
        std::thread::sleep(std::time::Duration::from_millis(500));
        assert_eq!(open(&bo).1, 100);
        assert!(!one_more.is_finished());
        drop(held);
        assert_eq!(one_more.join().unwrap(), 100);
    });
}

#[test]
fn a_standby_turns_a_stranger_away_without_waiting_for_the_body() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --store etcd");
    for server in workspace.listing("pool").processes.iter().filter(|process| process.role == "server") {
        // The answer is 503 while no server leads.
        let status = wait_for("a leader's answer", || {
            let began = std::time::Instant::now();
            let (mut request, first) = open_request(&server.address, "/v1/jobs", "none", 2 << 20);
            let status = if first == 100 { next_status(&mut request) } else { first };
            assert!(
                began.elapsed().as_secs() < 60,
                "{} waited for the body until the request timed out",
                server.id
            );
            (status != 503).then_some(status)
        });
        assert_eq!(status, 401);
    }
}

#[test]
fn a_link_that_is_changed_after_the_submission_leads_neither_a_host_nor_an_export_out_of_the_roots() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.path("root")).unwrap();
    fs::rename(workspace.path("data"), workspace.path("root/data")).unwrap();
    workspace.run("cluster up --dir pool --hosts 2 --data-root root");
    let submit = "submit job.toml --set data.path=root/data --dir pool";
    workspace.run(&format!("{submit} --id first --set steps=1"));
    workspace.run("export first root/weights --dir pool");

    // The file outside is the job's own, so a host that read it would train.
    for (id, file) in [("data", "root/data/dataset.json"), ("weights", "root/weights/model.safetensors")] {
        workspace.run("drain h0 --no-wait --dir pool");
        workspace.run(&format!(
            "{submit} --id {id} --no-wait --hosts 2 --set min_hosts=2 --set init.path=root/weights"
        ));
        let (inside, outside) = (workspace.path(file), workspace.path("outside"));
        fs::rename(&inside, &outside).unwrap();
        std::os::unix::fs::symlink(&outside, &inside).unwrap();
        workspace.run("drain h0 --undo --dir pool");
        let is_refused = || workspace.try_run(&format!("logs {id} --dir pool")).stdout.contains("root/");
        wait_until("the hosts to read the file", || is_refused() || workspace.saved_step(id) > 0);
        assert_eq!(workspace.ask(&format!("status {id}"))["saved_step"], 0, "{file}");
        if id == "data" {
            assert!(workspace.try_run("export first exported --dir pool").stderr.contains("no tokenizer"));
        }
        workspace.try_run(&format!("cancel {id} --dir pool"));
        fs::rename(&outside, &inside).unwrap();
    }
}

#[test]
fn certificates_that_are_renewed_are_used_without_a_restart() {
    let workspace = Workspace::new();
    for name in ["old", "new"] {
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(rcgen::DnType::CommonName, name);
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
        let (server, key) =
            (CertificateParams::new(["127.0.0.1".to_owned()]).unwrap(), KeyPair::generate().unwrap());
        let certificate = server.signed_by(&key, &authority).unwrap().pem();
        for (file, pem) in [("ca", authority.pem()), ("server", certificate), ("key", key.serialize_pem())] {
            fs::write(workspace.path(&format!("{name}-{file}.pem")), pem).unwrap();
        }
    }
    // The key is written in place, and the others are links, as certbot makes them.
    let install_key =
        |name| fs::copy(workspace.path(&format!("{name}-key.pem")), workspace.path("key.pem")).unwrap();
    let link = |name: &str, file: &str| {
        std::os::unix::fs::symlink(format!("{name}-{file}"), workspace.path("link")).unwrap();
        fs::rename(workspace.path("link"), workspace.path(file)).unwrap();
    };
    install_key("old");
    link("old", "ca.pem");
    link("old", "server.pem");
    let up = "cluster up --dir pool --hosts 2 --store etcd --tls-certificate server.pem --tls-key key.pem --tls-ca ca.pem";
    workspace.run(up);
    let (token, servers) =
        (workspace.listing("pool").token, ["s0", "s1"].map(|id| workspace.process("pool", id)));
    // One of the two forwards to the other.
    let both_answer = |authority: &str| {
        servers.iter().all(|server| {
            let mut list = workspace.command(PROGRAM, "user list");
            list.env("TRIMTAB_URL", format!("https://{}", server.address));
            list.env("TRIMTAB_TOKEN", &token).env("TRIMTAB_CA", authority).output().unwrap().status.success()
        })
    };
    assert!(both_answer("old-ca.pem"));

    link("new", "server.pem");
    let log = || fs::read_to_string(workspace.path("pool/logs/s0.log")).unwrap();
    wait_until("the server to find that the key does not fit", || {
        log().contains("keeps its earlier TLS files")
    });
    assert!(both_answer("old-ca.pem"));

    install_key("new");
    link("new", "ca.pem");
    wait_until("the new certificate to be used", || both_answer("new-ca.pem"));
    workspace.run(up);
    assert!(servers.iter().all(|server| workspace.process("pool", &server.id).pid == server.pid));
}

#[test]
fn a_host_that_others_reach_beyond_loopback_encrypts_unless_told_not_to() {
    let (workspace, secret) = (Workspace::new(), trimtab_net::Secret::generate());
    fs::write(workspace.path("secret"), secret.expose()).unwrap();
    let shows_its_name = async |flags: &str| {
        let server = trimtab_net::Endpoint::new(std::sync::Arc::new(trimtab_net::Tcp), secret.clone(), false);
        let mut acceptor = server.listen("127.0.0.1:0").await.unwrap();
        let relay = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let line = format!(
            "host --id a-telling-name --dir host --secret-file secret --servers {} {flags}",
            relay.local_addr().unwrap()
        );
        let (host, address) = (workspace.start(&line), acceptor.address().to_owned());
        let sent = std::thread::spawn(move || {
            let (near, far) = (relay.accept().unwrap().0, std::net::TcpStream::connect(address).unwrap());
            let (mut back, mut forth) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut forth, &mut back));
            let bytes = std::io::Read::bytes(std::io::BufReader::new(near)).map_while(Result::ok);
            Vec::from_iter(bytes.inspect(|&byte| drop(std::io::Write::write_all(&mut &far, &[byte]))))
        });
        let (_sender, mut receiver) = acceptor.next().await.1.split();
        receiver.receive::<trimtab_protocol::Hello>(trimtab_protocol::MESSAGE_BYTES_MAX).await.unwrap();
        drop(host);
        String::from_utf8_lossy(&sent.join().unwrap()).contains("a-telling-name")
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        assert!(shows_its_name("").await);
        // Nobody calls the address that it advertises.
        assert!(!shows_its_name("--advertise host.invalid:1").await);
        assert!(shows_its_name("--advertise host.invalid:1 --no-encrypt").await);
    });
}
