//! Weights, caps and reservations in a real pool.

use serde_json::{Value, json};

use crate::security::{add_user, claim_id};
use crate::support::{Workspace, wait_for, wait_until};

#[test]
fn limits_and_reservations_take_effect_are_named_and_outlast_the_store() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 6 --data-root data");
    let [ada, bo] = ["ada", "bo"].map(|name| add_user(&workspace, name));
    workspace.run("user set ada --weight 2.5 --max-hosts 1 --dir pool");
    workspace.run("user set bo --max-disk-gib 0 --dir pool");
    for (token, id) in [(&ada, "adas"), (&bo, "bos")] {
        claim_id(&mut workspace, token);
        workspace.run(&format!("submit job.toml --no-wait --hosts 6 --set steps=1000000 --id {id}"));
    }
    for order in ["user set bo --max-disk-gib none", "reserve bos"] {
        assert!(workspace.try_run(order).stderr.contains("only an administrator"), "{order}");
    }
    let hosts = |id: &str| workspace.ask(&format!("status {id}"))["hosts"].as_array().map(Vec::len);
    for (id, limit) in [("adas", "--max-hosts is 1"), ("bos", "--max-disk-gib")] {
        wait_until("the limit's name", || {
            workspace.ask(&format!("status {id}"))["reason"].to_string().contains(limit)
        });
        assert_eq!(hosts(id), Some(0));
    }
    for wrong in [
        "user set ada",
        "user set ada --weight 0",
        "user set ada --weight nan",
        "user set cy --weight 1",
        "reserve bos --hosts 7",
    ] {
        assert_eq!(workspace.try_run(&format!("{wrong} --dir pool")).status, Some(2), "{wrong}");
    }

    workspace.run("user set ada --max-hosts 3 --dir pool");
    wait_until("all that the cap allows", || hosts("adas") == Some(3));
    workspace.run("user set bo --max-disk-gib none --dir pool");
    assert_eq!(workspace.run("reserve bos --hosts 4 --dir pool")[0]["reserved_hosts"], 4);
    wait_until("the reserved hosts", || (hosts("adas"), hosts("bos")) == (Some(2), Some(4)));

    workspace.run("cluster down --dir pool");
    std::fs::remove_dir_all(workspace.path("pool/servers")).unwrap();
    workspace.run("cluster up --dir pool --hosts 6");
    wait_until("the same hosts", || (hosts("adas"), hosts("bos")) == (Some(2), Some(4)));
    let limits =
        |user: &Value| json!([user["weight"], user["max_hosts"], user["max_disk_bytes"], user["hosts"]]);
    let users = wait_for("their files", || {
        Some(workspace.run("user list --dir pool"))
            .filter(|users| users[1]["disk_bytes"] != 0 && users[2]["hosts"] == 4)
    });
    assert_eq!(
        [limits(&users[1]), limits(&users[2])],
        [json!([2.5, 3, null, 2]), json!([1.0, null, null, 4])]
    );
}
