//! The compute threads of simulated hosts, and their faulty memory and arithmetic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trimtab_checkpoint::sabotage::TamperSite;

use super::process::running;
use crate::nemesis::{Defect, Node};

/// What is wrong with each host's hardware.
#[derive(Default)]
pub struct Hardware {
    pub defects: BTreeMap<Node, Defect>,
    /// The only hosts that may ever be quarantined.
    pub have_computed_wrongly: BTreeSet<Node>,
    /// Until when each host's trainer computes, if the rest of its process runs meanwhile.
    pub computing_until_ms: BTreeMap<Node, u64>,
}

/// For how much longer the running host's trainer computes.
pub fn busy_for() -> Option<Duration> {
    let life = running()?;
    let until_ms = *life.world.hardware().computing_until_ms.get(&life.node)?;
    until_ms.checked_sub(life.world.now_ms()).filter(|&ms| ms > 0).map(Duration::from_millis)
}

/// The [`Tamper`](trimtab_checkpoint::sabotage::Tamper) of every simulated host.
pub fn tamper(site: TamperSite, bytes: &mut [u8]) {
    let Some(life) = running().filter(|_| !bytes.is_empty()) else { return };
    let mut hardware = life.world.hardware();
    let index = |length| life.world.roll(|rng| rng.index(length));
    match (hardware.defects.get(&life.node).copied(), site) {
        (Some(Defect::FlipsOneBit(target)), _) if target == site => {
            bytes[index(bytes.len())] ^= 1 << index(8);
            hardware.defects.remove(&life.node);
        }
        (Some(defect @ (Defect::ComputesWrongly | Defect::ComputesNan)), TamperSite::UnitResult) => {
            // The top half of a value, whether it has 16 bits or 32. The host is never wrong twice in the same way.
            for value in bytes.as_chunks_mut::<4>().0 {
                value[2] ^= index(128) as u8;
            }
            if defect == Defect::ComputesNan {
                bytes[2..4].copy_from_slice(&[0xc0, 0xff]);
            }
            hardware.have_computed_wrongly.insert(life.node);
        }
        (Some(Defect::RepeatsAnError), TamperSite::UnitResult) => {
            bytes.as_chunks_mut::<4>().0.iter_mut().for_each(|value| value[2] ^= 64);
            hardware.have_computed_wrongly.insert(life.node);
        }
        _ => {}
    }
}
