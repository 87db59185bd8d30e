//! Runs the tests that compare the links, disks or processors of a job's hosts with those of others.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use trimtab_protocol::checkup::{TEST_BYTES_MAX, Test};

use crate::state::Event;
use crate::state::health::case::TEST_BYTES_MIN;
use crate::state::health::loading::{LoadingTest, Starvation};
use crate::state::health::outside_holders::LinkTest;
use crate::state::health::spare_disks::DiskTest;
use crate::tasks::health::checkups::{time_test, time_transfer};
use crate::tasks::term::Term;

const ROUNDS: usize = 4;
const ROUNDS_APART: Duration = Duration::from_millis(500);

impl LoadingTest {
    pub async fn run(self, term: &Arc<Term>) {
        let mut starvation = Starvation::new(self.hosts.len());
        for _ in 0..ROUNDS {
            let tests = self.hosts.iter().map(|(_, address)| time_test(term, address, &Test::Loader));
            starvation.add_round(join_all(tests).await);
            if starvation.slow_hosts().next().is_none() {
                break;
            }
            sleep(ROUNDS_APART).await;
        }
        term.handle(Event::SlowToLoad(&self, &starvation));
        for ((host, _), best) in self.hosts.iter().zip(&starvation.best) {
            tracing::debug!(job = %self.job, %host, best, usual = starvation.usual, "tested its processor");
        }
    }
}

const NARROWER_MIN: f64 = 5.0;
const NARROW_EXCESS_MIN_S: f64 = 0.2;

impl LinkTest {
    pub async fn run(self, term: &Arc<Term>) {
        let [writer, holder, spare] = &self.addresses;
        let usual_s = time_transfer(term, writer, spare, self.bytes).await;
        let own_s = time_transfer(term, writer, holder, self.bytes).await;
        if own_s > (NARROWER_MIN * usual_s).max(usual_s + NARROW_EXCESS_MIN_S) {
            let why = format!("its link was over {NARROWER_MIN} times as slow in a test as another host's");
            term.handle(Event::NarrowLink(&self.job, &self.holder, why));
        }
    }
}

impl DiskTest {
    pub async fn run(self, term: &Arc<Term>) {
        let bytes = self.save_bytes.clamp(TEST_BYTES_MIN, TEST_BYTES_MAX as u64);
        let test = Test::Disk { bytes: bytes as usize };
        let results = join_all(self.spares.iter().map(|peer| time_test(term, &peer.address, &test))).await;
        let scale = (self.save_bytes as f64 / bytes as f64).max(1.0);
        term.handle(Event::SpareDisksTested(&self, results.into_iter().map(|it| it * scale).collect()));
    }
}
