//! Faults that leave some links between healthy hosts dead.

use super::testbed::{Node, Testbed};
use super::{Nemesis, Remedy};

impl<T: Testbed> Nemesis<'_, T> {
    /// Cuts off the first of `hosts`, and then mends all its links but those to the next two.
    pub(super) fn return_with_dead_links(&mut self, hosts: &[Node]) -> Remedy {
        let others = self.testbed.layout().all().filter(|&node| node != hosts[0]);
        let partition: Vec<_> = others.flat_map(|other| [(hosts[0], other), (other, hosts[0])]).collect();
        self.testbed.cut(&partition);
        self.let_steps_pass();
        let remedy = self.cut_some_way(&[(hosts[0], hosts[1]), (hosts[0], hosts[2])]);
        self.testbed.mend(&partition);
        remedy
    }

    /// Cuts three links, of which one shares no host with the others. The job can go on without two hosts.
    pub(super) fn cut_several_links(&mut self, hosts: &[Node]) -> Option<Remedy> {
        let &[first, second, third, fourth, fifth, ..] = hosts else { return None };
        Some(self.cut_some_way(&[(first, second), (first, third), (fourth, fifth)]))
    }

    /// Cuts each link in one direction, in the other, or in both.
    fn cut_some_way(&mut self, links: &[(Node, Node)]) -> Remedy {
        let mut cuts = Vec::new();
        for &(one, other) in links {
            let directions = [(one, other), (other, one)];
            cuts.extend(&directions[self.rng.pick(&[0..1, 1..2, 0..2])]);
        }
        self.testbed.cut(&cuts);
        Remedy { cuts, ..Remedy::default() }
    }
}
