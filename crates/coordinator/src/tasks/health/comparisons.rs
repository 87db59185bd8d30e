//! Runs the tests that compare the links, disks or processors of a job's hosts with those of others.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use trimtab_protocol::checkup::Test;

use crate::state::Event;
use crate::state::health::full_links::{CapacityTest, is_full};
use crate::state::health::loading::{LoadingTest, Starvation};
use crate::state::health::outside_holders::LinkTest;
use crate::state::health::spare_disks::DiskTest;
use crate::tasks::health::checkups::{tested_bytes, time_test, time_transfer};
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
        let mut seconds = [0.0; 2];
        for (end, seconds) in self.ends.iter().zip(&mut seconds) {
            let transfers =
                self.from.iter().map(|from| time_transfer(term, from, &end.peer.address, self.bytes));
            *seconds = join_all(transfers).await.into_iter().fold(f64::INFINITY, f64::min);
        }
        for (end, [own_s, usual_s]) in self.ends.iter().zip([seconds, [seconds[1], seconds[0]]]) {
            let usual_bytes_per_s = tested_bytes(self.bytes) as f64 / usual_s;
            if own_s > (NARROWER_MIN * usual_s).max(usual_s + NARROW_EXCESS_MIN_S)
                && end.carried_bytes_per_s.is_some_and(|carried| !is_full(carried, usual_bytes_per_s))
            {
                let why =
                    format!("its link was over {NARROWER_MIN} times as slow in a test as another host's");
                term.handle(Event::NarrowLink(&self.job, &end.peer.id, why));
            }
        }
    }
}

impl CapacityTest {
    pub async fn run(self, term: &Arc<Term>) {
        let [from, to] = &self.addresses;
        let seconds = time_transfer(term, from, to, self.bytes).await;
        tracing::debug!(%from, %to, self.bytes, seconds, "tested a sound link");
        if seconds.is_normal() {
            term.handle(Event::CapacityTested(&self, tested_bytes(self.bytes) as f64 / seconds));
        }
    }
}

impl DiskTest {
    pub async fn run(self, term: &Arc<Term>) {
        let bytes = tested_bytes(self.save_bytes);
        let test = Test::Disk { bytes: bytes as usize };
        let results = join_all(self.spares.iter().map(|peer| time_test(term, &peer.address, &test))).await;
        let scale = (self.save_bytes as f64 / bytes as f64).max(1.0);
        term.handle(Event::SpareDisksTested(&self, results.into_iter().map(|it| it * scale).collect()));
    }
}
