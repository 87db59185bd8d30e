//! What every implementation of `MetaStore` must do.

use std::sync::Arc;
use std::time::{Duration, Instant};

use trimtab_metastore::MetaStore;

pub async fn holds_for(store: Arc<dyn MetaStore>) {
    swaps_compare_values(&*store).await;
    lists_are_exact_and_ordered(&*store).await;
    racing_swaps_have_one_winner(store).await;
}

/// Swaps as the runtime does: after an error, a read tells whether it happened. So `new` must be a
/// value that the key would not hold otherwise.
pub async fn settled_swap(
    store: &dyn MetaStore,
    key: &str,
    expected: Option<&[u8]>,
    new: Option<&[u8]>,
) -> bool {
    let deadline = Instant::now() + Duration::from_secs(120);
    let mut in_doubt = false;
    loop {
        match store.swap(key, expected, new).await {
            Ok(false) if in_doubt => return store.get(key).await.unwrap().as_deref() == new,
            Ok(swapped) => return swapped,
            Err(error) => assert!(Instant::now() < deadline, "{error}"),
        }
        in_doubt = true;
    }
}

async fn swaps_compare_values(store: &dyn MetaStore) {
    let (a, b, empty) = (Some(&b"a"[..]), Some(&[0, 255][..]), Some(&b""[..]));
    let large = vec![7; 1 << 20];
    let script = [
        (a, b, false),
        (empty, a, false),
        (None, a, true),
        (None, b, false),
        (b, None, false),
        (a, b, true),
        (b, a, true),
        (a, empty, true),
        (None, a, false),
        (empty, Some(&large), true),
        (a, None, false),
    ];
    let mut holds = None;
    for (line, (expected, new, swaps)) in script.into_iter().enumerate() {
        assert_eq!(settled_swap(store, "key", expected, new).await, swaps, "line {line}");
        holds = if swaps { new } else { holds };
        assert!(store.get("key").await.unwrap().as_deref() == holds, "line {line}");
    }
    assert!(settled_swap(store, "key", Some(&large), None).await);
    assert_eq!(store.get("key").await.unwrap(), None);
}

async fn lists_are_exact_and_ordered(store: &dyn MetaStore) {
    for key in ["jobs/é", "jobs0", "jobs/10", "jobs", "jobs/", "jobs/2", "Jobs/1", "jobs/%"] {
        assert!(settled_swap(store, key, None, Some(key.as_bytes())).await);
    }
    let expected = ["jobs/", "jobs/%", "jobs/10", "jobs/2", "jobs/é"].map(|key| (key.to_owned(), key.into()));
    assert_eq!(store.list("jobs/").await.unwrap(), expected);
    assert_eq!(store.list("users/").await.unwrap(), []);
    assert_eq!(store.list("").await.unwrap().len(), 8);
}

/// Each writer appends its mark until it has won ten times. A lost update would drop a mark.
async fn racing_swaps_have_one_winner(store: Arc<dyn MetaStore>) {
    let mut writers = tokio::task::JoinSet::new();
    for writer in 0..4u8 {
        let store = Arc::clone(&store);
        writers.spawn(async move {
            for mark in writer * 10..writer * 10 + 10 {
                loop {
                    let Ok(old) = store.get("marks").await else { continue };
                    let marks = old.as_deref().unwrap_or_default();
                    let new = [marks, &[mark]].concat();
                    if marks.contains(&mark)
                        || store.swap("marks", old.as_deref(), Some(&new)).await == Ok(true)
                    {
                        break;
                    }
                }
            }
        });
    }
    writers.join_all().await;
    let mut marks = store.get("marks").await.unwrap().unwrap();
    marks.sort_unstable();
    assert_eq!(marks, (0..40).collect::<Vec<u8>>());
}
