//! Activations that wait in memory from one call of the engine to a later one.
//!
//! Invariant: a bit that flips meanwhile ends the next checked use with [`WrongValues`](trimtab_numerics::WrongValues).

use trimtab_numerics::{Checksum, expect_intact};

/// What a checksum can be taken of.
pub(crate) trait Checksummed {
    fn add_to(&self, checksum: &mut Checksum);

    fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        self.add_to(&mut checksum);
        checksum.finish()
    }
}

impl Checksummed for Vec<f32> {
    fn add_to(&self, checksum: &mut Checksum) {
        checksum.add(self);
    }
}

/// Values with their checksum.
pub(crate) struct Waiting<Values> {
    values: Values,
    checksum: u64,
}

impl<Values: Checksummed + Default> Default for Waiting<Values> {
    fn default() -> Self {
        Self::new(Values::default())
    }
}

impl<Values: Checksummed> Waiting<Values> {
    pub fn new(values: Values) -> Self {
        Self { checksum: values.checksum(), values }
    }

    /// For a use that a checked one follows.
    pub fn unchecked(&self) -> &Values {
        &self.values
    }

    pub fn checked(&self) -> &Values {
        expect_intact(self.values.checksum() == self.checksum);
        &self.values
    }

    pub fn into_checked(self) -> Values {
        self.checked();
        self.values
    }

    pub fn change<Output>(&mut self, work: impl FnOnce(&mut Values) -> Output) -> Output {
        self.checked();
        let output = work(&mut self.values);
        self.checksum = self.values.checksum();
        output
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use trimtab_numerics::WrongValues;

    use super::*;

    #[test]
    fn a_change_passes_and_a_flipped_bit_fails_every_checked_use() {
        let uses: [fn(Waiting<Vec<f32>>); 3] =
            [|it| _ = it.checked(), |it| _ = it.into_checked(), |mut it| it.change(|_| ())];
        for checked_use in uses {
            let mut waiting = Waiting::new(vec![1.0; 100]);
            waiting.change(|values| values[3] = 2.0);
            assert_eq!(waiting.checked()[3], 2.0);
            waiting.values[70] = 1.0f32.next_up();
            assert!(catch_unwind(|| checked_use(waiting)).unwrap_err().is::<WrongValues>());
        }
    }
}
