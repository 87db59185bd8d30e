//! What an expert's forward pass leaves for its backward pass, which then need not repeat the first projection.
//!
//! Invariants:
//! - It only saves time. A backward pass that finds nothing, as on a host that checks another, gives the same bits.
//! - It belongs to one load of an expert's weights, and ends with that.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use trimtab_numerics::Checksum;

/// By unit, the values, and a checksum of them together with the inputs that they came from.
#[derive(Default)]
pub struct Kept(Mutex<BTreeMap<u64, (Vec<f32>, u64)>>);

impl Kept {
    pub fn put(&self, unit: u64, inputs: &[f32], values: Vec<f32>) {
        if !values.is_empty() {
            let checksum = checksum(inputs, &values);
            self.0.lock().insert(unit, (values, checksum));
        }
    }

    /// It is empty unless the values are intact, and are those of these inputs.
    pub fn take(&self, unit: u64, inputs: &[f32]) -> Vec<f32> {
        let found = self.0.lock().remove(&unit);
        found.filter(|(values, expected)| checksum(inputs, values) == *expected).unwrap_or_default().0
    }
}

fn checksum(inputs: &[f32], values: &[f32]) -> u64 {
    let mut checksum = Checksum::default();
    checksum.add(inputs);
    checksum.add(values);
    checksum.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_come_back_once_and_only_if_nothing_has_changed() {
        let kept = Kept::default();
        (1..=3).for_each(|unit| kept.put(unit, &[1.0], vec![2.0, 3.0]));
        assert_eq!(kept.take(1, &[1.0]), [2.0, 3.0]);
        assert!(kept.take(1, &[1.0]).is_empty());
        assert!(kept.take(2, &[1.5]).is_empty());
        kept.0.lock().get_mut(&3).unwrap().0[1] = -3.0;
        assert!(kept.take(3, &[1.0]).is_empty());
    }
}
