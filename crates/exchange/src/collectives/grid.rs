//! Members laid out in rows, so that any two are joined by one hop along a row and one along a column.
//!
//! Only the last row may be short. Its members borrow the cells that they lack from different full rows,
//! so no member relays for more than two members beyond its own row.

#[derive(Clone, Copy, Debug)]
pub(super) struct Grid {
    size: usize,
    pub columns: usize,
}

impl Grid {
    /// Within a factor of 2 of square. The width is a power of two, so that it seldom changes with the size.
    pub fn square(size: usize) -> Self {
        Self { size, columns: (((size - 1) / 2).isqrt() + 1).next_power_of_two() }
    }

    /// A single row, in which everybody is one hop away.
    pub fn flat(size: usize) -> Self {
        Self { size, columns: size }
    }

    pub fn column_of(&self, rank: usize) -> usize {
        rank % self.columns
    }

    /// The members of a column, in order.
    pub fn column(&self, column: usize) -> Vec<usize> {
        (column..self.size).step_by(self.columns).collect()
    }

    /// The member of `column` through which `source` reaches that column.
    pub fn relay(&self, source: usize, column: usize) -> usize {
        let beside = source - self.column_of(source) + column;
        if beside < self.size {
            return beside;
        }
        let full_rows = self.size / self.columns;
        self.column_of(source) % full_rows * self.columns + column
    }

    /// The members that reach `relay`'s column through it, itself included, in order.
    pub fn sources(&self, relay: usize) -> Vec<usize> {
        let column = self.column_of(relay);
        let row = relay - column..self.size.min(relay - column + self.columns);
        let short_row = (self.size - self.size % self.columns).max(row.end)..self.size;
        row.chain(short_row.filter(|&source| self.relay(source, column) == relay)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_member_reaches_every_column_through_one_lightly_loaded_relay() {
        for size in (1..300).chain([997, 1000, 1024, 1025]) {
            let grid = Grid::square(size);
            for column in 0..grid.columns {
                let mut served = Vec::new();
                for relay in grid.column(column) {
                    let sources = grid.sources(relay);
                    assert!(sources.len() <= grid.columns + 2, "size {size}, relay {relay}");
                    assert!(sources.iter().all(|&source| grid.relay(source, column) == relay));
                    served.extend(sources);
                }
                served.sort_unstable();
                assert!(served.into_iter().eq(0..size), "size {size}, column {column}");
            }
        }
    }
}
