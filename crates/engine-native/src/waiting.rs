//! Activations that wait in memory from one call of the engine to a later one.
//!
//! Invariant: a bit that flips meanwhile ends the next checked use with [`WrongValues`](trimtab_numerics::WrongValues).

use trimtab_numerics::{Checksum, MACS_PER_VALUE, expect_intact, share};

/// Threads share a checksum of more values than this, and a vector in runs of so many.
const RUN_VALUES: usize = 1 << 18;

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
        let runs = Vec::from_iter(self.chunks(RUN_VALUES));
        add_parts(&runs, |run| size_of_val(*run), |run, checksum| checksum.add(run), checksum);
    }
}

/// Has `add` read each of `parts`. Idle threads help if they are large, since one thread has a fraction of memory's speed.
pub(crate) fn add_parts<Part: Sync>(
    parts: &[Part],
    bytes_of: impl Fn(&Part) -> usize,
    add: impl Fn(&Part, &mut Checksum) + Sync,
    checksum: &mut Checksum,
) {
    let values = parts.iter().map(bytes_of).sum::<usize>() / size_of::<f32>();
    if values <= RUN_VALUES {
        return parts.iter().for_each(|part| add(part, checksum));
    }
    let mut of_parts = vec![0; parts.len()];
    share(values * MACS_PER_VALUE, parts.iter().zip(&mut of_parts), |(part, sum)| {
        let mut checksum = Checksum::default();
        add(part, &mut checksum);
        *sum = checksum.finish();
    });
    checksum.add(bytemuck::cast_slice::<u64, f32>(&of_parts));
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
        for (checked_use, len) in uses.into_iter().flat_map(|it| [(it, 100), (it, 2 * RUN_VALUES + 100)]) {
            let mut waiting = Waiting::new(vec![1.0; len]);
            waiting.change(|values| values[3] = 2.0);
            assert_eq!(waiting.checked()[3], 2.0);
            waiting.values[len - 30] = 1.0f32.next_up();
            assert!(catch_unwind(|| checked_use(waiting)).unwrap_err().is::<WrongValues>());
        }
    }
}
