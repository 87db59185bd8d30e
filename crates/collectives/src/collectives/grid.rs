//! Members laid out in rows, so that any two are joined by one hop along a row and one along a column.
//!
//! Only the last row may be short. Its members borrow the cells that they lack from different full rows,
//! so no member relays for more than two members beyond its own row.
//!
//! In a grid with *hubs*, the first row relays for everybody.

/// Each member sends this many messages in an all-to-all, and this many hubs share the work of relaying.
const HUBS: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Grid {
    size: usize,
    pub columns: usize,
    has_hubs: bool,
}

impl Grid {
    /// Within a factor of 2 of square. The width is a power of two, so that it seldom changes with the size.
    pub fn square(size: usize) -> Self {
        Self { size, columns: (((size - 1) / 2).isqrt() + 1).next_power_of_two(), has_hubs: false }
    }

    /// A single row, in which everybody is one hop away.
    pub fn flat(size: usize) -> Self {
        Self { size, columns: size, has_hubs: false }
    }

    /// A few long columns, each reached through its first member.
    pub fn with_hubs(size: usize) -> Self {
        Self { size, columns: HUBS.min(size), has_hubs: true }
    }

    pub fn column_of(&self, rank: usize) -> usize {
        rank % self.columns
    }

    /// The members of a column, in order.
    pub fn column(&self, column: usize) -> Vec<usize> {
        (column..self.size).step_by(self.columns).collect()
    }

    /// The members of a column that have sources.
    pub fn relays_in(&self, column: usize) -> Vec<usize> {
        if self.has_hubs { vec![column] } else { self.column(column) }
    }

    /// Those to whom `relay` passes on what its sources send.
    pub fn served_by(&self, relay: usize) -> Vec<usize> {
        if self.has_hubs && relay >= self.columns { Vec::new() } else { self.column(self.column_of(relay)) }
    }

    /// The member of `column` through which `source` reaches that column.
    pub fn relay(&self, source: usize, column: usize) -> usize {
        if self.has_hubs {
            return column;
        }
        let beside = source - self.column_of(source) + column;
        if beside < self.size {
            return beside;
        }
        let full_rows = self.size / self.columns;
        self.column_of(source) % full_rows * self.columns + column
    }

    /// The members that reach `relay`'s column through it, in order: none, or itself among them.
    pub fn sources(&self, relay: usize) -> Vec<usize> {
        if self.has_hubs {
            return if relay < self.columns { (0..self.size).collect() } else { Vec::new() };
        }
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
