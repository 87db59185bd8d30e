//! One user's jobs and requests must not harm another's.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use crate::security::{add_user, sign_in, status_of};
use crate::support::Workspace;

/// Asks for a job's weights, and reads no more than the status of the answer.
fn begin_download(address: &str, job: &str, token: &str) -> (TcpStream, bool) {
    let mut stream = TcpStream::connect(address).unwrap();
    let headers = format!("Host: pool\r\nConnection: close\r\nAuthorization: Bearer {token}");
    write!(stream, "GET /v1/jobs/{job}/export/model.safetensors HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    let mut start = [0; "HTTP/1.1 200".len()];
    stream.read_exact(&mut start).unwrap();
    (stream, start.ends_with(b"200"))
}

#[test]
fn unread_downloads_block_nobody_else_and_end_when_their_user_is_revoked() {
    // More than the kernel buffers for a connection.
    const WEIGHT_BYTES: usize = 2 * 56 * 3 * 16 * 2048 * 4;
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let [ada, bo] = ["ada", "bo"].map(|name| add_user(&workspace, name));
    sign_in(&mut workspace, &bo);
    workspace.run("submit job.toml --id bos");
    sign_in(&mut workspace, &ada);
    workspace
        .run("submit job.toml --id adas --set steps=1 --set model.experts=56 --set model.expert_width=2048");

    let address = workspace.process("pool", "s0").address;
    let mut unread: Vec<_> = (0..20).map(|_| begin_download(&address, "adas", &ada)).collect();
    assert_eq!(status_of(&address, "GET", "/v1/jobs/bos/export/model.safetensors", &bo, ""), 200);

    unread.retain(|(_, has_begun)| *has_begun);
    assert!((1..20).contains(&unread.len()));
    workspace.run("user revoke ada --dir pool");
    for (mut stream, _) in unread {
        let mut received = Vec::new();
        let _ = stream.read_to_end(&mut received);
        assert!(received.len() < WEIGHT_BYTES, "a revoked user got the whole model");
    }
}

#[test]
fn a_dry_run_writes_nothing_and_initial_weights_stay_their_owners() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    let data = workspace.path("data");
    let paths = || -> Vec<PathBuf> {
        walkdir::WalkDir::new(&data).into_iter().map(|entry| entry.unwrap().into_path()).collect()
    };
    let weights = || paths().into_iter().find(|path| path.ends_with("model.safetensors"));
    let [ada, bo] = ["ada", "bo"].map(|name| add_user(&workspace, name));
    sign_in(&mut workspace, &ada);
    workspace.run("submit job.toml --id first");

    let (before, from_first) = (paths(), "submit job.toml --set init.job=first --set init.step=12");
    workspace.run(&format!("{from_first} --dry-run"));
    let misfit = workspace.try_run(&format!("{from_first} --dry-run --set model.experts=8"));
    assert!(misfit.stderr.contains("model.experts = 7"), "{misfit:?}");
    assert_eq!(paths(), before);
    assert!(workspace.try_run(&format!("{from_first} --id first")).stderr.contains("another job"));
    assert_eq!(weights(), None, "a refused submission left its weights");

    workspace.run(&format!("{from_first} --id second"));
    let folder = weights().unwrap().parent().unwrap().to_owned();
    assert_eq!(fs::metadata(folder.parent().unwrap()).unwrap().permissions().mode() & 0o077, 0);
    sign_in(&mut workspace, &bo);
    let theft = workspace.try_run(&format!("submit job.toml --set init.path={}", folder.display()));
    assert!(theft.stderr.contains("another user's job"), "{theft:?}");

    sign_in(&mut workspace, &ada);
    workspace.run("delete second");
    assert_eq!(weights(), None);
}
