//! Times commits as a job makes them, one after another on one key. Kill or freeze a member meanwhile to
//! see the longest stall.
//!
//!     cargo run --release -p trimtab-metastore --example commit_latency -- SECONDS FOLDER|URL,...

use std::path::Path;
use std::time::{Duration, Instant};

use trimtab_metastore::{Embedded, Etcd, EtcdMember, MetaStore};

const KEY: &str = "commit-latency";
const RECORD_BYTES: usize = 2048;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, seconds, place] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give SECONDS, and a FOLDER or etcd's http:// URLs".into());
    };
    let store: Box<dyn MetaStore> = if place.starts_with("http://") {
        let members = place.split(',').map(|url| EtcdMember::new(url, None)).collect::<Result<_, _>>()?;
        Box::new(Etcd::new(members, "benchmark"))
    } else {
        Box::new(Embedded::open(Path::new(place))?)
    };
    let end = Instant::now() + Duration::from_secs(seconds.parse()?);
    let mut held = store.get(KEY).await?;
    let mut times = Vec::new();
    while Instant::now() < end {
        let (start, next) =
            (Instant::now(), times.len().to_le_bytes().repeat(RECORD_BYTES / size_of::<usize>()));
        while store.swap(KEY, held.as_deref(), Some(&next)).await != Ok(true) {
            held = store.get(KEY).await.unwrap_or(held);
        }
        held = Some(next);
        times.push(start.elapsed());
    }
    times.sort();
    let [median, slow, worst] =
        [0.5, 0.99, 1.0].map(|share| times[((times.len() - 1) as f64 * share) as usize]);
    println!("{} commits: median {median:.2?}, 99th percentile {slow:.2?}, worst {worst:.2?}", times.len());
    Ok(())
}
