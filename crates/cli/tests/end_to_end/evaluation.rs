//! Further held-out sets, and each expert's share of each source.

use serde_json::Value;

use crate::support::{Workspace, digests};

#[test]
fn sets_and_shares_are_the_same_on_any_hosts_and_change_no_digest() {
    let workspace = Workspace::new();
    let sources = [("x", 9000), ("y", 9000), ("z", 9000)];
    trimtab_data::write_synthetic(&workspace.path("other"), 64, &sources).unwrap();
    trimtab_data::write_synthetic(&workspace.path("wider"), 65, &sources).unwrap();
    let keys = "--set eval.sets.own=data --set eval.sets.other=other --set eval.every=5";
    workspace.run("cluster up --dir pool --hosts 3 --data-root data --data-root other");
    let records = workspace.run(&format!("submit job.toml {keys} --dir pool"));
    assert_eq!(digests(&records), workspace.solo_digests(""));

    let (last, alone) =
        (&records[11], &workspace.run(&format!("run job.toml {keys} --hosts 1 --dir alone"))[11]);
    let loss = |value: &Value| value.as_f64().unwrap();
    assert!((loss(&last["heldout_by_set"]["own"]) - loss(&last["heldout_loss"])).abs() < 1e-9);
    assert!(loss(&last["heldout_by_set"]["other"]) != loss(&last["heldout_by_set"]["own"]));
    assert_eq!(last["heldout_by_set"], alone["heldout_by_set"]);
    let demand = &last["layers"][1]["demand_by_source"];
    assert!(*demand == alone["layers"][1]["demand_by_source"] && demand["a"] != demand["b"]);
    assert_eq!(demand["a"].as_array().unwrap().iter().map(loss).sum::<f64>(), 128.0 * 2.0);

    for (line, why) in
        [("run job.toml --dir no", "another tokenizer"), ("fork small --dir pool", "--data-root")]
    {
        let refused = workspace.try_run(&format!("{line} --set eval.sets.wide=wider"));
        let says_why = refused.stderr.contains("`eval.sets.wide`") && refused.stderr.contains(why);
        assert!(refused.status == Some(2) && says_why, "{refused:?}");
    }
}
