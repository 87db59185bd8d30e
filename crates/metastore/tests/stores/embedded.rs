//! The embedded store: the contract, and what it does with a damaged file.

use std::fs;
use std::sync::Arc;

use trimtab_metastore::{Embedded, MetaStore};

#[tokio::test]
async fn keeps_the_contract() {
    let folder = tempfile::tempdir().unwrap();
    crate::contract::holds_for(Arc::new(Embedded::open(folder.path()).unwrap())).await;
}

#[tokio::test]
async fn a_second_opener_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let _first = Embedded::open(folder.path()).unwrap();
    assert!(Embedded::open(folder.path()).is_err_and(|error| error.0.contains("another server")));
}

#[tokio::test]
async fn a_damaged_file_is_served_whole_or_set_aside() {
    let folder = tempfile::tempdir().unwrap();
    let (file, aside) = (folder.path().join("records.db"), folder.path().join("damaged/records.db"));
    let written: Vec<_> = (10..40u8).map(|index| (format!("jobs/{index}"), vec![index; 200])).collect();
    let store = Embedded::open(folder.path()).unwrap();
    for (key, value) in &written {
        assert!(store.swap(key, None, Some(value)).await.unwrap());
    }
    drop(store);
    let sound = fs::read(&file).unwrap();

    let flips = (0..sound.len()).step_by(173).chain(0..24).map(|offset| {
        let mut bytes = sound.clone();
        bytes[offset] ^= 0x55;
        bytes
    });
    let mut times_set_aside = 0;
    for damaged in flips.chain([sound[..sound.len() / 2].to_vec()]) {
        fs::write(&file, &damaged).unwrap();
        let store = Embedded::open(folder.path()).unwrap();
        let found = store.list("").await.unwrap();
        if found != written {
            assert_eq!(found, []);
            assert!(fs::read(&aside).unwrap() == damaged);
            times_set_aside += 1;
        }
        assert!(store.swap("usable", None, Some(b"again")).await.unwrap());
    }
    assert!(times_set_aside > 30, "only {times_set_aside} of the changes were noticed");
}
