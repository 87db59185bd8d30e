//! What the machines' links and the racks' uplinks carry of what the hosts send. Pure.

use std::collections::BTreeMap;

use super::{HostShape, StepWork};

/// The slowest pair of machines, which an exchange waits for, gets only this part of a link.
const PAIR_LINK_SHARE: f64 = 0.15;
/// The same in a pipeline, where every microbatch passes the slowest of all its pairs.
const CHAIN_LINK_SHARE: f64 = 0.07;
/// What the hosts of the next layers add to a host's peers. A pipeline's pairs carry unequal parts, so it is fitted to a run.
const NEIGHBOURS: f64 = 0.5;
/// A rack's uplink carries this part of what its machines' links could.
const RACK_UPLINK_SHARE: f64 = 0.25;
/// The processor time that a machine's network stack takes, for each byte sent and one received.
const NETWORK_S_PER_BYTE: f64 = 7e-9;
/// A message to another machine costs as much as this many bytes.
const MESSAGE_BYTES: f64 = 50e3;

/// What one host sends in a step.
#[derive(Clone, Copy)]
pub(super) struct Traffic {
    pub bytes: f64,
    pub messages: f64,
}

/// How many times longer bytes take if they go to only so many other machines.
pub(super) fn slowdown(peers: f64, is_pipeline: bool) -> f64 {
    let share = if is_pipeline { CHAIN_LINK_SHARE } else { PAIR_LINK_SHARE };
    1.0 / (share * peers.max(1.0)).min(1.0)
}

/// Where the hosts of some groups are.
pub(super) struct Links<'a> {
    hosts: &'a [HostShape],
    /// By group.
    sizes: Vec<usize>,
    machines: Vec<Site>,
    racks: Vec<Site>,
    /// The fewest machines of a group that has several.
    group_machines_min: Option<usize>,
}

/// A machine or a rack.
#[derive(Default)]
struct Site {
    /// How many hosts each group has here.
    groups: BTreeMap<usize, usize>,
    hosts: usize,
    threads: usize,
    machines: usize,
    /// Its hosts, counting once those of a machine that hold the same replicas.
    distinct_hosts: f64,
}

impl<'a> Links<'a> {
    pub fn new(hosts: &'a [HostShape], groups: &[Vec<u32>]) -> Self {
        let (mut machines, mut racks) = (BTreeMap::<_, Site>::new(), BTreeMap::<_, Site>::new());
        for (group, ranks) in groups.iter().enumerate() {
            for host in ranks.iter().map(|&rank| hosts[rank as usize]) {
                let machine = machines.entry((host.rack, host.machine)).or_default();
                for site in [machine, racks.entry(host.rack).or_default()] {
                    *site.groups.entry(group).or_default() += 1;
                    site.hosts += 1;
                    site.threads += host.threads.max(1) as usize;
                }
            }
        }
        let mut group_machines = vec![0; groups.len()];
        for ((rack, _), machine) in &mut machines {
            machine.groups.keys().for_each(|&group| group_machines[group] += 1);
            let squares: usize = machine.groups.values().map(|hosts| hosts * hosts).sum();
            machine.distinct_hosts = squares as f64 / machine.hosts as f64;
            let rack = racks.get_mut(rack).expect("it has this machine");
            rack.machines += 1;
            rack.distinct_hosts += machine.distinct_hosts;
        }
        Self {
            hosts,
            sizes: groups.iter().map(Vec::len).collect(),
            machines: machines.into_values().collect(),
            racks: racks.into_values().collect(),
            group_machines_min: group_machines.into_iter().filter(|&count| count > 1).min(),
        }
    }

    /// The busiest link's part in a step, and the network's use of a thread. `sent` has the tokens and the weights of a
    /// host of each group. A pipeline gives its `layer_hosts`.
    pub fn work(&self, sent: &[[Traffic; 2]], layer_hosts: Option<f64>) -> StepWork {
        let machines = self.machines.len();
        // In a pipeline, tokens go only to the hosts of the same layer and to their neighbours, and weights go anywhere.
        let reach = layer_hosts.map_or(f64::INFINITY, |hosts| hosts + NEIGHBOURS);
        let token_peers =
            |all: usize| (all as f64).min(reach * machines as f64 / self.hosts.len() as f64) - 1.0;
        let token_slowdown =
            self.group_machines_min.map_or(1.0, |all| slowdown(token_peers(all), layer_hosts.is_some()));
        let traders = if self.sizes.len() > 1 && layer_hosts.is_none() { self.sizes.len() } else { machines };
        let weight_slowdown = slowdown(traders.min(machines) as f64 - 1.0, false);

        let mut work = StepWork::default();
        for machine in &self.machines {
            let [tokens, weights] = self.outflow(machine, sent, reach);
            let network_s = (tokens + weights) * NETWORK_S_PER_BYTE / machine.threads as f64;
            work.thread_other_s = work.thread_other_s.max(network_s);
            work.link_token_bytes = work.link_token_bytes.max(tokens * token_slowdown);
            work.link_weight_bytes = work.link_weight_bytes.max(weights * weight_slowdown);
        }
        for rack in &self.racks {
            let [tokens, weights] = self.outflow(rack, sent, reach);
            let links = (rack.machines as f64 * RACK_UPLINK_SHARE).max(1.0);
            work.link_token_bytes = work.link_token_bytes.max(tokens / links);
            work.link_weight_bytes = work.link_weight_bytes.max(weights / links);
        }
        work
    }

    /// The bytes of tokens and of weights that leave a site, if a host's tokens stay among `reach` hosts.
    fn outflow(&self, site: &Site, sent: &[[Traffic; 2]], reach: f64) -> [f64; 2] {
        let away = |near: usize, all: f64| (all - near as f64).max(0.0) / (all - 1.0).max(1.0);
        // Replicas on one machine add up their gradients, and share their weights, before they use its link.
        let weights_away =
            away(site.hosts, self.hosts.len() as f64) * site.distinct_hosts / site.hosts as f64;
        site.groups.iter().fold([0.0; 2], |[token_bytes, weight_bytes], (&group, &here)| {
            let [tokens, weights] =
                sent[group].map(|it| here as f64 * (it.bytes + it.messages * MESSAGE_BYTES));
            let size = self.sizes[group] as f64;
            let tokens_away = away(here, size.min(reach.max(here as f64 + 1.0)));
            [token_bytes + tokens * tokens_away, weight_bytes + weights * weights_away]
        })
    }
}
