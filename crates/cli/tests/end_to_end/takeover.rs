//! A new leader adopts the generation that the hosts are running.

use crate::support::{Workspace, digests};

#[test]
fn a_job_keeps_its_generation_and_its_bits_while_its_server_restarts() {
    let workspace = Workspace::new();
    let keys = "--set steps=200";
    let expected = workspace.solo_digests(keys);
    workspace.run("cluster up --dir pool --hosts 3");
    let (_command, mut stream) =
        workspace.start(&format!("submit job.toml --dir pool --hosts 3 --set min_hosts=3 {keys}"));
    let mut records = Vec::from_iter(stream.by_ref().take(5));
    let generation = workspace.ask("status small")["generation"].as_u64().unwrap();
    for _ in 0..3 {
        let server = workspace.process("pool", "s0");
        server.kill();
        workspace.successor("pool", &server);
        records.extend(stream.by_ref().take(20));
    }
    records.extend(stream);
    assert_eq!(digests(&records), expected);
    assert_eq!(workspace.ask("status small")["generation"], generation);
    let log = std::fs::read_to_string(workspace.path("pool/logs/s0.log")).unwrap();
    assert!(log.contains("adopted after step"), "{log}");
}
