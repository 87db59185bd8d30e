//! Revoked tokens do not use up the register, and stay revoked once no revision lists them.

use super::*;

fn add(cluster: &mut Scripted<'_>, user: &'static str) -> Option<bool> {
    cluster.ask(LIMIT_MS, move |leader| async move {
        leader
            .add_account(blake3::hash(user.as_bytes()), &Account { user: user.into(), is_admin: false })
            .await
    })
}

/// Restarts the pool as if its leader had died just after it had stored so many more revocations.
fn revoke_many(cluster: &mut Scripted<'_>, numbers: std::ops::Range<u32>) {
    let mut files = store(cluster);
    let register = String::from_utf8(files["register"].to_vec()).unwrap();
    let number =
        serde_json::from_str::<serde_json::Value>(&register).unwrap()["edition"]["number"].as_u64().unwrap();
    let revoked =
        String::from_iter(numbers.map(|it| format!(r#""{}":null,"#, blake3::hash(&it.to_le_bytes()))));
    let register = register
        .replacen(&format!(r#""number":{number}"#), &format!(r#""number":{}"#, number + 1), 1)
        .replacen(r#""accounts":{"#, &format!(r#""accounts":{{{revoked}"#), 1);
    files.insert("register".into(), register.into());
    crash(cluster, files);
    start_all_but(cluster, &[]);
    cluster.wait(WATCH_MS);
}

/// `ada` is revoked among 12,000 others, and `bo` and `cy` have tokens. The script gets the store and a disk from before.
fn after_many_revocations(script: impl FnOnce(&mut Scripted<'_>, Files, Files)) {
    run(2, &[], |cluster| {
        assert!(order(cluster, "job", DesiredState::Pause));
        assert_eq!([add(cluster, "ada"), add(cluster, "bo")], [Some(true); 2]);
        cluster.wait(1000);
        let (old_store, old_disk) = (store(cluster), cluster.files(0));
        assert_eq!(
            cluster.ask(LIMIT_MS, async |leader: Leader| leader.revoke_account("ada").await),
            Some(true)
        );
        revoke_many(cluster, 0..6000);
        revoke_many(cluster, 6000..12_000);
        assert_eq!(add(cluster, "cy"), Some(true), "revoked tokens keep their room for good");
        script(cluster, old_store, old_disk);
    });
}

fn assert_users_stay(cluster: &mut Scripted<'_>) {
    for _ in 0..WATCH_MS / 500 {
        let may_sign_in = async |leader: Leader| {
            let accounts = ["ada", "bo", "cy"].map(|user| leader.account(blake3::hash(user.as_bytes())));
            accounts.into_iter().map(|account| Ok(account?.is_some())).collect()
        };
        assert_eq!(cluster.ask(LIMIT_MS, may_sign_in), Some(vec![false, true, true]));
        cluster.wait(500);
    }
}

#[test]
fn a_pool_that_has_revoked_thousands_of_tokens_may_issue_another_but_none_of_those() {
    after_many_revocations(|cluster, old_store, old_disk| {
        for store in [store(cluster), old_store, Files::new()] {
            crash(cluster, store);
            cluster.replace_files(0, old_disk.clone());
            start_all_but(cluster, &[1]);
            assert_users_stay(cluster);
            assert_eq!(add(cluster, "ada"), Some(false));
            assert_eq!(state(cluster, "job"), Ok(JobState::Paused));
        }
    });
}

#[test]
fn no_token_comes_back_when_every_copy_of_its_revocation_is_lost() {
    for goes_back in [false, true] {
        after_many_revocations(|cluster, old_store, old_disk| {
            for _ in 0..2 {
                let store = if goes_back { old_store.clone() } else { store(cluster) };
                crash(cluster, store);
                cluster.replace_files(0, old_disk.clone());
                for host in 1..HOSTS {
                    let mut files = cluster.files(host);
                    files.retain(|name, _| FileId::parse(name).is_none_or(|file| file.kind != Kind::JobList));
                    cluster.replace_files(host, files);
                }
                start_all_but(cluster, &[]);
                assert_users_stay(cluster);
            }
        });
    }
}
