//! No job needs the folder of its initial weights once it has saved a step.

use std::fs;

use crate::support::{Workspace, digests};

#[test]
fn a_job_is_resumed_and_changed_without_its_folder_and_other_weights_are_still_refused() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root .");
    for (seed, folder) in [(1, "models/base"), (2, "other")] {
        workspace.run(&format!("submit job.toml --dir pool --id j{seed} --set steps=1 --set seed={seed}"));
        workspace.ask(&format!("export j{seed} {folder}"));
    }
    let file =
        "steps = 2\ntokens_per_step = 256\nmodel.seq_len = 16\ndata.path = 'data'\ninit.path = 'models/base'";
    fs::write(workspace.path("tune.toml"), file).unwrap();
    let commands = ["run tune.toml --dir run --hosts 2", "submit tune.toml --dir pool --id tuned"];
    let first = commands.map(|command| digests(&workspace.run(command)));
    let refuse = |setting: &str| {
        for command in commands {
            assert_eq!(
                workspace.try_run(&format!("{command} {setting}")).status,
                Some(2),
                "{command} {setting}"
            );
        }
    };
    let resume = |setting: &str| {
        assert_eq!(commands.map(|command| digests(&workspace.run(&format!("{command} {setting}")))), first);
    };

    let weights = workspace.path("models/base/model.safetensors");
    fs::copy(workspace.path("other/model.safetensors"), &weights).unwrap();
    refuse("");
    fs::remove_file(weights).unwrap();
    resume("");
    fs::remove_dir_all(workspace.path("models")).unwrap();
    resume("--set priority=3");
    assert_eq!(workspace.ask("status tuned")["priority"], 3);
    fs::create_dir(workspace.path("jobs")).unwrap();
    fs::write(workspace.path("jobs/tune.toml"), file.replace("models/base", "latest")).unwrap();
    std::os::unix::fs::symlink("../models/base", workspace.path("jobs/latest")).unwrap();
    assert_eq!(digests(&workspace.run("run jobs/tune.toml --dir run --hosts 2")), first[0]);
    refuse("--set model.top_k=3");
    refuse("--set init.path=./elsewhere");
}
