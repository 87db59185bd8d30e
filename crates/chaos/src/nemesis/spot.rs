//! Machines that are taken back: notices, and spot hosts that vanish with their disks.

use super::testbed::{Disruption, Files, Node, Testbed};
use super::{Nemesis, Remedy};

const NOTICE_MS: u64 = 25_000;

impl<T: Testbed> Nemesis<'_, T> {
    /// Stops a host as a restart would. In a calm cluster it must not need all of its notice.
    pub(super) fn stop_with_notice(&mut self, host: Node) -> Option<Remedy> {
        self.testbed.give_notice(host, NOTICE_MS).then_some(())?;
        let has_left = self.within(NOTICE_MS - 3000, |testbed| testbed.has_exited(host));
        let complaint = (self.calm && !has_left).then(|| "a host with a notice is not let go".into());
        Some(Remedy { complaint, ..self.disrupt(&[host], Disruption::Kill) })
    }

    /// Takes one, some or all spot hosts for good, perhaps some way into a notice. Other machines later take their places.
    pub(super) fn take_spot_hosts(&mut self, gives_notice: bool) -> Option<Remedy> {
        let mut victims = self.rng.shuffled(self.testbed.spot_hosts());
        victims.truncate(self.rng.pick(&[1, 2, usize::MAX]));
        victims.first()?;
        if gives_notice {
            for &host in &victims {
                self.testbed.give_notice(host, NOTICE_MS);
            }
            self.testbed.wait(self.rng.any_scale(4000));
        }
        let disruption = self.rng.pick(&[Disruption::Kill, Disruption::CutPower]);
        let remedy = self.disrupt(&victims, disruption);
        let are_gone = self.replace_sparing_last_copies(&victims, |_, _| Files::new());
        victims.iter().filter(|_| are_gone).for_each(|&host| self.testbed.replace_machine(host));
        Some(Remedy { missed: !are_gone, ..remedy })
    }
}
