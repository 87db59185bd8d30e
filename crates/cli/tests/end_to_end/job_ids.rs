//! A request acts on the job that was named, when one job's id is another's name and however often it is sent.

use crate::security::sequencer;
use crate::support::Workspace;

fn delete(workspace: &Workspace, job: &str) -> String {
    let pool = workspace.listing("pool");
    let (token, url) = (pool.token, pool.url);
    let sequencer = sequencer(&workspace.process("pool", "s0").address, &token);
    let request = format!(
        "-s --retry 100 --retry-delay 1 --noproxy * -X DELETE -H Trimtab-Sequencer:{sequencer} \
         -o answer -w %{{http_code}} --oauth2-bearer {token} {url}/v1/jobs/{job}"
    );
    String::from_utf8(workspace.command("curl", &request).output().unwrap().stdout).unwrap()
}

fn ids(workspace: &Workspace) -> Vec<String> {
    workspace.run("queue --dir pool").iter().map(|job| job["id"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_deletion_that_is_sent_again_spares_the_job_whose_name_is_that_id() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    for id in ["small", "second"] {
        workspace.run(&format!("submit job.toml --id {id} --set steps=2 --dir pool"));
    }
    assert_eq!([delete(&workspace, "small"), delete(&workspace, "small")], ["204", "404"]);
    assert_eq!(ids(&workspace), ["second"]);
}

#[test]
fn an_administrators_command_acts_on_the_users_job_whose_id_is_the_name_of_their_own() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root .");
    let token = workspace.ask("user add ada")["token"].as_str().unwrap().to_owned();
    workspace.environment.extend([("TRIMTAB_URL", workspace.listing("pool").url), ("TRIMTAB_TOKEN", token)]);
    let hers = workspace.run("submit job.toml --id small --set name=junk --set steps=3");
    workspace.run("submit job.toml --id precious --set steps=2 --dir pool");

    assert_eq!(workspace.run("steps junk --dir pool"), hers);
    assert_eq!(workspace.ask("export junk weights")["step"], 3);
    assert_eq!(workspace.ask("status id:small")["name"], "junk");
    assert_eq!(delete(&workspace, "small"), "409", "sent again, it would delete her job");
    workspace.ask("delete junk");
    assert_eq!(ids(&workspace), ["precious"]);
    assert_eq!(workspace.ask("status small")["id"], "precious");
}
